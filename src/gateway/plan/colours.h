// What a frame's plan does for the field that it is coloured by.
//
// Any of a block's holders may draw it, and one that lacks the colours borrows them. A region is drawn only by holders
// that have it in both fields. For datasets that lie beside one another, neither is more than a passing state.
#pragma once

#include <boost/container/small_vector.hpp>

#include <set>

#include "gateway/plan/fleet_model.h"
#include "image/score/timestep.h"

namespace dlvr {

RegionMap::Holders region_holders(const FleetModel& fleet, const ReadyTimestep& timestep, Level finest, BlockId corner);

// As they are on record now.
ReadyTimestep::Homes homes_of(const ReadyTimestep& colours);

// Where one frame can get its colours, as far as it has learned.
class ColourSources {
 public:
  using Holders = boost::container::small_vector<HolderId, kCopies>;

  // The holders of a block's colours that have not failed and do not lack them: those on record, or else spare ones.
  Holders of(const FleetModel& fleet, const ReadyTimestep& colours, const Replicas& homes, BlockId block) const;
  bool lacks(BlockId block, HolderId holder) const { return absent_.contains({block, holder}); }
  void note_absent(BlockId block, HolderId holder) { absent_.emplace(block, holder); }

  // To a task of whole blocks, for this holder. It gets none if some colours cannot be had, and then says that its copy
  // is absent. With `doubts_own`, it also gets lenders of the colours that it should have itself.
  void add_lenders(const FleetModel& fleet, const ReadyTimestep& colours, HolderId holder, bool doubts_own,
                   Task& task) const;

 private:
  std::set<std::pair<BlockId, HolderId>> absent_;
};

}  // namespace dlvr
