// The upload of one block, or a box of them, through a gateway.
#pragma once

#include <string>
#include <vector>

#include "gateway/blocks/layouts.h"
#include "gateway/blocks/upload_target.h"

namespace dlvr {

// `first` and `last` are the box's lowest and highest blocks. It has one margin, around the whole.
size_t upload_bytes(const Geometry& geometry, BlockId first, BlockId last);
std::vector<BlockId> uploaded_blocks(const Geometry& geometry, BlockId first, BlockId last);

// Returns once every block is synced on three holders in three groups, and recorded. Of two racing uploads of one box,
// one wins whole. A box that spans many of the catalog's pages may be saved in part when it throws. One that is saved
// already is put again, which replaces any copy that is lost or damaged.
Async<> save_blocks(Context& context, Layouts& layouts, UploadTarget target, BlockId first, BlockId last,
                    std::string upload);

class ReplicaWriter;

// The end of saving a cube, however its holders come by its blocks.
Async<> spread_and_record(Context& context, const UploadTarget& target, std::shared_ptr<ReplicaWriter> replica_writer,
                          std::vector<BlockChange> changes);

}  // namespace dlvr
