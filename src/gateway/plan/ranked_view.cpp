#include "gateway/plan/ranked_view.h"

#include <algorithm>
#include <bit>

#include "common/base/hash.h"
#include "common/view/stripe.h"

namespace dlvr {
namespace {

constexpr uint64_t kMarks = 256;

// A sketch's rays may add this share to its mean squared error, and this much besides.
constexpr double kSketchLossShare = 0.15, kSketchLoss = 10;

// One axis's share of each block's path down the octree, with a 0 wherever it takes the half that rays meet first.
std::vector<uint64_t> depth_keys(const Geometry& geometry, const Camera& camera, int axis) {
  const double eye = camera.lens == Lens::perspective
                         ? (camera.position[axis] - geometry.origin[axis]) / (geometry.spacing[axis] * geometry.block)
                         : (camera.target[axis] < camera.position[axis] ? INFINITY : -INFINITY);
  std::vector<uint64_t> keys(geometry.grid().size(axis));
  for (uint32_t at = 0; at < keys.size(); ++at) {
    for (uint32_t bit = 0; size_t{1} << bit < keys.size(); ++bit) {
      const uint32_t plane = (at >> bit | 1) << bit;
      const bool is_far = (at >= plane) != (eye >= plane);
      keys[at] |= uint64_t{is_far} << (3 * bit + axis);
    }
  }
  return keys;
}

Style style_of(const TimestepFacts& facts, const View& view) {
  const Style kind = view.surfaces.has_value() + 2 * view.colour_by.has_value() + 4 * !view.cut.empty();
  return kind << kStyleKindShift |
         checksum(std::as_bytes(std::span(view.transfer.points)), facts.key.dataset) >> (64 - kStyleKindShift);
}

}  // namespace

RankedView::RankedView(const TimestepFacts& facts, const View& view, const std::stop_token& stop)
    : RankedView(facts.geometry, view.camera, facts.ranker.rank(view, stop), style_of(facts, view),
                 std::span(view.transfer.points).size_bytes(), view.pixels()) {}

RankedView::RankedView(const Geometry& geometry, const Camera& camera, Ranking ranking, Style style, size_t style_bytes,
                       Size pixels)
    : ranking_(std::move(ranking)), style_(style), style_bytes_(style_bytes), pixels_(pixels), model_(geometry) {
  for (RayGrid grid = 0; grid <= dlvr::sparsest_grid(pixels); ++grid)
    fewer_rays_.push_back(fewer_rays_of(pixels, grid));
  const std::array keys{depth_keys(geometry, camera, 0), depth_keys(geometry, camera, 1),
                        depth_keys(geometry, camera, 2)};
  const IndexBox grid = geometry.grid();
  entries_.reserve(ranking_.size());
  for (Rank rank = 0; rank < ranking_.size(); ++rank) {
    const Index3 at = grid.at(ranking_[rank].id);
    entries_.push_back({keys[0][at[0]] | keys[1][at[1]] | keys[2][at[2]], rank, at});
  }
  std::ranges::sort(entries_, {}, &Entry::depth_key);
  if (!entries_.empty()) whole_ = piece_of(0, entries_.size(), std::bit_ceil<uint32_t>(std::ranges::max(grid.high)));
  add_marks();
  add_layers(geometry.block);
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

void RankedView::add_layers(int block) {
  struct Cell {
    uint64_t key = 0;
    Rank first = ~Rank{0};
    size_t blocks = 0;
    double sum = 0, largest = 0;
    Layers parts;
  };
  std::vector<Cell> cells;
  for (const Entry& entry : entries_) {
    const double pixels = ranking_[entry.rank].pixels;
    cells.push_back({entry.depth_key, entry.rank, 1, pixels, pixels});
  }
  for (Level level = 0; level < kLevels; ++level) {
    const unsigned edge = level ? region_edge(block, level) : region_edge(block, 1) / 2;
    const int shift = 3 * std::countr_zero(edge);
    std::vector<Cell> joined;
    for (const Cell& part : cells) {
      if (joined.empty() || joined.back().key >> shift != part.key >> shift) joined.push_back({part.key});
      Cell& cell = joined.back();
      cell.first = std::min(cell.first, part.first);
      cell.blocks += part.blocks;
      cell.sum += part.sum;
      cell.largest = std::max(cell.largest, part.largest);
      cell.parts.pieces += 1;
      cell.parts.pixels += pixels_of_piece(part.sum, part.largest, part.blocks);
    }
    cells = std::move(joined);
    for (const Cell& cell : cells) {
      Mark& mark = *std::ranges::upper_bound(marks_, cell.first, {}, &Mark::rank);
      const double pixels = pixels_of_piece(cell.sum, cell.largest, cell.blocks);
      if (level > 0) mark.added[level - 1] += {cell.parts.pieces - 1, std::max(cell.parts.pixels - pixels, 0.0)};
      if (level == kCoarsest) mark.added[level] += {1, pixels};
    }
  }
  for (size_t n = 1; n < marks_.size(); ++n) {
    for (Level level = 0; level < kLevels; ++level) marks_[n].added[level] += marks_[n - 1].added[level];
  }
}

Piece RankedView::piece_of(uint32_t begin, uint32_t end, int edge) const {
  Piece piece{begin, end, edge, IndexBox::of(entries_[begin].at)};
  for (const Entry& entry : entries(piece)) {
    for (int axis = 0; axis < 3; ++axis) {
      piece.box.low[axis] = std::min(piece.box.low[axis], entry.at[axis]);
      piece.box.high[axis] = std::max(piece.box.high[axis], entry.at[axis] + 1);
    }
  }
  return piece;
}

std::vector<Piece> RankedView::split(const Piece& piece) const {
  const int bit = (std::bit_width(entries_[piece.begin].depth_key ^ entries_[piece.end - 1].depth_key) - 1) / 3;
  std::vector<Piece> parts;
  parts.reserve(8);
  for (uint32_t begin = piece.begin, end = begin; begin < piece.end; begin = end) {
    while (end < piece.end && (entries_[end].depth_key ^ entries_[begin].depth_key) >> (3 * bit) == 0) ++end;
    parts.push_back(piece_of(begin, end, 1 << bit));
  }
  return parts;
}

}  // namespace dlvr
