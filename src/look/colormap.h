#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "picture/view.h"

namespace dlvr {

// Evenly spaced colours, to be interpolated linearly.
class Colormap {
 public:
  static constexpr int kColours = 33;

  // Each name may end in "_r", for the reverse.
  static std::vector<std::string> names();
  static std::optional<Colormap> named(std::string_view name);

  // `position` runs from 0 to 1, and the end colours hold beyond.
  Rgb at(double position) const;
  const std::vector<Rgb>& colours() const { return colours_; }

 private:
  std::vector<Rgb> colours_;
};

Rgb mix(const Rgb& from, const Rgb& to, double share);

}  // namespace dlvr
