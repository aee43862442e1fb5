#include "client/frame_report.h"

#include <fmt/format.h>

namespace dlvr {

FrameReport::FrameReport(const Manifest& manifest) : request(manifest.request), visible(manifest.ids.size()) {
  for (const Level level : manifest.levels) ++(level == kMissing ? missing : at_level[level]);
  for (const Event& event : manifest.events) ++(event.kind == EventKind::timeout ? timeouts : failures);
}

std::string FrameReport::levels_text() const {
  std::vector<std::string> parts;
  const auto add = [&](const std::string& name, size_t count) {
    if (count > 0) parts.push_back(fmt::format("{}: {} ({:.3g}%)", name, count, 100.0 * count / visible));
  };
  for (int level = 0; level < kLevels; ++level) add(fmt::format("level {}", level), at_level[level]);
  add("missing", missing);
  return parts.empty() ? "nothing is in view" : fmt::to_string(fmt::join(parts, ", "));
}

std::string FrameReport::text() const {
  return fmt::format("{}, timestep {}, {} x {} pixels, limit {} ms\n{} visible blocks; {}\n{} timeouts, {} failures\n",
                     request.dataset, request.timestep, request.view.width, request.view.height, request.limit_ms,
                     visible, levels_text(), timeouts, failures);
}

Json FrameReport::json() const {
  return {{"dataset", request.dataset}, {"timestep", request.timestep},
          {"visible", visible},         {"at_level", at_level},
          {"missing", missing},         {"timeouts", timeouts},
          {"failures", failures},       {"full_detail", is_full_detail()}};
}

std::string FrameReport::warning() const {
  if (missing == 0) return "";
  return fmt::format("warning: {} of {} visible blocks are missing, so gaps in this picture may not be physical\n",
                     missing, visible);
}

}  // namespace dlvr
