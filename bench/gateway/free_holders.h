#pragma once

#include <string>
#include <vector>

#include "common/net/authority.h"
#include "tools/sim/world.h"

namespace dlvr {

// Serves as all the world's holders, on this many threads, for as long as the process lives. Each has its own keys and
// port, and answers a task when a real one would have drawn it, with stripes that were packed beforehand and are as
// large as the task's blocks look. Gives their addresses.
std::vector<std::string> start_free_holders(const SimWorld& world, const Authority& authority, int threads);

}  // namespace dlvr
