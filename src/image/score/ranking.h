// Which blocks a view shows, and how much each of them matters to it.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <stop_token>
#include <vector>

#include "common/view/view.h"
#include "common/volume/block_tree.h"
#include "image/score/summary.h"

namespace dlvr {

// A block, or a part of one. All its figures are then the part's own.
struct RankedBlock {
  BlockId id = 0;
  float score = 0;  // The picture error that finer detail would remove, per unit of effort.
  // By level: what drawing it there is expected to add to the mean squared error of the picture's foreground, in 8-bit
  // levels. It is 0 at level 0 and never falls with the level.
  std::array<float, kLevels> error{};
  float missing_error = 0;              // The same if it were left out. A rough upper estimate.
  std::array<float, kLevels> effort{};  // By level: the expected effort (common/volume/effort.h), without packing.
  float weight = 0;  // What a squared colour error of 1 for each block edge of ray would add to that error.
  float pixels = 0;  // How many pixels it is expected to tint.
  float seen = 1;    // The share of its level-0 tiles that the view is expected to need.
  uint16_t first_stripe = 0, end_stripe = 0;  // Every stripe that it can touch lies in this range.
  float pitch = 1;                            // Between neighbouring pixels' rays there, in voxels.
  float thinness = 0;                         // Of the ray caster's cells that hold opacity, the share that is clear.
  bool is_on_edge = false;                    // Of the volume or the clip box, which shows as a sharp line.
  Part part = kWholeBlock;
};

// The visible blocks, the highest score first.
using Ranking = std::vector<RankedBlock>;

// Ranks the views of one timestep. The result depends on the summaries and the view alone. Thread-safe.
class Ranker {
 public:
  // `summaries` has one for each block, and must outlive the ranker.
  Ranker(const BlockTree& tree, std::span<const Summary> summaries);
  ~Ranker();

  // Throws a Fault soon after a stop is requested.
  Ranking rank(const View& asked, const std::stop_token& stop = {}) const;
  // What it keeps for the transfer functions that it has met lately.
  size_t kept_bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
