// What `dlvr verify` and `dlvr bench` share: where the true voxels come from, and how the verdict is given.
#pragma once

#include <CLI/CLI.hpp>

#include <optional>

#include "common/base/machine.h"
#include "common/protocol/dataset.h"
#include "common/protocol/json.h"
#include "tools/client/access.h"
#include "tools/verify/violation.h"
#include "tools/verify/voxel_source.h"

namespace dlvr {

class TruthOptions {
 public:
  // This object must outlive the parse.
  void add_to(CLI::App& command);

  // Nothing unless the voxels come from a file.
  std::optional<Index3> shape_of_file(uint32_t timestep) const;

  // From the files, the formula, or else the cluster.
  std::unique_ptr<VoxelSource> open(const std::optional<Access>& access, const Dataset& dataset, uint32_t timestep,
                                    double rays) const;

  // The same options for a second field: from `file`, or from the cluster if that is empty.
  TruthOptions of_second_field(const std::filesystem::path& file) const;

  bool reads_back() const { return files_.empty() && synthetic_kind_.empty(); }
  unsigned threads() const { return threads_; }

 private:
  std::unique_ptr<VolumeSource> open_file(uint32_t timestep) const;

  std::vector<std::filesystem::path> files_;
  std::string synthetic_kind_;
  uint32_t synthetic_seed_ = 1;
  double memory_mb_ = 5000;
  unsigned threads_ = usable_cores();
};

// Prints the figures and the violations, as JSON or as text, and ends the command with status 1 if there are any.
void give_verdict(Json figures, const std::string& figures_text, const Violations& found, bool as_json);

}  // namespace dlvr
