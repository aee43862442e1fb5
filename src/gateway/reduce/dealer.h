// Decides which holder works on which blocks, so that each block is counted exactly once, and the last one soon.
//
// A holder has one batch at a time, and gets the next when it answers, so quick holders do more. One that has nothing
// left takes over blocks that are overdue elsewhere. A batch's result cannot be taken apart, so the first answer with a
// block spoils every other batch that has it. No I/O, and no clock.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace dlvr {

// Who can work on a block.
struct Homes {
  static constexpr HolderId kNobody = UINT16_MAX;

  std::array<HolderId, kCopies> holders{};
  std::array<uint8_t, kCopies> fetches{};  // How many of its fields each would first fetch from a peer.
  auto operator<=>(const Homes&) const = default;
};

class Dealer {
 public:
  // What is known of a holder now.
  struct Standing {
    bool is_live = false;
    double speed = 1;  // In any unit.
    Duration round_trip{};
  };

  // `blocks` rise. The constructor does not call `standing`, and its time grows with the blocks.
  Dealer(std::span<const BlockId> blocks, const std::function<Homes(BlockId)>& homes, size_t block_bytes,
         std::function<Standing(HolderId)> standing);

  // All that have some of the blocks.
  std::vector<HolderId> holders() const;

  // The holder's next batch, which it may work on for `time`. Empty if it is busy or down, or there is nothing for it.
  std::vector<BlockId> deal(HolderId holder, Duration time, Time now);
  // It has done the work, and its result is on the way.
  void note_computed(HolderId holder, Time now);

  struct Settlement {
    bool counts = false;
    std::vector<HolderId> spoiled;  // Their batches will not count. They stay busy until they are settled.
  };
  // Takes the answer to a holder's batch. One that names other blocks is a failure.
  Settlement settle(HolderId holder, std::span<const BlockId> done, std::span<const BlockId> lacking, Time now);
  void fail(HolderId holder);

  size_t blocks_left() const { return blocks_left_; }
  std::vector<BlockId> left() const;
  size_t batches_out() const { return batches_out_; }

 private:
  // The blocks that have the same homes.
  struct Lot {
    Homes homes;
    size_t size = 0, undone = 0;
    std::vector<BlockId> waiting;
    size_t taken = 0;  // Of those, from the front.
  };
  struct Block {
    Lot* lot = nullptr;  // Null once it is done, and for those that were never wanted.
    uint8_t batches = 0;
    Time dealt;
  };
  struct Hand {
    std::vector<Lot*> lots;
    size_t waiting = 0;          // In those.
    std::vector<BlockId> batch;  // Sorted. Empty once it is spoiled.
    bool is_busy = false;
    Time dealt, computed;
    double seconds_per_block = 0;
    int failures = 0;
  };

  void assign(BlockId block, const Homes& homes);
  void put_back(BlockId block);
  void withdraw(Hand& hand);
  void release(Hand& hand);
  Standing standing_of(HolderId holder) const;
  double seconds_per_block(const Hand& hand) const;
  // A block is far if another holder would have to fetch fewer of its fields.
  std::vector<BlockId> take_waiting(HolderId holder, size_t most, bool may_be_far);
  std::vector<BlockId> take_overdue(HolderId holder, size_t most, Duration time, Time now);

  std::function<Standing(HolderId)> standing_;
  std::map<Homes, Lot> lots_;
  std::vector<Block> blocks_;  // By id.
  std::vector<Hand> hands_;    // Likewise.
  size_t blocks_left_, batches_out_ = 0;
  double usual_seconds_per_block_;
};

}  // namespace dlvr
