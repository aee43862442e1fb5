#include "gateway/schedule/plan_queue.h"

#include <algorithm>

namespace dlvr {
namespace {

// A sketch is small, and its user waits for it. A finer pass moves the prices that the next one should meet.
constexpr int kSketchesTogether = 8, kFinerTogether = 1;
constexpr Duration kLongPlan = std::chrono::milliseconds(10);

}  // namespace

std::optional<PlanQueue::Wish> PlanQueue::begin_next(Time now) {
  for (const PlanKind kind : {PlanKind::sketch, PlanKind::finer}) {
    const auto is_recent = [&](const Turn& turn) { return turn.wish.kind == kind && now < turn.begun + kLongPlan; };
    if (std::ranges::count_if(turns_, is_recent) >= (kind == PlanKind::sketch ? kSketchesTogether : kFinerTogether))
      continue;
    for (auto wish = waiting_.lower_bound({kind, false, Time::min()}); wish != waiting_.end() && wish->kind == kind;
         ++wish) {
      const auto is_before_it = [&](const Turn& turn) {
        return turn.wish.kind == kind && turn.wish.can_wait <= wish->can_wait && turn.wish.user == wish->user;
      };
      if (std::ranges::none_of(turns_, is_before_it))
        return turns_.emplace_back(std::move(waiting_.extract(wish).value()), now).wish;
    }
  }
  return std::nullopt;
}

void PlanQueue::end(FrameId frame, PlanKind kind) {
  std::erase_if(turns_, [&](const Turn& turn) { return turn.wish.frame == frame && turn.wish.kind == kind; });
}

}  // namespace dlvr
