#pragma once

#include <set>

#include "common/protocol/derivation.pb.h"
#include "holder/reducing/peer_cut.h"
#include "holder/store/store.h"

namespace dlvr {

// Some leaves of one tier, and the box that is wanted of them.
struct DerivationStage {
  LevelBox box;
  std::vector<BlockId> leaves;
};

// The voxels that a wire::DeriveBlocks is made from, be they on this holder's disk or a peer's.
class DerivationInputs {
 public:
  // It takes the `unreadable` blocks from peers. Throws a Fault if the order is malformed.
  DerivationInputs(const wire::DeriveBlocks& order, Store& store, std::set<BlockKey>& unreadable);

  const BlockTree& tree() const { return tree_; }
  size_t count() const { return places_.size(); }
  // Throws a Fault unless the order says where these are.
  void require(std::span<const BlockId> leaves) const;
  // The most that one peer would send for the stage.
  size_t largest_cut_bytes(const DerivationStage& stage) const;

  // Gets what peers have of the stage.
  Async<> fetch(Endpoint& endpoint, const DerivationStage& stage, std::stop_token stop);
  // Fills in a box within that stage, as far as these leaves reach. What it cannot read, it adds to `unreadable`.
  void read(size_t input, std::span<const BlockId> leaves, const IndexBox& box, std::span<float> values,
            const Pace& pace);
  void drop_fetched();

 private:
  struct Place {
    BlockKey key;
    const wire::SourcedBlocks* peers = nullptr;  // Null for the holder's own copy.
    IndexBox fetched_box;
    std::span<const float> fetched;
  };

  // With the number of each one's input.
  std::vector<std::pair<size_t, PeerCut>> cuts_for(const DerivationStage& stage) const;

  const wire::DeriveBlocks& order_;
  Store& store_;
  std::set<BlockKey>& unreadable_;
  const BlockTree tree_;
  std::vector<std::map<BlockId, Place>> places_;  // By input.
  std::vector<Attachment> fetched_;
};

}  // namespace dlvr
