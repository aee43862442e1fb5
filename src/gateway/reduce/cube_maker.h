// Saves blocks that holders make for themselves, from what they and their peers have. No voxel passes a gateway.
#pragma once

#include <stop_token>

#include "common/protocol/derivation.pb.h"
#include "gateway/blocks/layouts.h"
#include "gateway/blocks/upload_target.h"
#include "gateway/reduce/pieces.h"

namespace dlvr {

// It gets the share that is done, several times a second, and throws to stop the work.
using Tick = std::function<Async<>(double)>;

// The holders to take some blocks from, in place of those on record.
using OtherSources = std::map<BlockId, std::vector<HolderId>>;

// Tells a holder where to find these blocks.
wire::DerivationInput sources_of(Context& context, const BlockTable& table, std::span<const BlockId> blocks,
                                 const OtherSources& others);

// Asks all live holders for these blocks.
Async<OtherSources> find_sources(Context& context, const BlockTable& table, std::span<const BlockId> blocks);

// Whether one of them is not on record for the block.
bool has_spare(const BlockTable& table, BlockId block, std::span<const HolderId> holders);

// The saved blocks that none of their live holders lists. Repair sees to those that have a copy left.
Async<std::set<BlockId>> blocks_without_copies(Context& context, BlockTable table);

class CubeMaker {
 public:
  // A refined timestep's tree must be on record.
  CubeMaker(Context& context, UploadTarget target);

  // The cubes that it makes.
  const Pieces& pieces() const { return pieces_; }

  // Runs `make` for many cubes at once. The first failure ends the rest.
  Async<> for_each_cube(std::function<Async<>(CubeId)> make, Tick tick);
  bool has_failed() const { return failure_.stop_requested(); }

  // Where a cube should go. One that has `lost` a block is made again where it was.
  Replicas places_for(CubeId cube, const Layout& layout, const BlockTable& table, const std::set<BlockId>& lost) const;

  // Gives the order to holders until three in three groups have made these blocks of the cube, and records them.
  template <class Order>
  Async<> save(CubeId cube, std::vector<BlockId> blocks, Replicas preferred, Order order) {
    // An order waits its turn behind the holder's others. The ReplicaWriter sees whether those move.
    constexpr Duration kLongestCall = std::chrono::hours(1);
    const Send send = [&roster = context_.roster, order, kLongestCall](HolderId holder, std::stop_token stop) {
      return roster.call<wire::MadeBlocks>(holder, order, Lane::bulk, kLongestCall, Attachment(), std::move(stop));
    };
    return send_and_record(cube, std::move(blocks), preferred, send);
  }

 private:
  using Send = std::function<Async<Parcel<wire::MadeBlocks>>(HolderId, std::stop_token)>;
  struct Attempt;

  static Async<uint64_t> make_on(std::shared_ptr<Attempt> attempt, HolderId holder);
  Async<> send_and_record(CubeId cube, std::vector<BlockId> blocks, Replicas preferred, Send send);
  Async<> make_cubes(const std::function<Async<>(CubeId)>& make);

  Context& context_;
  const UploadTarget target_;
  const BlockTable at_start_;
  const Pieces pieces_{at_start_.tree(), at_start_.cluster_edge()};
  CubeId next_ = 0, done_ = 0;
  int under_way_ = 0;
  Signal ended_;
  std::stop_source failure_;
};

}  // namespace dlvr
