#include "common/protocol/tree_wire.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"
#include "common/volume/test_trees.h"

namespace dlvr {
namespace {

TEST(TreeWire, EveryTreeComesBackAsItWas) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const PlainTree plain = random_tree(seed / 2);
    const BlockTree tree = BlockTree::parse(plain.geometry, plain.split), back = tree_from_wire(to_wire(tree));
    EXPECT_EQ(back.geometry(), plain.geometry);
    EXPECT_EQ(back.split(), plain.split);
    EXPECT_EQ(back.digest() == 0, plain.split.find('1') == std::string::npos);
  }
}

TEST(TreeWire, ThePackedFormIsTheStoredOne) {
  const BlockTree tree = BlockTree::parse({{32, 16, 16}, 16}, "0100000000");
  EXPECT_EQ(tree.packed(), "\x02\x04");
  EXPECT_EQ(tree.digest(), checksum(std::as_bytes(std::span(tree.packed()))));
}

TEST(TreeWire, RefusesMalformedSplitsAndAnyInAPlainGeometry) {
  wire::Geometry message = to_wire(BlockTree::parse({{32, 16, 16}, 16}, "0100000000"));
  EXPECT_THROW(from_wire(message), Fault);
  for (const std::string& splits :
       {std::string("\x02\x04\0", 3), std::string("\x02\x02"), std::string("\x02\x08"), std::string("\x04")}) {
    message.set_splits(splits);
    EXPECT_THROW(tree_from_wire(message), Fault);
  }
}

}  // namespace
}  // namespace dlvr
