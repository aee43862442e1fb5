#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/view/view.h"

namespace dlvr {

// Evenly spaced colours, to be interpolated linearly.
class Colormap {
 public:
  static constexpr int kMostColours = 256;

  static std::vector<std::string> names();
  // Also takes a list of 2 to kMostColours colours, such as "#000000 #ff8800 #ffffff". Either may end in "_r", for
  // the reverse.
  static std::optional<Colormap> named(std::string_view name);

  // `position` runs from 0 to 1, and the end colours hold beyond.
  Rgb at(double position) const;
  const std::vector<Rgb>& colours() const { return colours_; }
  int steps() const { return static_cast<int>(colours_.size()) - 1; }

 private:
  static std::optional<Colormap> listed(std::string_view colours);

  std::vector<Rgb> colours_;
};

Rgb mix(const Rgb& from, const Rgb& to, double share);

}  // namespace dlvr
