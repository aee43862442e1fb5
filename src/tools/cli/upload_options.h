#pragma once

#include <CLI/CLI.hpp>

#include <functional>
#include <memory>
#include <optional>

#include "common/protocol/dataset.h"
#include "common/protocol/json.h"
#include "tools/client/access.h"
#include "tools/ingest/sender.h"

namespace dlvr {

// An option that takes X,Y,Z. `values` stays empty if it is not given.
template <typename Number>
CLI::Option* add_triple(CLI::App& command, const std::string& name, std::vector<Number>& values,
                        const std::string& help) {
  return command.add_option(name, values, help)
      ->delimiter(',')
      ->expected(3)
      ->allow_extra_args(false)
      ->type_name("X,Y,Z");
}

// What `dlvr ingest` and `dlvr synth` share: everything but where the voxels come from.
class UploadOptions {
 public:
  UploadOptions();

  // This object must outlive the parse.
  void add_to(CLI::App& command);

  unsigned threads() const { return threads_; }
  std::optional<int> block() const { return block_; }

  // Only for a source whose timesteps do not depend on their numbers.
  void allow_appending(CLI::App& command);

  // Those of the dataset that is appended to, if there is one.
  std::vector<double> earlier_times() const;

  // Timesteps that are loaded by their numbers, or beside another dataset, do not.
  bool needs_times(size_t files) const;

  // Creates the dataset, and saves `count` timesteps. `open` gives them, counted
  // from 0. `found` is what the source says of itself, which options override.
  // If it is refined, its block is the default, and each source has a tree for the block that results.
  // With --append, the dataset must agree with the options, and with those keys of `found` that are `known`.
  // A source that says how it takes its `axes` has all that was understood of it shown first, and each timestep's
  // shares of zeros and of no data.
  void upload(const Dataset& found, size_t count, const std::function<std::unique_ptr<VolumeSource>(size_t)>& open,
              const std::vector<std::string>& known = {}, const std::string& axes = "") const;

  // For a source that applies --origin and --spacing by itself. After this they no longer override what it says.
  void hand_over_place(std::optional<Vec3>& origin, std::optional<Vec3>& spacing);

  // Those labels and times that the options give.
  Json stated() const;
  uint32_t first_timestep() const { return first_timestep_.value_or(0); }
  std::optional<uint32_t> timesteps() const { return timesteps_; }

 private:
  Dataset describe(Dataset found, size_t count) const;
  Json description_for(const Dataset& dataset, const std::vector<std::string>& known) const;
  Json own_times(const Dataset& found, uint32_t timesteps) const;
  Json appendix_for(const Dataset& appended, std::vector<std::string> known) const;

  AccessOptions access_;
  std::string name_, beside_, part_ = "0/1";
  std::optional<int> block_;
  std::vector<double> origin_, spacing_, times_;
  std::optional<std::string> field_, units_, length_units_, time_units_, periodic_;
  std::optional<uint32_t> timesteps_, first_timestep_;
  unsigned threads_;
  uint64_t memory_mb_;
  double link_mbit_ = 0;
  double wait_s_ = 120;
  bool json_ = false, append_ = false;
};

}  // namespace dlvr
