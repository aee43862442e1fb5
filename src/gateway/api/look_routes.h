// The calls that spare clients from knowing how a picture's look is chosen.
#pragma once

#include "gateway/api/call.h"

namespace dlvr {

Async<Answer> post_resolve(Call& call);
Async<Answer> get_colormaps(Call& call);
Async<Answer> post_preset(Call& call);
Async<Answer> get_histogram(Call& call);

}  // namespace dlvr
