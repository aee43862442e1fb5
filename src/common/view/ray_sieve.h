// Tells quickly that no ray meets a box, as is so for most leaves of a deep mesh when rays are few.
#pragma once

#include "common/view/stripe.h"
#include "common/view/view.h"

namespace dlvr {

class RaySieve {
 public:
  // For the view's rays in these stripes.
  RaySieve(const View& view, StripeMask stripes);

  // False only if none of them passes within a hundredth of a pixel of the box.
  bool may_meet(const Box& box) const;

 private:
  Camera camera_;
  CameraAxes axes_;
  Size rays_;
  StripeMask stripes_;
  double row_pitch_, column_pitch_;  // Under perspective, at a depth of 1.
};

}  // namespace dlvr
