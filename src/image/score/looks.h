// How a block looks under a transfer function, from any side.
#pragma once

#include <span>
#include <stop_token>

#include "common/volume/block_tree.h"
#include "image/rounding/sensitivity.h"
#include "image/score/errors.h"
#include "image/score/workload.h"

namespace dlvr {

// Where in a block its opacity lies. Lanes run by the kind of patch.
struct Patchiness {
  Float4 depth_of_square{};  // As in Cloud.
  Float4 error_weight{};     // Its mean over the block is 1.
  PatchMap map;
};

// What the survey reads at every step. Kept apart from the rest, so that a timestep's fit the processor's cache.
struct Cloud {
  Float4 colour{};
  Float4 heading{};  // See LevelErrors.
  // For each block edge of ray: the optical depth that gives the mean of the transmittance, and of its square.
  float depth = 0, depth_of_square = 0;
  float covered = 0;  // The share of rays that it tints.
  static constexpr int32_t kEven = -1;
  int32_t patchiness = kEven;  // Into Looks::patchy.
};

struct Look {
  Fullness fullness;
  LevelErrors errors;
  Sensitivity sensitivity;
};

// The looks of the blocks that can add anything at level 0.
struct Looks {
  Looks(const BlockTree& tree, std::span<const Summary> summaries, const View& view, const std::stop_token& stop);

  bool are_of(const View& view) const { return transfer_ == view.transfer && surfaces_ == view.surfaces; }

  // A place in `shown`, kClear, or a branch.
  using Node = int32_t;
  static constexpr Node kClear = -1;
  // A split block that holds a leaf that shows.
  struct Branch {
    TreeBox block;
    std::array<Node, 8> children;
  };
  static bool is_branch(Node node) { return node < kClear; }
  const Branch& branch(Node node) const { return branches[kClear - 1 - node]; }

  static constexpr size_t kMostBytesPerBlock =
      sizeof(Node) + sizeof(BlockId) + sizeof(Cloud) + sizeof(Look) + sizeof(Patchiness);
  size_t bytes() const;

  SensitivityTable sensitivities;

  // The timestep's tree, without what is clear.
  std::vector<Node> roots;
  std::vector<Branch> branches;
  // These three run alike, in order of id. Lengths are in the edges of each block's own tier.
  std::vector<BlockId> ids;
  std::vector<Cloud> clouds;
  std::vector<Look> shown;
  std::vector<Patchiness> patchy;

 private:
  void add(const Summary& summary, const Palette& palette, const ErrorModel& model);
  void graft(const IndexBox& grid, const TreeBox& leaf, Node node);
  void meet_neighbours(const IndexBox& grid, const TreeBox& leaf, Look& look);

  Transfer transfer_;
  std::optional<Surfaces> surfaces_;
};

}  // namespace dlvr
