#include "gateway/plan/ranked_view.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/protocol/brick_key.h"
#include "common/tiles/tile_index.h"
#include "common/view/stripe.h"
#include "common/volume/depth_order.h"

namespace dlvr {
namespace {

constexpr uint64_t kMarks = 256;

// A scene takes room for every place in its box, and the leaves of a deep tier may lie millions of places apart.
constexpr double kMostPlacesPerBlock = 8;

// Placement gives about so many voxels, cubed, to the same holders.
constexpr int kVoxelsAcrossLeavesTogether = 192;

// A sketch's rays may add this share to its mean squared error, and this much besides.
constexpr double kSketchLossShare = 0.15, kSketchLoss = 10;

// The blocks of one partial image.
struct Cell {
  void add(const Cell& other) {
    first = std::min(first, other.first);
    blocks += other.blocks;
    sum += other.sum;
    largest = std::max(largest, other.largest);
  }
  double pixels() const { return pixels_of_piece(sum, largest, blocks); }

  TreeBox cube;
  Rank first = ~Rank{0};
  size_t blocks = 0;
  double sum = 0, largest = 0;
  RankedView::Layers parts;  // The cells of the level before, which level 0 has none of.
};

bool are_alike(const TreeBox& a, const TreeBox& b) { return a.depth == b.depth && a.tier == b.tier; }

Style style_of(const TimestepFacts& facts, const View& view) {
  const Style kind = view.surfaces.has_value() + 2 * view.colour_by.has_value() + 4 * !view.cut.empty();
  return kind << kStyleKindShift |
         checksum(std::as_bytes(std::span(view.transfer.points)), facts.key.dataset) >> (64 - kStyleKindShift);
}

}  // namespace

RankedView::RankedView(const TimestepFacts& facts, const View& view, const std::stop_token& stop)
    : RankedView(facts.tree, view.camera, facts.ranker.rank(view, stop), style_of(facts, view),
                 std::span(view.transfer.points).size_bytes(), view.pixels()) {
  // The planner cannot tell what small blocks take to read, and holders keep them decoded for all views.
  if (may_be_large(facts.geometry, 0, 0)) bit_errors_ = estimate_bit_errors(tree_, facts.summaries, view, ranking_);
}

RankedView::RankedView(const BlockTree& tree, const Camera& camera, Ranking ranking, Style style, size_t style_bytes,
                       Size pixels)
    : tree_(tree),
      ranking_(std::move(ranking)),
      style_(style),
      style_bytes_(style_bytes),
      pixels_(pixels),
      model_(tree.geometry()) {
  for (RayGrid grid = 0; grid <= dlvr::sparsest_grid(pixels); ++grid)
    fewer_rays_.push_back(fewer_rays_of(pixels, grid));
  std::vector<TreeBox> boxes;
  boxes.reserve(ranking_.size());
  for (const RankedBlock& block : ranking_) {
    rows_.ids.push_back(block.id);
    rows_.parts.push_back(block.part);
    rows_.scores.push_back(block.score);
    const TreeBox leaf = tree.leaf(block.id);
    boxes.push_back(block.part == kWholeBlock ? leaf : leaf.octant(block.part));
  }
  entries_.reserve(boxes.size());
  for (const Rank rank : front_to_back(tree.geometry(), camera, boxes)) entries_.push_back({boxes[rank], rank});
  are_all_roots_ = tree.is_uniform() && std::ranges::all_of(boxes, [](const TreeBox& box) { return box.depth == 0; });
  if (!entries_.empty()) whole_ = piece_of(0, entries_.size());
  if (!are_all_roots_) most_layers_ = dlvr::most_layers(boxes);
  add_marks();
  tree.is_uniform() ? add_layers_of_regions() : add_layers_of_leaves();
  for (size_t n = 1; n < marks_.size(); ++n) {
    for (Level level = 0; level < kLevels; ++level) marks_[n].added[level] += marks_[n - 1].added[level];
  }
  const RayGrid sketch = sketch_grid();
  sketch_costs_.reserve(entries_.size());
  for (const Entry& entry : entries_) sketch_costs_.push_back(cost(entry.rank, kCoarsest, sketch));
}

RankedView::Cost RankedView::cost(Rank rank, Level level, RayGrid grid) const {
  const RankedBlock& block = ranking_[rank];
  const BlockEstimate cast = estimate(rank, grid);
  return {cast.effort[level],  block.pixels,       cast.error[level],
          block.missing_error, block.first_stripe, block.end_stripe};
}

RayGrid RankedView::sketch_grid() const {
  const auto& errors = marks_.back().error;
  const double most = (1 + kSketchLossShare) * errors[0][kCoarsest] + kSketchLoss;
  RayGrid grid = 0;
  while (!ranking_.empty() && grid < sparsest_grid() && errors[grid + 1][kCoarsest] <= most) ++grid;
  return grid;
}

// A block can reach almost to the rows of pixels beside its own.
std::pair<int, int> RankedView::stripes_in(RayGrid grid, int first, int end) const {
  if (grid == 0) return {first, end};
  const int rows = fewer_rays_[grid]->height;
  const auto stripe_at = [&](int pixel_row) {
    return std::clamp(((2 * pixel_row + 1) * rows - pixels_.height) / (2 * pixels_.height), 0, rows - 1) / kStripeRows;
  };
  return {stripe_at(first * kStripeRows - 1), stripe_at(end * kStripeRows) + 1};
}

// Closest together at the head of the ranking, where blocks matter most.
void RankedView::add_marks() {
  marks_.resize(1);
  Mark sums;
  for (uint64_t n = 1; n <= kMarks; ++n) {
    for (; sums.rank < ranking_.size() * n * n / (kMarks * kMarks); ++sums.rank) {
      for (RayGrid grid = 0; grid <= sparsest_grid(); ++grid) {
        const BlockEstimate block = estimate(sums.rank, grid);
        for (Level level = 0; level < kLevels; ++level) {
          sums.error[grid][level] += block.error[level];
          sums.effort[grid][level] += block.effort[level];
        }
      }
    }
    if (sums.rank > marks_.back().rank) marks_.push_back(sums);
  }
}

void RankedView::add_layers_of_regions() {
  const int block = tree_.geometry().block;
  std::vector<Cell> cells;
  for (const Entry& entry : entries_) {
    const double pixels = ranking_[entry.rank].pixels;
    cells.push_back({entry, entry.rank, 1, pixels, pixels});
  }
  for (Level level = 0; level < kLevels; ++level) {
    const int edge = level ? region_edge(block, level) : region_edge(block, 1) / 2;
    std::vector<Cell> joined;
    for (const Cell& part : cells) {
      const TreeBox cube = part.cube.group(edge);
      if (joined.empty() || joined.back().cube != cube) joined.push_back({cube});
      Cell& cell = joined.back();
      cell.add(part);
      cell.parts.pieces += 1;
      if (level > 0) cell.parts.pixels += part.pixels();
    }
    cells = std::move(joined);
    for (const Cell& cell : cells) {
      Mark& mark = *std::ranges::upper_bound(marks_, cell.first, {}, &Mark::rank);
      const double pixels = cell.pixels();
      if (level > 0) mark.added[level - 1] += {cell.parts.pieces - 1, std::max(cell.parts.pixels - pixels, 0.0)};
      if (level == kCoarsest) mark.added[level] += {1, pixels};
    }
  }
}

// A tree with splits has no regions. Leaves with near ids share their holders, and so a partial image at any level.
void RankedView::add_layers_of_leaves() {
  const int edge = std::max(kVoxelsAcrossLeavesTogether / tree_.geometry().block, 1), run = edge * edge * edge;
  std::vector<Cell> cells(tree_.leaf_count() / run + 1);
  for (Rank rank = 0; rank < ranking_.size(); ++rank)
    cells[ranking_[rank].id / run].add({{}, rank, 1, ranking_[rank].pixels, ranking_[rank].pixels});
  for (const Cell& cell : cells) {
    if (cell.blocks > 0)
      std::ranges::upper_bound(marks_, cell.first, {}, &Mark::rank)->added[kCoarsest] += {1, cell.pixels()};
  }
}

Piece RankedView::piece_of(uint32_t begin, uint32_t end) const {
  if (!tree_.is_uniform()) return {begin, end};
  IndexBox box = IndexBox::of(entries_[begin].ancestor(0).at);
  for (const Entry& entry : entries({begin, end})) {
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      box.low[axis] = std::min(box.low[axis], entry.at[axis] >> entry.depth);
      box.high[axis] = std::max(box.high[axis], (entry.at[axis] >> entry.depth) + 1);
    }
  }
  return {begin, end, box};
}

std::vector<Piece> RankedView::split(const Piece& piece) const {
  const int depth = entries_[piece.begin].joined_with(entries_[piece.end - 1]).depth + 1;
  std::vector<Piece> parts;
  parts.reserve(8);
  for (uint32_t begin = piece.begin; begin < piece.end; begin = parts.back().end) {
    const TreeBox octant = entries_[begin].ancestor(depth);
    const auto end = std::partition_point(entries_.begin() + begin, entries_.begin() + piece.end,
                                          [&](const Entry& entry) { return octant.contains(entry); });
    parts.push_back(piece_of(begin, end - entries_.begin()));
  }
  return parts;
}

// Any run of the depth order is one layer, whatever else lies within its box.
void RankedView::for_each_scene(const Piece& piece,
                                const std::function<void(const TreeRange&, std::span<const Entry>)>& visit) const {
  std::span<const Entry> left = entries(piece);
  if (are_all_roots_) return visit({piece.box}, left);
  while (!left.empty()) {
    TreeRange range = TreeRange::of(left.front());
    size_t count = 1;
    for (; count < left.size() && are_alike(left[count], left.front()); ++count) {
      const IndexBox wider = enclosing(range.places, IndexBox::of(left[count].at));
      if (1.0 * wider.size(0) * wider.size(1) * wider.size(2) > kMostPlacesPerBlock * (count + 1)) break;
      range.places = wider;
    }
    visit(range, left.first(count));
    left = left.subspan(count);
  }
}

}  // namespace dlvr
