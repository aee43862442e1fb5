#include "common/volume/block_tree.h"

#include <fmt/core.h>

#include <cmath>
#include <ranges>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr int64_t kMaxSideOfTier = 1 << 30;

[[noreturn]] void refuse(const std::string& why) { throw Fault(FaultKind::bad_input, "bad_tree", "split " + why); }

// How many blocks along an axis, from the first on, have bounds for which `holds` is true. It searches the bounds
// themselves, since a division could round to the other side of a face.
template <class Holds>
int32_t count_blocks(const Geometry& geometry, int axis, Holds holds) {
  const auto places = std::views::iota(0, geometry.grid().high[axis]);
  const auto holds_at = [&](int32_t place) {
    Index3 at{};
    at[axis] = place;
    const Box bounds = geometry.bounds_of(IndexBox::of(at));
    return holds(bounds.min[axis], bounds.max[axis]);
  };
  return static_cast<int32_t>(std::ranges::partition_point(places, holds_at) - places.begin());
}

}  // namespace

int deepest_tier(const Geometry& geometry) {
  const auto can_refine = [&](int tier) {
    for (int axis = 0; axis < 3; ++axis) {
      if (geometry.shape[axis] == 1) continue;
      if (int64_t{geometry.shape[axis]} << tier > kMaxSideOfTier) return false;
      if (!std::isnormal(std::ldexp(geometry.spacing[axis], -tier))) return false;
    }
    return true;
  };
  int tier = 0;
  while (tier < kMaxTier && can_refine(tier + 1)) ++tier;
  return tier;
}

class BlockTree::Parser {
 public:
  Parser(const BlockTree& unsplit, std::string_view digits) : digits_(digits) {
    const int deepest = deepest_tier(unsplit.geometry());
    for (int tier = 0; tier <= deepest; ++tier) grids_.push_back(unsplit.geometry(tier).grid());
  }

  Splits read_all() && {
    const IndexBox& roots = grids_.front();
    for (int64_t n = 0; n < roots.count(); ++n) splits_.roots.push_back(read(TreeBox::block(roots.at(n))));
    if (next_ < digits_.size())
      refuse(fmt::format("is too long: the tree is complete after {} of its {} digits", next_, digits_.size()));
    splits_.packed.assign(digits_.size() / 8 + 1, 0);
    for (size_t n = 0; n <= digits_.size(); ++n) {
      if (n == digits_.size() || digits_[n] == '1') splits_.packed[n / 8] |= static_cast<char>(1 << n % 8);
    }
    splits_.digest = digest_of(splits_.packed);
    splits_.branches.shrink_to_fit();
    splits_.leaves.shrink_to_fit();
    return std::move(splits_);
  }

 private:
  Node read(const TreeBox& block) {
    if (next_ == digits_.size()) {
      refuse(fmt::format("is cut short: its {} digits end before the block at ({}, {}, {}) of tier {}", next_,
                         block.at[0], block.at[1], block.at[2], block.tier));
    }
    const char digit = digits_[next_++];
    if (digit != '0' && digit != '1') refuse(fmt::format("may hold only 0 and 1, and character {} is neither", next_));
    return digit == '0' ? add_leaf(block) : add_branch(block);
  }

  Node add_leaf(const TreeBox& block) {
    if (std::ssize(splits_.leaves) == kMaxBlocksPerTimestep)
      refuse(fmt::format("has over {} leaves: use a larger block, or fewer tiers", kMaxBlocksPerTimestep));
    splits_.finest_tier = std::max<int>(splits_.finest_tier, block.tier);
    splits_.leaves.push_back(block);
    return splits_.leaves.size() - 1;
  }

  Node add_branch(const TreeBox& block) {
    if (block.tier + 1 == std::ssize(grids_)) {
      refuse(
          fmt::format("is too deep: digit {} splits a block of tier {}, the finest that this dataset can have. No "
                      "side of a tier may pass {} voxels",
                      next_, block.tier, kMaxSideOfTier));
    }
    std::array<Node, 8> children{};
    for (int n = 0; n < 8; ++n) {
      const TreeBox child = block.child(n);
      children[n] = grids_[child.tier].contains(IndexBox::of(child.at)) ? read(child) : kOutside;
    }
    splits_.branches.push_back(children);
    return kBranch + splits_.branches.size() - 1;
  }

  std::string_view digits_;
  size_t next_ = 0;
  std::vector<IndexBox> grids_;  // Of each tier that the dataset can have.
  Splits splits_;
};

BlockTree BlockTree::parse(const Geometry& geometry, std::string_view split) {
  BlockTree tree(geometry);
  Splits splits = Parser(tree, split).read_all();
  if (!splits.branches.empty()) tree.splits_ = std::make_shared<const Splits>(std::move(splits));
  return tree;
}

BlockTree BlockTree::unpack(const Geometry& geometry, std::string_view packed) {
  if (packed.empty()) return geometry;
  if (packed.size() > kMaxBlocksPerTimestep * (kMaxTier + 1) / 8 + 1 || packed.back() == 0)
    refuse("is not packed properly");
  std::string split(8 * packed.size() - 1 - std::countl_zero(static_cast<uint8_t>(packed.back())), '0');
  for (size_t n = 0; n < split.size(); ++n) split[n] = (packed[n / 8] >> n % 8 & 1) != 0 ? '1' : '0';
  BlockTree tree = parse(geometry, split);
  if (tree.is_uniform()) refuse("is packed, though it has no splits");
  return tree;
}

uint64_t BlockTree::digest_of(std::string_view packed) {
  return packed.empty() ? 0 : std::max<uint64_t>(checksum(std::as_bytes(std::span(packed))), 1);
}

bool BlockTree::can_have(const TreeBox& block) const {
  if (block.depth != block.tier || block.tier < 0 || block.tier > deepest_tier(geometry_)) return false;
  const Index3 end = geometry(block.tier).grid().high;
  return std::ranges::min(block.at) >= 0 && std::ranges::equal(block.at, end, std::less());
}

std::string BlockTree::split() const {
  std::string split;
  for (BlockId root = 0; root < roots_.count(); ++root) print(splits_ ? splits_->roots[root] : root, split);
  return split;
}

void BlockTree::print(Node node, std::string& split) const {
  if (node == kOutside) return;
  split += node < kBranch ? '0' : '1';
  if (node < kBranch) return;
  for (const Node child : splits_->branches[node - kBranch]) print(child, split);
}

bool BlockTree::operator==(const BlockTree& other) const {
  return geometry_ == other.geometry_ &&
         (splits_ == other.splits_ || (splits_ && other.splits_ && splits_->packed == other.splits_->packed));
}

Geometry BlockTree::geometry(int tier) const {
  if (tier == 0) return geometry_;
  Geometry refined = geometry_;
  for (int axis = 0; axis < 3; ++axis) {
    if (refined.shape[axis] == 1) continue;
    DLVR_CHECK(tier <= kMaxTier && int64_t{refined.shape[axis]} << tier <= kMaxSideOfTier);
    refined.shape[axis] <<= tier;
    refined.spacing[axis] /= 1 << tier;
  }
  return refined;
}

BlockTree BlockTree::moved_to(const Vec3& origin) const {
  BlockTree moved = *this;
  moved.geometry_.origin = origin;
  return moved;
}

BlockId BlockTree::find_leaf(const TreeBox& box) const {
  Node node = splits_->roots[roots_.offset(box.places_at(0).low)];
  for (int tier = 1; node >= kBranch; ++tier) {
    DLVR_CHECK(node != kOutside);
    node = splits_->branches[node - kBranch][TreeBox::block(box.places_at(tier).low).octant_number()];
  }
  return node;
}

std::optional<BlockId> BlockTree::leaf_at(const Vec3& point) const {
  const Geometry finest = geometry(finest_tier());
  Index3 at{};
  for (int axis = 0; axis < 3; ++axis) {
    at[axis] = count_blocks(finest, axis, [&](double /*min*/, double max) { return max <= point[axis]; });
    if (!(point[axis] >= finest.origin[axis]) || at[axis] == finest.grid().high[axis]) return {};
  }
  return id_of(TreeBox::block(at, finest_tier()));
}

IndexBox BlockTree::blocks_of(const TreeBox& box) const {
  return overlap(box.places_at(box.tier), box.tier == 0 ? roots_ : geometry(box.tier).grid());
}

// A part is a block of the same voxels, cut at half the edge.
Geometry BlockTree::geometry_of(const TreeBox& box) const {
  Geometry cut = geometry(box.tier);
  if (box.is_part()) cut.block /= 2;
  return cut;
}

IndexBox BlockTree::voxels_of(const TreeBox& box, Level level, int margin) const {
  return geometry_of(box).voxels_of(box.depth < box.tier ? blocks_of(box) : IndexBox::of(box.at), level, margin);
}

Box BlockTree::bounds_of(const TreeBox& box) const {
  return geometry_of(box).bounds_of(box.depth < box.tier ? blocks_of(box) : IndexBox::of(box.at));
}

std::vector<TreeBox> BlockTree::octants(const TreeBox& box) const {
  std::vector<TreeBox> inside;
  for (int n = 0; n < 8 && !box.is_part(); ++n) {
    if (!is_empty(voxels_of(box.octant(n)))) inside.push_back(box.octant(n));
  }
  return inside;
}

IndexBox BlockTree::roots_meeting(int tier, const IndexBox& blocks) const {
  IndexBox met = overlap(blocks, tier == 0 ? roots_ : geometry(tier).grid());
  if (is_empty(met)) return {};
  for (int axis = 0; axis < 3; ++axis) {
    met.low[axis] >>= tier;
    met.high[axis] = ((met.high[axis] - 1) >> tier) + 1;
  }
  return met;
}

std::vector<BlockId> BlockTree::leaves_in(int tier, const IndexBox& blocks) const {
  std::vector<BlockId> ids;
  for_each_leaf_in(tier, blocks, [&](BlockId id, const TreeBox& /*leaf*/) { ids.push_back(id); });
  return ids;
}

std::vector<BlockId> BlockTree::leaves_in(const TreeBox& box) const {
  const int tier = std::clamp<int>(box.depth, 0, finest_tier());
  return leaves_in(tier, box.places_at(tier));
}

std::vector<BlockId> BlockTree::leaves_in(const Box& box) const {
  const Geometry finest = geometry(finest_tier());
  IndexBox blocks;
  for (int axis = 0; axis < 3; ++axis) {
    if (!(box.min[axis] < box.max[axis])) return {};
    blocks.low[axis] = count_blocks(finest, axis, [&](double /*min*/, double max) { return max <= box.min[axis]; });
    blocks.high[axis] = count_blocks(finest, axis, [&](double min, double /*max*/) { return min < box.max[axis]; });
  }
  return leaves_in(finest_tier(), blocks);
}

std::vector<BlockId> BlockTree::neighbours(BlockId id) const {
  IndexBox around = leaf(id).places_at(finest_tier());
  for (int axis = 0; axis < 3; ++axis) --around.low[axis], ++around.high[axis];
  std::vector<BlockId> ids = leaves_in(finest_tier(), around);
  std::erase(ids, id);
  return ids;
}

}  // namespace dlvr
