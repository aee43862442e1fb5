#include "tools/ingest/packing.h"

#include "common/base/huge_pages.h"

namespace dlvr {

BlockBatch pack_batch(const VolumeSource& source, const TimestepKey& timestep, const Geometry& geometry,
                      const UploadBatch& batch) {
  BlockBatch packed(timestep, geometry);
  reserve_huge(packed.voxels, batch.bytes);
  for (const Clump& blocks : batch.clumps) {
    const Voxels all = read_voxels(source, upload_box(geometry, blocks));
    for (const BlockId block : blocks) packed.add(block, all.box, all.values);
  }
  return packed;
}

std::vector<Fingerprint> fingerprints_of(const VolumeSource& source, const Geometry& geometry, const Clump& blocks) {
  const Voxels all = read_voxels(source, upload_box(geometry, blocks));
  std::vector<Fingerprint> fingerprints;
  for (const BlockId block : blocks) fingerprints.push_back(fingerprint_block(geometry, block, all.box, all.values));
  return fingerprints;
}

}  // namespace dlvr
