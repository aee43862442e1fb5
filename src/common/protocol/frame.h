// A frame as its user sees it: the request, and the manifest that comes with the picture.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/view/view.h"

namespace dlvr {

constexpr int kMinLimitMs = 100, kMaxLimitMs = 600'000;

// How long after its limit a frame may still arrive.
constexpr int kGraceMs = 200;

// A request with every default filled in.
struct FrameRequest {
  std::string dataset;
  uint32_t timestep = 0;
  int limit_ms = 0;
  View view;
  bool full_detail = false;    // Aim at level 0 whatever the load, using only time that interactive frames leave.
  bool every_ray = false;      // The final frame has a ray for each pixel.
  bool allow_smaller = false;  // A PNG may have one pixel for each ray.
  // Draws a timestep of 0.4.0 or earlier even if its margins have yet to be compared.
  bool unchecked_margins = false;
  // JSON: the camera and the transfer function as they were given, where that was not in full. Empty if both were.
  std::string shorthand;
  // Identifies the timestep's voxels, with any that colour it, and where they lie. Empty in the frames of 0.2.0.
  std::string data;
  std::string dataset_id;  // As in its dataset's description. Empty likewise.
  std::string colour_dataset_id;
  // None was named, and the catalog could not be asked whether an earlier one has become ready.
  bool timestep_from_memory = false;

  bool needs_every_ray() const { return every_ray || full_detail; }
};

enum class EventKind { timeout, failure };

// Times count from the request's arrival.
struct Event {
  EventKind kind = EventKind::timeout;
  std::string holder;
  Level level = 0;
  std::vector<BlockId> blocks;
  std::optional<int> sent_ms;
  int ended_ms = 0;
};

// What kept a final frame from full detail.
struct LimitedBy {
  std::string cause;  // limit, load, disk, link, gateway or failed_holders.
};

struct Manifest {
  FrameRequest request;
  std::optional<int64_t> seq;  // Only on a stream.
  bool final = true;
  std::optional<Size> fewer_rays;
  // The visible blocks, the most important first.
  std::vector<BlockId> ids;
  std::vector<float> scores;
  std::vector<Level> levels;
  std::vector<Event> events;
  std::optional<LimitedBy> limited_by;

  Size rays() const { return fewer_rays.value_or(request.view.pixels()); }
};

// Defined in manifest.cpp.
std::string_view json_start(bool final);
std::string json_after_start(const Manifest& manifest);
// Its three parts, each a run of members.
std::string json_of_request(const FrameRequest& request, std::optional<int64_t> seq);
std::string json_of_picture(const Manifest& manifest);
std::string json_of_limit(const LimitedBy& by);  // One member of the picture's.
std::string json_of_events(const std::vector<Event>& events);
inline std::string to_json_text(const Manifest& manifest) {
  return std::string(json_start(manifest.final)) + json_after_start(manifest);
}

}  // namespace dlvr
