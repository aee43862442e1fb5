#include "gateway/plan/known_bricks.h"

namespace dlvr {

void KnownBricks::set(std::shared_ptr<const LargeBricks> lists) {
  if (lists == lists_ && expected_.empty()) return;
  expected_.clear();
  lists_ = std::move(lists);
  filter_ = {};
  if (!lists_) return;
  add_to_filter(lists_->warm);
  add_to_filter(lists_->coming);
}

void KnownBricks::expect(std::span<const BrickTag> coming) {
  expected_.insert(expected_.end(), coming.begin(), coming.end());
  add_to_filter(coming);
}

void KnownBricks::add_to_filter(std::span<const BrickTag> bricks) {
  for (const BrickTag brick : bricks) filter_[brick % kFilterWords] |= bits_of(brick);
}

}  // namespace dlvr
