#pragma once

#include "store/workers.h"

namespace dlvr {

// Reads everything once a period, at an even rate, so that damage is found while other copies are still good. The
// order is random, so a holder that restarts often still gets to all of it.
Async<> scrub_forever(StorageWorkers& workers, Duration period);

}  // namespace dlvr
