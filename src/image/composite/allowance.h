// How a frame's partial images share packing's part of the margin, though none knows of the others.
#pragma once

#include <span>
#include <vector>

#include "common/view/stripe.h"
#include "common/volume/far_places.h"
#include "common/volume/tree_box.h"
#include "common/volume/voxel_rays.h"

namespace dlvr {

// If the shares of a pixel's layers sum to at most 1, packing them all moves it by at most `levels`.
struct StripeAllowance {
  float levels = 0;
  std::vector<float> shares;  // For each column of the stripe.
};

// A box's share is mostly its part of the way of some nearby rays through the volume. All boxes go by the same rays,
// so the shares of disjoint boxes that one ray meets sum to at most 1.
class Allowances {
 public:
  // For the box around `scenes`. `layers` is as in Task. In a tree with splits, the boxes of partial images overlap,
  // and most are a tiny part of the way. So all give no scenes there, and get even shares.
  Allowances(const Geometry& geometry, const View& view, std::span<const TreeRange> scenes, uint32_t layers)
      : Allowances(NearZero(geometry, view), scenes, layers) {}
  Allowances(const Geometry& geometry, const View& view, const IndexBox& blocks)
      : Allowances(geometry, view, std::array{TreeRange{blocks}}, 0) {}

  StripeAllowance of(const Stripe& stripe) const;

 private:
  Allowances(const NearZero& near, std::span<const TreeRange> scenes, uint32_t layers);

  double share_of_ray(int x, int y) const;

  bool is_even_;
  VoxelRays rays_;
  Box box_;
  double levels_, pixels_across_, pixels_down_;
  double even_share_;  // Among the most blocks that a ray can meet.
};

}  // namespace dlvr
