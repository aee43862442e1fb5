#pragma once

#include "common/node/node.h"

namespace dlvr {

// Reads the map of regions that this gateway had when it last stopped, and has it written at the next stop. Holders
// then announce only what has changed. The file may be old, damaged or absent: digests tell what is right in it.
void remember_regions(Node& node);

}  // namespace dlvr
