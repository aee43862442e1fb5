#include "common/volume/test_trees.h"
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

BlockLevels leaf_levels(const BlockTree& tree, BlockId id) {
  std::vector<float> upload(tree.voxels_of(tree.leaf(id), 0, kUploadMargin).count());
  for (size_t n = 0; n < upload.size(); ++n) upload[n] = static_cast<float>(n % 7 + id);
  return make_levels(tree, id, upload);
}

std::vector<BlockKey> put_leaves(Store& store, const BlockTree& tree, const std::vector<BlockId>& ids) {
  wire::PutBlocks message;
  *message.mutable_of() = to_wire(kSampleTimestep);
  *message.mutable_geometry() = to_wire(tree);
  std::string voxels;
  std::vector<BlockKey> keys;
  keys.reserve(ids.size());
  for (const BlockId id : ids)
    keys.push_back({kSampleTimestep, id, add_block(message, voxels, id, leaf_levels(tree, id))});
  put_blocks(store, message, std::as_bytes(std::span(voxels)), [] {});
  return keys;
}

const BlockTree kTree = BlockTree::parse({{32, 16, 16}, 16}, "0100000000");
const TreeKey kTreeKey{kSampleTimestep, kTree.digest()};

TEST_F(StoreTest, ReadsLeavesInTheirOwnTiersAfterARestartAndWithoutTheTree) {
  for (const uint64_t seed : {4, 8, 12, 16}) {
    const PlainTree plain = random_tree(seed);
    const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
    ASSERT_FALSE(tree.is_uniform());
    const auto finest =
        static_cast<BlockId>(std::ranges::max_element(plain.leaves, {}, &PlainLeaf::tier) - plain.leaves.begin());
    std::vector<BlockKey> keys = put_leaves(*store, tree, {finest});
    std::ranges::copy(put_leaves(*store, tree, {0, tree.leaf_count() - 1}), std::back_inserter(keys));
    store->trees().drop(kSampleTimestep.dataset);
    if (seed > 4) store->update_listing(1);
    restart();
    for (const BlockKey& key : keys) {
      for (const Voxels& expected : leaf_levels(tree, key.block)) {
        const Voxels voxels = store->read(key, expected.level);
        EXPECT_EQ(voxels.box, expected.box);
        EXPECT_EQ(voxels.values, expected.values);
      }
      EXPECT_TRUE(store->read(key, 0).box.contains(plain.leaves[key.block].voxels));
      EXPECT_TRUE(store->verify(key, [] {}));
    }
    store->drop_dataset(kSampleTimestep.dataset);
  }
}

TEST_F(StoreTest, KeepsALevelOfAllLeavesTogetherAndDropsSomeWithoutHarmToTheRest) {
  const std::vector<BlockKey> keys = put_leaves(*store, kTree, {0, 1, 2, 3, 4, 5});
  std::string coarsest;
  for (const BlockKey& key : keys) ASSERT_TRUE(store->append_coded(key, kCoarsest, kCoarsest, coarsest));
  const FaultyDisk::Bytes& file =
      std::ranges::find_if(disk->names, [](auto& one) { return is_pack_name(one.first); })->second->seen;
  EXPECT_TRUE(std::ranges::equal(std::span(file).last(coarsest.size()), std::as_bytes(std::span(coarsest))));

  const auto zeros = std::ranges::count(file, std::byte{0});
  drop(*store, {keys[0], keys[2], keys[3], keys[5]});
  EXPECT_GT(std::ranges::count(file, std::byte{0}), zeros);
  restart();
  EXPECT_THAT(store->find_whole(keys, [] {}), ElementsAre(keys[1], keys[4]));
  EXPECT_EQ(store->usage().block_bytes,
            store->bytes_of(keys[1], 0, kCoarsest) + store->bytes_of(keys[4], 0, kCoarsest));
}

TEST_F(StoreTest, DoesNotVouchForALeafOfAnotherTree) {
  const BlockKey key = put_leaves(*store, kTree, {0}).front();
  EXPECT_TRUE(store->confirm(key, kTree, Clock::now()));
  EXPECT_FALSE(store->confirm(key, kTree.geometry(), Clock::now()));
  const BlockTree deeper = BlockTree::parse(kTree.geometry(), "011000000000000000");
  EXPECT_FALSE(store->confirm(key, deeper, Clock::now()));
  EXPECT_THAT([&] { put_leaves(*store, deeper, {0}); }, fails_with("other_geometry"));
}

TEST_F(StoreTest, KeepsTheTreeOfItsLeavesUntilTheDatasetGoes) {
  put_leaves(*store, kTree, {3});
  restart();
  EXPECT_THAT(store->trees().list(), ElementsAre(kTreeKey));
  EXPECT_EQ(BlockTree::unpack(kTree.geometry(), store->trees().read(kTreeKey).value().splits()), kTree);
  store->drop_dataset(kSampleTimestep.dataset);
  EXPECT_THAT(store->trees().list(), IsEmpty());
  EXPECT_EQ(disk->names.size(), 1);
}

TEST_F(StoreTest, ADamagedTreeIsNotListedAndTheNextPutMendsIt) {
  put_leaves(*store, kTree, {3});
  std::ranges::find_if(disk->names, [](auto& file) { return file.first.ends_with(".tree"); })->second->seen.back() ^=
      std::byte{1};
  EXPECT_FALSE(store->trees().read(kTreeKey));
  EXPECT_THAT(store->trees().list(), IsEmpty());
  put_leaves(*store, kTree, {3});
  EXPECT_TRUE(store->trees().read(kTreeKey));
  EXPECT_THAT(store->trees().list(), ElementsAre(kTreeKey));
}

}  // namespace
}  // namespace dlvr
