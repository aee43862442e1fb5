#pragma once

#include <string>
#include <vector>

#include "ingest/batches.h"
#include "protocol/ingest.pb.h"
#include "protocol/storage.pb.h"
#include "source/source.h"

namespace dlvr {

// A batch as it is sent to its holders, and what the catalog is told once they have it.
struct PackedBatch {
  wire::PutBlocks put;  // Without its timestep and grant.
  std::string voxels;
  std::vector<wire::StoredBlock> records;
};

// Reads the batch's blocks, and makes their levels, checksums and summaries.
PackedBatch pack_batch(const VolumeSource& source, const Geometry& geometry, const UploadBatch& batch);

// What the fingerprints of these blocks would be if they were uploaded, in the same order.
std::vector<Fingerprint> fingerprints_of(const VolumeSource& source, const Geometry& geometry, const Clump& blocks);

}  // namespace dlvr
