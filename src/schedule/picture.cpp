#include "schedule/picture.h"

#include <fmt/format.h>

namespace dlvr {
namespace {

std::string describe(const TaskFigures& tasks) {
  return fmt::format("{} tasks ({} open), effort {:.0f}M of {:.0f}M expected, {:.1f} MB", tasks.sent, tasks.open,
                     tasks.effort_seen / 1e6, tasks.effort_expected / 1e6, tasks.bytes / 1e6);
}

std::string describe(const PassPlan& plan) {
  return fmt::format("cuts {} for an error of {:.1f}, at prices {:.0f} and {:.0f}, in {} trials, {} hopeful",
                     fmt::join(plan.cuts.ends, " "), plan.basket.error, plan.basket.holders_price,
                     plan.basket.link_price, plan.trials, plan.hopeful);
}

}  // namespace

std::string describe(const Picture& picture) {
  return fmt::format("{} of {} blocks: drawn by {} ms; urgent: {}; other: {}; {}",
                     picture.manifest.final ? "frame" : "preview", picture.manifest.ids.size(), picture.drawn_ms,
                     describe(picture.urgent), describe(picture.other), describe(picture.refinement));
}

}  // namespace dlvr
