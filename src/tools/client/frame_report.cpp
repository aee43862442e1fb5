#include "tools/client/frame_report.h"

#include <fmt/format.h>

#include <map>

#include "common/protocol/frame_json.h"

namespace dlvr {

FrameReport::FrameReport(const Manifest& manifest)
    : request(manifest.request),
      rays(manifest.rays()),
      bits(manifest.bits),
      is_full_detail(manifest.has_full_detail()),
      limited_by(manifest.limited_by),
      visible(manifest.ids.size()) {
  for (const Level level : manifest.levels) ++(level == kMissing ? missing : at_level[level]);
  for (const Part part : manifest.parts) parts += part != kWholeBlock;
  for (const Event& event : manifest.events) ++(event.kind == EventKind::timeout ? timeouts : failures);
}

std::string FrameReport::levels_text() const {
  std::vector<std::string> counts;
  const auto add = [&](const std::string& name, size_t count) {
    if (count > 0) counts.push_back(fmt::format("{}: {} ({:.3g}%)", name, count, 100.0 * count / visible));
  };
  for (int level = 0; level < kLevels; ++level) add(fmt::format("level {}", level), at_level[level]);
  add("missing", missing);
  return counts.empty() ? "nothing is in view" : fmt::to_string(fmt::join(counts, ", "));
}

std::string FrameReport::rays_text() const {
  if (rays == request.view.pixels()) return "a ray for each pixel";
  return fmt::format("{} x {} rays ({:.3g}% of the pixels)", rays.width, rays.height,
                     100 * rays.area() / request.view.pixels().area());
}

std::string FrameReport::bits_text() const {
  return bits == kEveryBit ? "every bit" : fmt::format("voxels rounded to {} of {} bits", bits, kEveryBit);
}

std::string FrameReport::why_coarse() const {
  static const std::map<std::string, std::string> causes = {
      {"limit", "The time limit was too short for more detail."},
      {"load", "The holders were busy with other frames."},
      {"disk", "The holders' disks could not read more in time."},
      {"link", "A network link could not carry more in time."},
      {"gateway", "The gateway could not handle more in time."},
      {"failed_holders", "Holders that have more detail have failed."}};
  return limited_by && causes.contains(limited_by->cause) ? causes.at(limited_by->cause) : "";
}

std::string FrameReport::text() const {
  const std::string why = why_coarse();
  return fmt::format(
      "{}, timestep {}, {} x {} pixels, limit {} ms\n{} visible {}; {}\n{}; {}\n{} timeouts, {} failures\n{}",
      request.dataset, request.timestep, request.view.width, request.view.height, request.limit_ms, visible, noun(),
      levels_text(), rays_text(), bits_text(), timeouts, failures, why.empty() ? "" : why + "\n");
}

Json FrameReport::json() const {
  return {{"dataset", request.dataset},
          {"timestep", request.timestep},
          {"visible", visible},
          {"at_level", at_level},
          {"missing", missing},
          {"timeouts", timeouts},
          {"failures", failures},
          {"full_detail", is_full_detail},
          {"why_coarse", why_coarse()},
          {"rays", {rays.width, rays.height}},
          {"parts", parts},
          {"bits", bits == kEveryBit ? Json() : Json(bits)}};
}

std::string FrameReport::warning() const {
  std::string text;
  if (request.timestep_from_memory) {
    text = fmt::format("warning: the catalog did not say in time whether a timestep before {} is ready\n",
                       request.timestep);
  }
  if (missing == 0) return text;
  return text + fmt::format("warning: {} of {} visible {} are missing, so gaps in this picture may not be physical\n",
                            missing, visible, noun());
}

Json request_to_draw_again(FrameRequest saved) {
  saved.allow_smaller = false;
  return to_json(saved);
}

}  // namespace dlvr
