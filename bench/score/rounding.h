// What rounding to fewer bits truly loses, on fields that are easy to round and on ones that are not.
#pragma once

#include <functional>
#include <map>

#include "image/score/bit_errors.h"
#include "views.h"

namespace dlvr {

// A synthetic volume with other values.
struct RoundedField {
  std::string kind;
  std::function<float(float)> value_of = std::identity();    // From the synthetic volume's.
  std::function<double(double)> point_of = std::identity();  // Likewise for its transfer functions' points.
  int zoom = 1;            // It is the middle of a volume with sides so many times as long, and so has smoother voxels.
  bool is_linear = false;  // Its transfer functions are, even if those of its kind are not.
};

const std::map<std::string, RoundedField>& rounded_fields();

struct RoundingLoss {
  std::string view;
  int bits = 0;
  double expected = 0, drawn = 0;  // Mean squared errors.
};

struct RoundingTrial {
  int side = 512, block = 128, image = 256, views = 24, threads = 2;
  uint32_t seed = 1;
};

// For random views, and the two fewest numbers of bits that a plan may give each.
std::vector<RoundingLoss> measure_rounding(const RoundedField& field, const RoundingTrial& trial);

}  // namespace dlvr
