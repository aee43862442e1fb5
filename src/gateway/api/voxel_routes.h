// The calls that give numbers instead of pictures.
#pragma once

#include "gateway/api/call.h"

namespace dlvr {

Async<Answer> get_voxels(Call& call);
Async<Answer> get_value(Call& call);

}  // namespace dlvr
