#pragma once

#include <boost/asio/thread_pool.hpp>

#include <map>

#include "common/node/node.h"
#include "common/protocol/reduction.pb.h"
#include "holder/reducing/local_batch.h"
#include "holder/store/memory_limiter.h"

namespace dlvr {

// Reduces batches of a holder's blocks for gateways, on threads of its own. Batches take turns, piece by piece.
class ReduceService {
 public:
  // `pace` lets frames go first. `cores` says how many the holder gets.
  ReduceService(Node& node, Store& store, Pace pace, std::function<double()> cores);

 private:
  struct Entry {
    ConnectionPtr gateway;
    std::shared_ptr<LocalBatch> batch;  // Null once it has ended.
    Attachment kept;
    Time kept_until = Time::max();
  };
  using Name = std::pair<const Connection*, uint64_t>;
  struct Asked {
    std::array<std::pair<ConnectionPtr, uint32_t>, kCopies> calls;  // Each peer, and the number of its call.
    std::stop_source ended;
  };

  Async<Parcel<wire::Reduced>> reduce(Incoming<wire::ReduceBlocks> call);
  Async<> reduce_piece(std::shared_ptr<LocalBatch> batch, size_t piece, Time deadline);
  Async<> reduce_whole(std::shared_ptr<LocalBatch> batch, size_t piece, std::function<bool()> is_wanted);
  Async<> fetch(std::shared_ptr<const LocalBatch> batch, LocalBatch::Errand errand, LocalBatch::Fetched& fetched);
  Async<LocalBatch::Fetched> fetch_from(std::shared_ptr<const LocalBatch> batch, LocalBatch::Errand errand,
                                        size_t source, std::shared_ptr<Asked> asked);
  Async<Need> fetch_tiles(std::shared_ptr<const LocalBatch> batch, std::vector<const wire::Source*> sources,
                          wire::ReadTiles request, Need need);
  template <class Result>
  static Async<Result> first_of(const LocalBatch& batch, Asked& asked, Hedging hedging,
                                std::function<Async<Result>(size_t)> ask);
  void put_slow_last(std::vector<const wire::Source*>& sources) const;
  void drop(const Name& name);
  Async<> tidy_while_busy();

  Node& node_;
  Store& store_;
  // A piece that waits for peers takes neither room nor a thread from those that need none.
  const size_t room_bytes_;
  MemoryLimiter alone_{room_bytes_}, with_peers_{room_bytes_};
  const Pace pace_;
  const std::function<double()> cores_;
  std::map<Name, Entry> entries_;
  bool is_tidying_ = false;
  ScanBuffers buffers_;
  MemoryLimiter fetching_{256 << 20};
  std::map<std::string, Time> passed_over_;                     // Peers, by name.
  std::optional<asio::thread_pool> threads_, waiting_threads_;  // Most holders never need them.
};

}  // namespace dlvr
