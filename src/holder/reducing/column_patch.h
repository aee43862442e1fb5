#pragma once

#include <optional>
#include <string>

#include "common/reduction/columns.h"
#include "common/reduction/sightlines.h"

namespace dlvr {

// One block's part of a projection. Each column adds its voxels in their order, so every processor finds the same bits.
class ColumnPatch {
 public:
  // A tile, and the pixels that it goes to.
  struct Addition {
    const IndexBox &tile, &part, &face;
    wire::Columns::Of of;
    int along;
    const float *values, *weights;
    double *totals, *total_weights;
    double sign;  // A minimum is the maximum of the negated values.
  };

  // For leaves of this tier.
  ColumnPatch(const wire::Reduction& reduction, int tier);

  // Whether some pixel may see these voxels.
  bool sees(const IndexBox& voxels) const { return !rays_ || rays_->pixels_meeting(voxels).count() > 0; }

  void begin(const IndexBox& voxels);
  // Adds the voxels of `part` that have data. The arrays cover `tile`, and whole vectors past it. `weights` may be
  // null.
  void add(const IndexBox& tile, const IndexBox& part, const float* values, const float* weights);
  // After the last tile.
  void end();
  // After end(): as if the values and the weights had been multiplied by these.
  void scale(double values, double weights);
  // As common/reduction/columns.h describes.
  void append_to(std::string& packed) const;

 private:
  void add_layer();
  void move_to_picture_tier();
  void add_now(const IndexBox& tile, const IndexBox& part, const float* values, const float* weights);

  wire::Columns::Of of_;
  int along_;
  int finer_by_ = 0;  // Tiers, than the columns of the picture.
  double share_ = 1;  // Of one of the picture's voxels, that one of the leaf's fills in each pixel that it meets.
  double blank_;      // The total of no voxels.
  std::optional<Sightlines> rays_;
  IndexBox picture_, face_;
  std::vector<double> totals_, weights_;
  // Rays take a whole layer of tiles at once. In one tile their lengths differ so much that half of the lanes idle.
  IndexBox layer_, filled_;
  std::vector<float> layer_values_, layer_weights_;
};

}  // namespace dlvr
