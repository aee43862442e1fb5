#include "gateway/schedule/picture.h"

#include <fmt/format.h>

namespace dlvr {
namespace {

std::string describe(const TaskFigures& tasks) {
  return fmt::format("{} tasks ({} open), effort {:.0f}M of {:.0f}M expected, {:.1f} MB", tasks.sent, tasks.open,
                     tasks.effort_seen / 1e6, tasks.effort_expected / 1e6, tasks.bytes / 1e6);
}

std::string describe(const PassPlan& plan) {
  return fmt::format("grid {}, cuts {} for an error of {:.1f}, taking {:.3f} s, in {} trials, at priority {}",
                     plan.cuts.grid, fmt::join(plan.cuts.ends, " "), plan.error, fmt::join(plan.demand, " "),
                     plan.trials, static_cast<int>(plan.priority));
}

}  // namespace

void count_tasks(const Dispatcher& dispatcher, Picture& picture) {
  for (const Attempt& attempt : dispatcher.attempts()) {
    TaskFigures& figures = attempt.priority == Priority::urgent ? picture.urgent : picture.other;
    ++figures.sent;
    figures.open += attempt.owed != 0;
    figures.effort_expected += attempt.part * dispatcher.drawing(attempt.drawing).estimate.raw_effort;
    figures.effort_seen += attempt.effort_seen;
    figures.bytes += attempt.bytes_seen;
  }
}

std::string describe(const Picture& picture) {
  return fmt::format("{} of {} blocks: drawn by {} ms; urgent: {}; other: {}; pass {}: {}; log prices {:.1f}",
                     picture.kind == PngKind::draft ? "draft"
                     : picture.manifest.final       ? "frame"
                                                    : "preview",
                     picture.manifest.ids.size(), picture.drawn_ms, describe(picture.urgent), describe(picture.other),
                     picture.pass, describe(picture.plan), fmt::join(picture.log_prices, " "));
}

}  // namespace dlvr
