#pragma once

#include <fmt/core.h>

#include <cmath>
#include <cstdint>
#include <string>

namespace dlvr {

// As in "1.5 GB".
inline std::string in_units(uint64_t bytes) {
  const int power = bytes >= 1e12 ? 4 : bytes >= 1e9 ? 3 : bytes >= 1e6 ? 2 : 1;
  return fmt::format("{:.1f} {}B", bytes / std::pow(1000, power), " kMGT"[power]);
}

}  // namespace dlvr
