#pragma once

#include <array>
#include <string>

#include "common/protocol/frame.h"
#include "common/protocol/json.h"

namespace dlvr {

// What a person wants to know of a manifest.
struct FrameReport {
  explicit FrameReport(const Manifest& manifest);

  // What `visible` and the levels count.
  const char* noun() const { return parts > 0 ? "blocks and parts" : "blocks"; }
  // Such as "level 0: 12 (3%), level 1: ...".
  std::string levels_text() const;
  // Such as "512 x 512 rays (25% of the pixels)".
  std::string rays_text() const;
  // Such as "voxels rounded to 6 of 23 bits".
  std::string bits_text() const;
  // What kept it from full detail, in plain words. Empty at full detail.
  std::string why_coarse() const;
  std::string text() const;
  Json json() const;

  // Empty unless blocks are missing.
  std::string warning() const;

  FrameRequest request;
  Size rays;
  int bits;
  bool is_full_detail;
  std::optional<LimitedBy> limited_by;
  size_t visible = 0, parts = 0, missing = 0, timeouts = 0, failures = 0;
  std::array<size_t, kLevels> at_level{};
};

// A saved frame's request, for a PNG of the whole size even if that frame's could be smaller.
Json request_to_draw_again(FrameRequest saved);

}  // namespace dlvr
