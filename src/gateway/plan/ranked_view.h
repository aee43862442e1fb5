// A view's visible blocks in two orders: by score, to choose levels, and by depth, to group and blend them.
#pragma once

#include <cmath>
#include <functional>
#include <span>
#include <vector>

#include "gateway/plan/rates.h"
#include "image/score/bit_errors.h"
#include "image/score/fewer_rays.h"
#include "image/score/timestep.h"

namespace dlvr {

// A block's place in the ranking.
using Rank = uint32_t;

// A run of the visible blocks. Every ray meets any two disjoint pieces in the order of `begin`. Unless the tree has
// splits, it is all those of one cube of the octree.
struct Piece {
  uint32_t begin = 0, end = 0;  // In depth order.
  IndexBox box;                 // Tight around its visible blocks. Empty if the tree has splits.

  uint32_t size() const { return end - begin; }
};

// About how many pixels a partial image has, from the sum of its blocks', which lie behind one another.
inline double pixels_of_piece(double sum, double largest, size_t blocks) {
  return std::max(largest, sum / std::cbrt(blocks));
}

class RankedView {
 public:
  struct Entry : TreeBox {
    Rank rank = 0;
  };

  // Of one block, at one level and grid.
  struct Cost {
    float effort = 0, pixels = 0, error = 0, missing_error = 0;
    int first_stripe = 0, end_stripe = 0;  // In grid 0, as its pixels are.
  };

  struct Layers {
    double pieces = 0, pixels = 0;

    void operator+=(const Layers& more) { pieces += more.pieces, pixels += more.pixels; }
  };

  // Sums over the ranking's first `rank` blocks, if all were drawn with each grid at each level.
  struct Mark {
    // If fewer rays lose `ray_weight` times what the score expects.
    double error_with(RayGrid grid, Level level, double ray_weight) const {
      return std::lerp(error[0][level], error[grid][level], ray_weight);
    }

    Rank rank = 0;
    std::array<std::array<double, kLevels>, kRayGrids> error{}, effort{};
    // The partial images that they add by reaching each level. A finer level lies in smaller regions, so a region's
    // first such block splits it, and the others cost no more. Their pixels are those of grid 0.
    std::array<Layers, kLevels> added{};
  };

  // The ranking as a manifest has it.
  struct Rows {
    std::vector<BlockId> ids;
    std::vector<Part> parts;
    std::vector<float> scores;
  };

  RankedView(const BlockTree& tree, const Camera& camera, Ranking ranking, Style style = 0, size_t style_bytes = 0,
             Size pixels = {});
  // Ranks the view, as Ranker::rank does.
  RankedView(const TimestepFacts& facts, const View& view, const std::stop_token& stop = {});

  Style style() const { return style_; }
  // Of its transfer function, which each holder is sent once.
  size_t style_bytes() const { return style_bytes_; }
  const Ranking& ranking() const { return ranking_; }
  const Rows& rows() const { return rows_; }
  std::span<const Entry> entries(const Piece& piece) const {
    return std::span(entries_).subspan(piece.begin, piece.size());
  }

  const BitErrors& bit_errors() const { return bit_errors_; }
  RayGrid sparsest_grid() const { return fewer_rays_.size() - 1; }
  // The sparsest one in which the whole view at level 3 looks hardly worse than with every ray.
  RayGrid sketch_grid() const;
  const std::optional<Size>& fewer_rays(RayGrid grid) const { return fewer_rays_[grid]; }
  BlockEstimate estimate(Rank rank, RayGrid grid) const { return model_.estimate(ranking_[rank], grid); }
  Cost cost(Rank rank, Level level, RayGrid grid) const;
  // At level 3 in the sketch's grid, for each entry of the whole.
  const std::vector<Cost>& sketch_costs() const { return sketch_costs_; }
  // The stripes of a grid that can show what lies in these stripes of grid 0. Both are from the first up to the end.
  std::pair<int, int> stripes_in(RayGrid grid, int first, int end) const;

  // Where a plan may cut the ranking, from 0 to its length.
  const std::vector<Mark>& marks() const { return marks_; }

  // All the blocks. It may be empty.
  const Piece& whole() const { return whole_; }

  // Two to eight smaller pieces, the nearest first. `piece` has more than one block.
  std::vector<Piece> split(const Piece& piece) const;

  // Calls visit(range, entries) for the runs of a piece that a ray caster can draw in one go, the nearest first. Each
  // has one depth and one tier.
  void for_each_scene(const Piece& piece,
                      const std::function<void(const TreeRange&, std::span<const Entry>)>& visit) const;
  // As Task::layers.
  uint32_t most_layers() const { return most_layers_; }

 private:
  Piece piece_of(uint32_t begin, uint32_t end) const;
  void add_marks();
  void add_layers_of_regions();
  void add_layers_of_leaves();

  BlockTree tree_;
  Ranking ranking_;
  Rows rows_;
  Style style_;
  size_t style_bytes_;
  Size pixels_;
  FewerRaysModel model_;
  std::vector<std::optional<Size>> fewer_rays_;
  std::vector<Entry> entries_;
  bool are_all_roots_ = true;  // Whether each entry is a whole block of a uniform dataset.
  uint32_t most_layers_ = 0;
  BitErrors bit_errors_ = only_every_bit();
  std::vector<Cost> sketch_costs_;
  std::vector<Mark> marks_;
  Piece whole_;
};

}  // namespace dlvr
