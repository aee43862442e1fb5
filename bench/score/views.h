#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/view/view.h"

namespace dlvr {

struct NamedView {
  std::string name;
  View view;
};

// Four transfer functions for this kind of volume (nova, web or jet), each from four cameras.
std::vector<NamedView> make_views(const std::string& kind, int volume_side, int image_side);

// Cameras of the same four kinds at random places. Of every 24 views, 16 have those transfer functions and 8 a random
// one.
std::vector<NamedView> random_views(const std::string& kind, int volume_side, int image_side, uint64_t seed, int count);

}  // namespace dlvr
