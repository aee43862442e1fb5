// How a frame's partial images share packing's part of the margin, though none knows of the others.
#pragma once

#include <vector>

#include "common/view/stripe.h"
#include "common/volume/far_places.h"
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
  Allowances(const Geometry& geometry, const View& view, const IndexBox& blocks)
      : Allowances(NearZero(geometry, view), blocks) {}

  StripeAllowance of(const Stripe& stripe) const;

 private:
  Allowances(const NearZero& near, const IndexBox& blocks);

  double share_of_ray(int x, int y) const;

  VoxelRays rays_;
  Box box_;
  double levels_, pixels_across_, pixels_down_;
  double even_share_;  // Among the most blocks that a ray can meet.
};

}  // namespace dlvr
