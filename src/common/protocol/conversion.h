#pragma once

#include <string>

namespace dlvr {

// How a loader made a dataset's values from those of its files: `stored * scale + offset`.
struct Conversion {
  std::string field, units;  // As the files name them. Each may be empty.
  double scale = 1, offset = 0;
  // How the user turned the array, beyond what its file says.
  std::string flipped;      // Some of "xyz", in that order.
  bool transposed = false;  // x and z are swapped.
  bool operator==(const Conversion&) const = default;
};

// Names may count timesteps, as rho_0001 and rho_0002 do. An empty one may be of any field.
bool may_name_one_field(const std::string& a, const std::string& b);

}  // namespace dlvr
