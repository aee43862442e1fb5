// The commands that give numbers instead of pictures.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "common/base/machine.h"
#include "tools/cli/command.h"
#include "tools/cli/upload_options.h"
#include "tools/client/box_calls.h"
#include "tools/client/files.h"
#include "tools/source/npy.h"

namespace dlvr {
namespace {

struct NumberOptions {
  void add_to(CLI::App& command) {
    cluster.add_to(command);
    command.add_option("--dataset", dataset, "Its name")->required();
    command.add_option("--timestep", timestep, "By default, the first that is ready");
    command.add_option("--level", level, "0 is as saved, and level L has means of 2^L voxels a side (0)")
        ->check(CLI::Range(0, int{kCoarsest}));
    command.add_flag("--json", json, "Report in JSON");
  }

  AccessOptions cluster;
  std::string dataset;
  std::optional<uint32_t> timestep;
  int level = 0;
  std::optional<int> tier;
  bool json = false;
  std::vector<double> at, min, max;
  std::array<std::optional<double>, 3> planes;
  std::filesystem::path output = "voxels.npy";
};

void print_value(const NumberOptions& options) {
  Client client(options.cluster.access());
  const RemoteTimestep from(client, options.dataset, options.timestep);
  const std::string path =
      fmt::format("{}&level={}&at={}", from.path("value"), options.level, fmt::join(options.at, ","));
  const Json answer = client.call_json("GET", path, nullptr, kReadTimeout);
  if (options.json) return fmt::print("{}\n", dump(answer));
  fmt::print("{}\n", answer.at("value").is_null() ? NAN : answer["value"].get<float>());
}

LevelBox chosen_box(const NumberOptions& options, const BlockTree& tree) {
  Box box = tree.geometry().bounds_of(tree.geometry().grid());
  for (int axis = 0; axis < 3; ++axis) {
    if (!options.min.empty()) box.min[axis] = options.min[axis];
    if (!options.max.empty()) box.max[axis] = options.max[axis];
    if (const auto plane = options.planes[axis]) box.min[axis] = box.max[axis] = *plane;
  }
  const LevelBox finest = LevelBox::meeting(tree.geometry(tree.finest_tier()), 0, box, "the box");
  int tier = 0;
  tree.for_each_leaf_in(tree.finest_tier(), finest.blocks(tree.geometry()),
                        [&](BlockId, const TreeBox& leaf) { tier = std::max<int>(tier, leaf.tier); });
  tier = options.tier.value_or(tier);
  if (!has_tier(tree.geometry(), tier))
    throw Fault(FaultKind::bad_input, "bad_request", "--tier: it would have a side of over 2^30 voxels");
  LevelBox chosen = LevelBox::meeting(tree.geometry(tier), static_cast<Level>(options.level), box, "the box");
  chosen.tier = tier;
  return chosen;
}

void save_box(const NumberOptions& options) {
  const Access access = options.cluster.access();
  Client client(access);
  const RemoteTimestep from(client, options.dataset, options.timestep);
  const LevelBox box = chosen_box(options, from.tree(client));
  if (std::cmp_greater(box.bytes() >> 20, machine_memory_mb() / 2)) {
    throw Fault(FaultKind::bad_input, "too_large",
                fmt::format("the box has {} MiB, which is over half of this machine's memory: give --min and --max, or "
                            "a coarser --level{}",
                            box.bytes() >> 20, box.tier > 0 ? fmt::format(", or a --tier below {}", box.tier) : ""));
  }
  std::vector<int32_t> shape;
  for (int axis = 2; axis >= 0; --axis) {
    if (!options.planes[axis]) shape.push_back(box.voxels.size(axis));
  }
  std::string file = npy_header("<f4", shape);
  const size_t start = file.size();
  file.resize(start + box.bytes());
  read_box(access, from, box, {reinterpret_cast<float*>(file.data() + start), box.bytes() / sizeof(float)});
  write_output(options.output, file);

  const Box bounds = box.bounds(BlockTree(from.geometry).geometry(box.tier));
  const Json report = {{"file", options.output.string()}, {"shape", shape},
                       {"timestep", from.timestep},       {"level", options.level},
                       {"min", to_json(bounds.min)},      {"max", to_json(bounds.max)},
                       {"first_voxel", box.voxels.low},   {"tier", box.tier}};
  fmt::print(is_standard_output(options.output) ? stderr : stdout, "{}\n",
             options.json ? dump(report)
                          : fmt::format("{}: an array of shape ({}), x last, from {} to {}", options.output.string(),
                                        fmt::join(shape, ", "), dump(report["min"]), dump(report["max"])));
}

const Command kValue(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<NumberOptions>();
  CLI::App& command = *program.add_subcommand("value", "Print the value of the voxel that holds a point");
  options->add_to(command);
  add_triple(command, "--at", options->at, "The point, in the dataset's own units")->required();
  command.footer(
      "It prints nan where there is no data.\nExample:\n  dlvr value --dir demo --dataset nova --at 128,128,140.5");
  command.callback([options] { print_value(*options); });
});

const Command kRead(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<NumberOptions>();
  CLI::App& command = *program.add_subcommand("read", "Save a box of voxels, a slice or a line as .npy");
  options->add_to(command);
  add_triple(command, "--min", options->min, "The box's low corner, in the dataset's own units (the volume's)");
  add_triple(command, "--max", options->max, "Its high corner");
  for (int axis = 0; axis < 3; ++axis) {
    command.add_option(fmt::format("--at-{}", "xyz"[axis]), options->planes[axis],
                       "Only the voxels that hold this coordinate; the array lacks that axis");
  }
  command.add_option("--tier", options->tier, "Of a refined dataset (the finest that the box meets)")
      ->check(CLI::Range(0, kMaxTier));
  command.add_option("-o,--output", options->output, "Where to save it (voxels.npy); - for the standard output");
  command.footer(R"(Examples:
  dlvr read --dir demo --dataset nova --level 2 -o coarse.npy
  dlvr read --dir demo --dataset nova --min 100,100,100 --max 164,164,164 -o core.npy
  dlvr read --dir demo --dataset nova --at-z 128 -o slice.npy
`python3 -m dlvr slice` draws a slice with its coordinates and a colour bar.)");
  command.callback([options] { save_box(*options); });
});

}  // namespace
}  // namespace dlvr
