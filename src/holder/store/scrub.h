#pragma once

#include "holder/store/workers.h"

namespace dlvr {

// Reads everything once a period, at an even rate, so that damage is found while other copies are still good. The
// order is random, so a holder that restarts often still gets to all of it. What the disk has failed to read is
// tried again every few seconds.
Async<> scrub_forever(StorageWorkers& workers, Duration period);

// Stores as tiles what an earlier release stored as floats, the pack with the coarsest levels first.
Async<> convert_raw_packs(StorageWorkers& workers);

// Keeps the listing so nearly complete that a start seeks for only a few seconds.
Async<> update_listing_forever(StorageWorkers& workers);

}  // namespace dlvr
