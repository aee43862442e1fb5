#pragma once

#include <string>
#include <vector>

#include "picture/view.h"

namespace dlvr {

struct NamedView {
  std::string name;
  View view;
};

// Four transfer functions for this kind of volume (nova, web or jet), each from four cameras.
std::vector<NamedView> make_views(const std::string& kind, int volume_side, int image_side);

}  // namespace dlvr
