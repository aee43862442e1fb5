#pragma once

#include <array>
#include <string>

#include "protocol/frame.h"
#include "protocol/json.h"

namespace dlvr {

// What a person wants to know of a manifest.
struct FrameReport {
  explicit FrameReport(const Manifest& manifest);

  bool is_full_detail() const { return at_level[0] == visible; }

  // Such as "level 0: 12 (3%), level 1: ...".
  std::string levels_text() const;
  std::string text() const;
  Json json() const;

  // Empty unless blocks are missing.
  std::string warning() const;

  FrameRequest request;
  size_t visible = 0, missing = 0, timeouts = 0, failures = 0;
  std::array<size_t, kLevels> at_level{};
};

}  // namespace dlvr
