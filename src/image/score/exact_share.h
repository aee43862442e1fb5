// Predicts which blocks holders will draw in double precision.
#pragma once

#include "image/rounding/rounding_rule.h"
#include "image/score/lanes.h"
#include "image/score/summary.h"

namespace dlvr {

// For one view. The table must outlive it.
class ExactShares {
 public:
  // `layers` is as RoundingRule takes it.
  ExactShares(const Geometry& geometry, const View& view, const SensitivityTable& table, uint32_t layers);

  // By level: the expected share of the block's `rays`. `values` is the sensitivity of the summary's range.
  Float4 of(const Index3& block, const Summary& summary, const Sensitivity& values, float rays) const;

 private:
  // By level: the chance that rays with this leeway are drawn so.
  Float4 chances(const RoundingRule::Leeway& leeway, const Summary& summary, const Sensitivity& values) const;

  const SensitivityTable& table_;
  RoundingRule rule_;
  double weight_of_range_;
  std::array<double, kLevels> spans_{};  // As RoundingRule::at takes them.
  Float4 tube_shares_{};                 // By level: how much of a block lies in a tube that passes it.
};

}  // namespace dlvr
