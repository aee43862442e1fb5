#include "tools/ingest/packing.h"

#include "common/base/huge_pages.h"

namespace dlvr {

Voxels read_uploads(const VolumeSource& source, const BlockTree& tree, const Clump& blocks) {
  return read_voxels(source, upload_box(tree, blocks), tree.leaf(blocks.front()).tier);
}

BlockBatch pack_batch(const VolumeSource& source, const TimestepKey& timestep, const BlockTree& tree,
                      const UploadBatch& batch) {
  BlockBatch packed(timestep, tree);
  reserve_huge(packed.voxels, batch.bytes);
  for (const Clump& blocks : batch.clumps) {
    const Voxels all = read_uploads(source, tree, blocks);
    for (const BlockId block : blocks) packed.add(block, all.box, all.values);
  }
  return packed;
}

std::vector<Fingerprint> fingerprints_of(const VolumeSource& source, const BlockTree& tree, const Clump& blocks) {
  const Voxels all = read_uploads(source, tree, blocks);
  std::vector<Fingerprint> fingerprints;
  for (const BlockId block : blocks) fingerprints.push_back(fingerprint_block(tree, block, all.box, all.values));
  return fingerprints;
}

}  // namespace dlvr
