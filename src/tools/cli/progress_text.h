#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace dlvr {

// As "12% done, about 5.5 h left". The time is left out if it is 0, which is unknown.
inline std::string progress_text(uint64_t done, uint64_t left, double seconds_left) {
  std::string share = fmt::format("{}% done", 100 * done / (done + left));
  if (seconds_left == 0) return share;
  if (seconds_left < 100) return fmt::format("{}, about {:.0f} s left", share, seconds_left);
  if (seconds_left < 6000) return fmt::format("{}, about {:.0f} min left", share, seconds_left / 60);
  return fmt::format("{}, about {:.1f} h left", share, seconds_left / 3600);
}

}  // namespace dlvr
