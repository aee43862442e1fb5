// Reads blocks from a source, and makes them ready to send.
#pragma once

#include "image/packing/block_packer.h"
#include "tools/ingest/batches.h"
#include "tools/source/source.h"

namespace dlvr {

// Their upload_box().
Voxels read_uploads(const VolumeSource& source, const BlockTree& tree, const Clump& blocks);

BlockBatch pack_batch(const VolumeSource& source, const TimestepKey& timestep, const BlockTree& tree,
                      const UploadBatch& batch);

// In the order of `blocks`.
std::vector<Fingerprint> fingerprints_of(const VolumeSource& source, const BlockTree& tree, const Clump& blocks);

}  // namespace dlvr
