// The volumes, views and transfer functions that the ray caster is timed on.
#pragma once

#include <CLI/App.hpp>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/view/view.h"
#include "image/render/caster.h"
#include "tools/source/source.h"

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

// At level 0, with a brick for each block.
Scene whole_scene(const Geometry& geometry, const Voxels& volume);

double time_ms(const std::function<void()>& run);
double median(std::vector<double> values);

}  // namespace dlvr
