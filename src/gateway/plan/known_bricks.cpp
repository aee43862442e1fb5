#include "gateway/plan/known_bricks.h"

namespace dlvr {

void KnownBricks::set(std::shared_ptr<const LargeBricks> lists) {
  if (lists == lists_) return;
  lists_ = std::move(lists);
  filter_ = {};
  if (!lists_) return;
  add_to_filter(lists_->warm);
  add_to_filter(lists_->coming);
}

void KnownBricks::expect(std::span<const BrickTag> coming) {
  if (coming.empty()) return;
  LargeBricks more = lists_ ? *lists_ : LargeBricks{};
  more.coming.insert(more.coming.end(), coming.begin(), coming.end());
  lists_ = std::make_shared<const LargeBricks>(std::move(more));
  add_to_filter(coming);
}

void KnownBricks::add_to_filter(std::span<const BrickTag> bricks) {
  for (const BrickTag brick : bricks) filter_[brick % kFilterWords] |= bits_of(brick);
}

}  // namespace dlvr
