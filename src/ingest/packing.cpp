#include "ingest/packing.h"

#include "base/huge_pages.h"
#include "protocol/convert.h"
#include "score/summary.h"
#include "store/copy.h"
#include "volume/cut_levels.h"

namespace dlvr {
namespace {

// Calls use(block, levels) for each block.
template <typename Use>
void read_clump(const VolumeSource& source, const Geometry& geometry, const Clump& blocks, Use use) {
  const Voxels all = read_voxels(source, upload_box(geometry, blocks));
  for (const BlockId block : blocks) use(block, cut_levels(geometry, block, all.box, all.values));
}

}  // namespace

PackedBatch pack_batch(const VolumeSource& source, const Geometry& geometry, const UploadBatch& batch) {
  PackedBatch packed;
  *packed.put.mutable_geometry() = to_wire(geometry);
  reserve_huge(packed.voxels, batch.bytes);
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
