#pragma once

#include <deque>
#include <map>
#include <memory>

#include "catalog/records/catalog.h"

namespace dlvr {

// The summaries of ready timesteps. It reads them ahead of need while they fit, so that frames do not wait for the
// catalog. Past the limit, a timestep that is asked for pushes out the one that was used longest ago.
class FactsCache {
 public:
  using Facts = std::shared_ptr<const TimestepFacts>;

  FactsCache(asio::io_context& loop, asio::thread_pool& workers, Catalog& catalog, size_t limit_bytes);

  // The block table must be complete. Does not wait if the timestep is here already.
  Async<Facts> get(BlockTable block_table);

  // The same, for later. A failure is only logged.
  Async<> prefetch(BlockTable block_table);
  // Whether it would be read ahead, since it pushes out no other.
  bool has_room_for(const BlockTable& block_table) const;
  // The bytes that `get` would have to read.
  size_t missing_bytes(const BlockTable& block_table) const;
  // How long that should take, by the quickest of the latest reads of about as many bytes or more. Zero without one.
  Duration time_to_read(size_t bytes) const;

  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    Facts facts;
    Time used;
  };

  struct Timing {
    size_t bytes = 0;
    Duration took;
  };

  Async<Facts> read(BlockTable block_table);
  Async<> read_ahead();
  size_t used_bytes() const;
  void make_room(size_t bytes);

  asio::thread_pool& workers_;
  Catalog& catalog_;
  size_t limit_bytes_;
  std::map<TimestepKey, Entry> entries_;
  SingleFlight<TimestepKey> reading_;
  std::deque<Timing> timings_;
};

}  // namespace dlvr
