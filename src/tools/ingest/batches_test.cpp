#include "tools/ingest/batches.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <set>

#include "common/protocol/copy.h"
#include "tools/ingest/packing.h"
#include "tools/source/refined_volume.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

const Geometry kGeometry{.shape = {150, 70, 161}, .block = 16};

TEST(Shares, CoverEveryBlockOnceInWholeCubes) {
  for (const int count : {1, 7, 200}) {
    std::map<BlockId, int> share_of_block, share_of_cube;
    for (int index = 0; index < count; ++index) {
      for (const BlockId block : blocks_of_share(kGeometry, 2, {index, count})) {
        EXPECT_TRUE(share_of_block.emplace(block, index).second);
        const BlockId cube = kGeometry.block_id(kGeometry.cell_around(kGeometry.block_at(block), 2).low);
        EXPECT_EQ(share_of_cube.try_emplace(cube, index).first->second, index);
      }
    }
    EXPECT_EQ(share_of_block.size(), kGeometry.block_count());
  }
}

TEST(Clumps, JoinOnlyAlongARowAndGiveTheSameFingerprints) {
  const Geometry geometry{.shape = {300, 70, 64}, .block = 64};
  const std::vector<BlockId> blocks{0, 1, 2, 3, 4, 5, 6, 8, 9};
  const std::vector<Clump> rows = clump(geometry, blocks, 4);
  EXPECT_EQ(rows, (std::vector<Clump>{{0, 1, 2, 3}, {4}, {5, 6}, {8, 9}}));
  const Nova nova(geometry.shape);
  EXPECT_EQ(fingerprints_of(nova, geometry, rows[0])[2], fingerprints_of(nova, geometry, {2})[0]);
}

TEST(Batches, CarryEveryBlockOnceToItsOwnReplicasWithTheBytesOfASingleUpload) {
  const auto replicas_of = [](BlockId block) {
    return std::array<HolderId, kCopies>{0, 1, block % 5 == 0 ? HolderId{2} : HolderId{3}};
  };
  std::vector<Destination> destinations;
  destinations.reserve(kGeometry.block_count());
  for (BlockId block = 0; block < kGeometry.block_count(); ++block) destinations.push_back({block, replicas_of(block)});

  const Nova nova(kGeometry.shape);
  std::set<BlockId> seen;
  for (const UploadBatch& batch : make_batches(kGeometry, destinations)) {
    const BlockBatch packed = pack_batch(nova, {}, kGeometry, batch);
    EXPECT_LT(batch.bytes, kBatchBytes * 3 / 2);
    for (const PackedBlock& record : packed.blocks) {
      EXPECT_TRUE(seen.insert(record.block).second);
      EXPECT_EQ(batch.replicas, replicas_of(record.block));
      EXPECT_EQ(record.fingerprint, fingerprints_of(nova, kGeometry, {record.block})[0]);
    }
  }
  EXPECT_EQ(seen.size(), kGeometry.block_count());
}

TEST(Batches, OfLeavesGiveEachItsOwnTiersMargin) {
  const Geometry geometry{.shape = {40, 16, 16}, .block = 16};
  const std::string split = "1" + ("0001" + std::string(8, '0') + "0000") + "0" + "10000";
  const BlockTree tree = BlockTree::parse(geometry, split);
  const auto read_leaf = [](BlockId id, const LeafTree& /*tree*/, std::span<float> values) {
    std::iota(values.begin(), values.end(), static_cast<float>(id));
  };
  const RefinedVolume volume(LeafTree(geometry, split), read_leaf, 1e8);

  std::set<BlockId> seen;
  for (int index = 0; index < 3; ++index) {
    std::vector<Destination> destinations;
    for (const BlockId block : blocks_of_share(tree, 2, {index, 3})) destinations.push_back({block, {0, 1, 2}});
    EXPECT_NEAR(destinations.size(), tree.leaf_count() / 3.0, 1);
    for (const UploadBatch& batch : make_batches(tree, destinations)) {
      for (const PackedBlock& record : pack_batch(volume, {}, tree, batch).blocks) {
        const TreeBox leaf = tree.leaf(record.block);
        const Voxels upload = read_voxels(volume, tree.voxels_of(leaf, 0, kUploadMargin), leaf.tier);
        EXPECT_EQ(record.fingerprint, fingerprint_block(tree, record.block, upload.box, upload.values));
        EXPECT_TRUE(seen.insert(record.block).second);
      }
    }
  }
  EXPECT_EQ(seen.size(), tree.leaf_count());
}

TEST(Batches, OfTinyBlocksStayWithinWhatAHolderTakes) {
  const Geometry thin{.shape = {2048, 2048, 1}, .block = 16};
  std::vector<Destination> destinations(thin.block_count(), {.replicas = {0, 1, 2}});
  for (BlockId block = 0; block < thin.block_count(); ++block) destinations[block].block = block;
  size_t all = 0;
  for (const UploadBatch& batch : make_batches(thin, destinations)) {
    size_t count = 0;
    for (const Clump& members : batch.clumps) count += members.size();
    EXPECT_LE(count, kBatchBlocks);
    all += count;
  }
  EXPECT_EQ(all, thin.block_count());
}

}  // namespace
}  // namespace dlvr
