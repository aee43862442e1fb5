#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// While this gateway directs repair, it has holders read the blocks that 0.4.0 or earlier recorded, and records their
// SeamSums, page by page. It never returns.
Async<> sum_old_seams(Context& context);

}  // namespace dlvr
