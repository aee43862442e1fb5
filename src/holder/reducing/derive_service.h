#pragma once

#include <boost/asio/thread_pool.hpp>

#include "common/node/node.h"
#include "common/protocol/derivation.pb.h"
#include "holder/store/new_block_room.h"
#include "holder/store/store.h"

namespace dlvr {

// Works out and stores blocks of a derived dataset. Of the inputs that it lacks, which as a rule are only the margin,
// peers send just the voxels that it needs.
class DeriveService {
 public:
  // `pace` lets frames go first. `cores` says how many the holder gets.
  DeriveService(Node& node, Store& store, NewBlockRoom& memory, Pace pace, std::function<double()> cores);

 private:
  Async<Parcel<wire::MadeBlocks>> derive(Incoming<wire::DeriveBlocks> call);

  Node& node_;
  Store& store_;
  NewBlockRoom& memory_;
  const Pace pace_;
  const std::function<double()> cores_;
  MemoryLimiter turns_{256 << 20};
  std::optional<asio::thread_pool> threads_;  // Most holders never need them.
};

}  // namespace dlvr
