// What a block loses, and what it saves, if it is cast with fewer rays than pixels. Scores do not depend on it.
#pragma once

#include "common/view/ray_grid.h"
#include "image/score/ranking.h"

namespace dlvr {

// By level, as in RankedBlock.
struct BlockEstimate {
  std::array<float, kLevels> error{}, effort{};
};

class FewerRaysModel {
 public:
  explicit FewerRaysModel(const Geometry& geometry);

  BlockEstimate estimate(const RankedBlock& block, RayGrid grid) const {
    return grid == 0 ? BlockEstimate{block.error, block.effort} : estimate_fewer(block, grid);
  }

 private:
  static constexpr int kPitches = 48;

  BlockEstimate estimate_fewer(const RankedBlock& block, RayGrid grid) const;

  float block_edge_;
  std::array<float, kRayGrids> grid_pitches_{};
  // Of a usual block, at pitches half an octave apart.
  std::array<std::array<float, kLevels>, kPitches + kRayGrids> efforts_{};
};

}  // namespace dlvr
