// The volumes, views and transfer functions that the ray caster is timed on.
#pragma once

#include <CLI/App.hpp>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "picture/view.h"
#include "source/source.h"

namespace dlvr {

struct Workbench {
  explicit Workbench(int default_side) : side(default_side) {}

  // Adds the options that set the members below.
  void add_options(CLI::App& app);

  // Also limits the ray caster to the chosen instruction set.
  std::unique_ptr<VolumeSource> open() const;

  View view(const std::string& view_name, const std::string& transfer_name, int volume_side) const;

  std::string volume = "nova";
  int side;
  int image = 1024;
  bool avx2 = false;
  std::vector<std::string> views{"overview", "zoom", "inside", "clip"};
  std::vector<std::string> transfers{"fog", "layers", "shells", "opaque"};
};

// Calls work(0) to work(count - 1), each once, on that many threads.
void in_parallel(int count, int threads, const std::function<void(int)>& work);

}  // namespace dlvr
