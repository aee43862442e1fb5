// The upload of one block, or a box of them, through a gateway.
#pragma once

#include <string>
#include <vector>

#include "gateway/blocks/layouts.h"
#include "gateway/blocks/upload_target.h"

namespace dlvr {

// Where an upload has each of its blocks. In a uniform dataset `first` and `last` are the lowest and highest blocks of
// a box, which has one margin around the whole. In a refined one they are the ends of a run of ids, and the body has
// one leaf after another, each with its own margin.
struct UploadShape {
  // Throws a Fault if there are no such blocks, or too many.
  UploadShape(const Dataset& dataset, const BlockTree& tree, BlockId first, BlockId last);

  std::vector<BlockId> blocks() const;  // Rising.

  struct Place {
    IndexBox voxels;   // They hold the block and its margin,
    size_t start = 0;  // from this float of the body on.
  };
  std::map<BlockId, Place> places;
  size_t bytes = 0;
};

// Returns once every block is synced on three holders in three groups, and recorded. Of two racing uploads of one box,
// one wins whole. A box that spans many of the catalog's pages may be saved in part when it throws. One that is saved
// already is put again, which replaces any copy that is lost or damaged.
Async<> save_blocks(Context& context, Layouts& layouts, UploadTarget target, UploadShape shape, std::string upload);

class ReplicaWriter;

// The end of saving a cube, however its holders come by its blocks.
Async<> spread_and_record(Context& context, const UploadTarget& target, std::shared_ptr<ReplicaWriter> replica_writer,
                          std::vector<BlockChange> changes);

}  // namespace dlvr
