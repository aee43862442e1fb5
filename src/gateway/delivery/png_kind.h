#pragma once

#include <cstdint>

namespace dlvr {

enum class PngKind : uint8_t {
  preview,
  draft,  // Its manifest says "final", but drawing goes on.
  final,
  superseded,  // No picture of this frame is worth its time on the client's link, now that a newer one is asked for.
};

}  // namespace dlvr
