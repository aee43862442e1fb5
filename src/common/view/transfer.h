#pragma once

#include <array>
#include <vector>

namespace dlvr {

constexpr int kMaxTransferPoints = 1024;

using Rgb = std::array<double, 3>;

enum class Scale { linear, log };

struct TransferPoint {
  double value = 0;
  Rgb colour{};
  double opacity = 0;  // Optical depth per unit_length.
  bool operator==(const TransferPoint&) const = default;
};

struct Transfer {
  Scale scale = Scale::linear;
  double unit_length = 1;
  std::vector<TransferPoint> points;  // At least one, with strictly rising values.
  bool operator==(const Transfer&) const = default;
};

}  // namespace dlvr
