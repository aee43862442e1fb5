#include "image/score/listing.h"

#include <utility>

namespace dlvr {
namespace {

// A block is listed in parts if it has this share of all blocks' pixels. Where there are more blocks than that, they
// already spread over the holders, and parts would only add tasks and seeks. It also bounds how many have parts.
constexpr double kLeastShareForParts = 1.0 / 256;
// With fewer, drawing it costs little beside reading it.
constexpr double kLeastPixelsForParts = 128 * 128;

}  // namespace

BlockListing::BlockListing(const BlockTree& tree, std::span<const Summary> summaries, const Looks& looks,
                           const View& view)
    : tree_(tree), summaries_(summaries), looks_(looks) {
  for (int tier = 0; tier <= tree.finest_tier(); ++tier)
    tiers_.push_back({{tree.geometry(tier), view}, {tree.geometry(tier), view}});
  blocks.reserve(looks.shown.size());
  const BlockTree roots(tree.geometry());
  roots.for_each_leaf_in(0, projection(0).blocks(),
                         [&](BlockId id, const TreeBox& root) { add(root, looks.roots[id], looks.roots[id]); });
  if (tree.geometry().block >= kLeastBlockRankedInParts) list_large_blocks_in_parts();
}

// A whole branch is passed over if it lies outside the picture, or between its rays.
void BlockListing::add(const TreeBox& box, Looks::Node node, int32_t sums) {
  if (node == Looks::kClear) return;
  const auto& [projection, kind] = tiers_[box.tier];
  const std::optional<Footprint> footprint = projection.footprint(box);
  if (!footprint) return;
  if (Looks::is_branch(node)) {
    const auto& children = looks_.branch(node).children;
    for (int number = 0; number < 8; ++number) add(box.child(number), children[number], children[number]);
    return;
  }
  if (!kind.shows_all()) {
    const Summary& summary = summaries_[looks_.ids[node]];
    if (!kind.shows(tree_.bounds_of(box), summary.min, summary.max)) return;
  }
  blocks.push_back({box, node, sums, *footprint});
}

void BlockListing::list_large_blocks_in_parts() {
  double pixels = 0;
  for (const Listed& block : blocks) pixels += block.footprint.rect.area();
  const double least = std::max(kLeastShareForParts * pixels, kLeastPixelsForParts);
  const auto is_large = [=](const Listed& block) { return block.footprint.rect.area() >= least; };
  if (std::ranges::none_of(blocks, is_large)) return;
  for (const Listed& block : std::exchange(blocks, {})) {
    if (!is_large(block)) {
      blocks.push_back(block);
      continue;
    }
    const auto first_sums = static_cast<int32_t>(looks_.shown.size() + 8 * parted.size());
    parted[block.look] = {block.box, first_sums};
    for (int number = 0; number < 8; ++number) add(block.box.octant(number), block.look, first_sums + number);
  }
}

}  // namespace dlvr
