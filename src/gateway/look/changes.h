// Changing some settings of a camera or a transfer function, in whichever form it is, and keeping all the others.
#pragma once

#include "common/volume/geometry.h"
#include "gateway/look/axis.h"

namespace dlvr {

// `aspect` is the picture's width over its height.
Json changed_camera(const JsonField& camera, const JsonField& changes, const Box& volume, double aspect);

// `quantile` and `depth` are as for read_style.
Json changed_transfer(const JsonField& transfer, const JsonField& changes, const Quantile& quantile, double depth);

}  // namespace dlvr
