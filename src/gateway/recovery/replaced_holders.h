#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// On the director, marks each revoked holder that has no copy on record any more. Until then, a recovery counts its
// group among those in which a block may have lost its copy.
Async<> keep_noting_replaced_holders(Context& context);

}  // namespace dlvr
