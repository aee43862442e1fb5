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

  static constexpr size_t kMostBytesPerBlock = sizeof(int32_t) + sizeof(Cloud) + sizeof(Look) + sizeof(Patchiness);
  size_t bytes() const;

  SensitivityTable sensitivities;

  static constexpr int32_t kClear = -1;
  std::vector<int32_t> index_of_block;  // Into `clouds` and `shown`, or kClear.
  std::vector<Cloud> clouds;
  std::vector<Look> shown;
  std::vector<Patchiness> patchy;

 private:
  void add(const Summary& summary, const Palette& palette, const ErrorModel& model);
  void meet_neighbours(const BlockTree& tree);

  Transfer transfer_;
  std::optional<Surfaces> surfaces_;
};

}  // namespace dlvr
