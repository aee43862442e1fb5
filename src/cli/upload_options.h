#pragma once

#include <CLI/CLI.hpp>

#include <functional>
#include <memory>
#include <optional>

#include "client/access.h"
#include "ingest/sender.h"
#include "protocol/dataset.h"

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

  // Creates the dataset, and saves `count` timesteps. `open` gives them, counted
  // from 0. `found` is what the source says of itself, which options override.
  void upload(Dataset found, size_t count, const std::function<std::unique_ptr<VolumeSource>(size_t)>& open) const;

  uint32_t first_timestep() const { return first_timestep_; }
  std::optional<uint32_t> timesteps() const { return timesteps_; }

 private:
  Dataset describe(Dataset found, size_t count) const;

  AccessOptions access_;
  std::string name_, part_ = "0/1";
  std::optional<int> block_;
  std::vector<double> origin_, spacing_, times_;
  std::optional<std::string> field_, units_;
  std::optional<uint32_t> timesteps_;
  uint32_t first_timestep_ = 0;
  unsigned threads_;
  uint64_t memory_mb_;
  double wait_s_ = 60;
  bool json_ = false;
};

}  // namespace dlvr
