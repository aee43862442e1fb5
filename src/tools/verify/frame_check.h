// All the checks of one frame, in the order that they depend on each other.
#pragma once

#include <limits>
#include <optional>

#include "tools/verify/manifest_checks.h"
#include "tools/verify/picture_checks.h"

namespace dlvr {

// What is known of a frame besides its bytes.
struct FrameContext {
  FrameRequest request;
  KnownHolders holders;
  double age_ms = std::numeric_limits<double>::infinity();
  size_t checked_pixels = SIZE_MAX;
};

struct CheckedFrame {
  Manifest manifest;
  Image image;
  size_t excused = 0;
};

// Returns nothing if the frame is too broken to be looked at further.
std::optional<CheckedFrame> check_frame(std::string_view png, const FrameContext& context, const PictureCheck& picture,
                                        Violations& found);

}  // namespace dlvr
