// A frame as its user sees it: the request, and the manifest that comes with the picture.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/view/bits.h"
#include "common/volume/tree_box.h"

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
  bool every_bit = false;  // The final frame is drawn from unrounded voxels.

  bool needs_every_ray() const { return every_ray || full_detail; }
  bool needs_every_bit() const { return every_bit || full_detail; }
  // Whether its final frame may have fewer bits. No frame of surfaces has.
  bool may_round() const { return !needs_every_bit() && !view.surfaces; }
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
  std::vector<Part> parts;  // One for each of `blocks`, or none. kWholeBlock stands for all of a block's listed parts.

  Part part(size_t n) const { return parts.empty() ? kWholeBlock : parts[n]; }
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
  int bits = kEveryBit;
  // A row for each visible block, or for each visible part of it, the most important first.
  std::vector<BlockId> ids;
  std::vector<Part> parts;  // May be empty if all blocks are whole.
  std::vector<float> scores;
  std::vector<Level> levels;
  std::vector<Event> events;
  std::optional<LimitedBy> limited_by;

  Size rays() const { return fewer_rays.value_or(request.view.pixels()); }
  Part part(size_t row) const { return parts.empty() ? kWholeBlock : parts[row]; }
  bool has_full_detail() const {
    return bits == kEveryBit && rays() == request.view.pixels() && std::ranges::count(levels, 0) == std::ssize(levels);
  }
};

// Defined in manifest.cpp.
std::string_view json_start(bool final);
std::string json_after_start(const Manifest& manifest);
// Its three pieces, each a run of members.
std::string json_of_request(const FrameRequest& request, std::optional<int64_t> seq);
std::string json_of_picture(const Manifest& manifest);
std::string json_of_limit(const LimitedBy& by);  // One member of the picture's.
std::string json_of_events(const std::vector<Event>& events);
inline std::string to_json_text(const Manifest& manifest) {
  return std::string(json_start(manifest.final)) + json_after_start(manifest);
}

}  // namespace dlvr
