#pragma once

#include "holder/store/disk_watch.h"
#include "holder/store/new_block_room.h"
#include "holder/store/workers.h"

namespace dlvr {

// Reads every item once a period, at an even rate, so that damage is found while other copies are still good. An
// item's turn depends on its key alone. The place is kept on disk, and turns that were missed are made up for.
Async<> scrub_forever(StorageWorkers& workers, const DiskWatch& watch, Duration period);

// Tries again, every few seconds, what the disk has failed to read.
Async<> settle_doubts_forever(StorageWorkers& workers, const DiskWatch& watch, Duration scrub_period);

// Stores as tiles what an earlier release stored as floats, the pack with the coarsest levels first.
Async<> convert_old_packs(StorageWorkers& workers, NewBlockRoom& memory);

// Keeps the listing so nearly complete that a start seeks for only a few seconds.
Async<> update_listing_forever(StorageWorkers& workers);

}  // namespace dlvr
