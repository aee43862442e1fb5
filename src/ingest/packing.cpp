#include "ingest/packing.h"

#include "protocol/convert.h"
#include "score/summary.h"
#include "store/copy.h"

namespace dlvr {
namespace {

// Calls use(block, levels) for each block.
template <typename Use>
void read_clump(const VolumeSource& source, const Geometry& geometry, const Clump& blocks, Use use) {
  if (blocks.size() == 1) return use(blocks[0], read_levels(source, geometry, blocks[0]));
  const Voxels all = read_voxels(source, upload_box(geometry, blocks));
  std::vector<float> upload;
  for (const BlockId& block : blocks) {
    const IndexBox box = upload_box(geometry, {&block, 1});
    upload.resize(box.count());
    copy_overlap(all.box, all.values, box, upload);
    use(block, make_levels(geometry, block, upload));
  }
}

}  // namespace

PackedBatch pack_batch(const VolumeSource& source, const Geometry& geometry, const UploadBatch& batch) {
  PackedBatch packed;
  *packed.put.mutable_geometry() = to_wire(geometry);
  packed.voxels.reserve(batch.bytes);
  for (const Clump& blocks : batch.clumps) {
    read_clump(source, geometry, blocks, [&](BlockId block, const BlockLevels& levels) {
      const Summary summary = summarize(geometry, block, levels);
      wire::StoredBlock& record = packed.records.emplace_back();
      record.set_block(block);
      record.set_fingerprint(add_block(packed.put, packed.voxels, block, levels));
      record.set_summary(&summary, sizeof summary);
      record.mutable_homes()->Assign(batch.homes.begin(), batch.homes.end());
    });
  }
  return packed;
}

std::vector<Fingerprint> fingerprints_of(const VolumeSource& source, const Geometry& geometry, const Clump& blocks) {
  std::vector<Fingerprint> fingerprints;
  read_clump(source, geometry, blocks, [&](BlockId block, const BlockLevels& levels) {
    wire::PutBlocks put;
    std::string voxels;
    fingerprints.push_back(add_block(put, voxels, block, levels));
  });
  return fingerprints;
}

}  // namespace dlvr
