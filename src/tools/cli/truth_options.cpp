#include "tools/cli/truth_options.h"

#include <fmt/core.h>

#include "common/base/fault.h"
#include "tools/formats/series.h"
#include "tools/source/star.h"
#include "tools/source/synthetic.h"
#include "tools/verify/cluster_source.h"

namespace dlvr {
namespace {

constexpr int kShownOfEachKind = 5;

[[noreturn]] void refuse(const std::string& message) { throw Fault(FaultKind::bad_input, "no_voxels", message); }

}  // namespace

void TruthOptions::add_to(CLI::App& command) {
  auto& group = *command.add_option_group("True voxels",
                                          "Unless one of the first two is given, they are read back from the cluster");
  auto* files = group.add_option("--volume", files_, "The file that was ingested; repeat it for each timestep")
                    ->allow_extra_args(false);
  auto* kind = group.add_option("--synth", synthetic_kind_, "The --kind that `dlvr synth` made")
                   ->check(CLI::IsMember(names_of_synthetic_kinds()))
                   ->excludes(files);
  group.add_option("--synth-seed", synthetic_seed_, "The --seed that it had")->needs(kind)->capture_default_str();
  group.add_option("--memory-mb", memory_mb_, "For keeping voxels")->check(CLI::PositiveNumber)->capture_default_str();
  group.add_option("--threads", threads_, "For checking (default: one a core)")->check(CLI::Range(1, 4096));
}

TruthOptions TruthOptions::of_second_field(const std::filesystem::path& file) const {
  TruthOptions second;
  second.memory_mb_ = memory_mb_;
  if (!file.empty()) second.files_ = {file};
  return second;
}

// A single file stands for whichever timestep is asked for.
std::unique_ptr<VolumeSource> TruthOptions::open_file(uint32_t timestep) const {
  if (files_.size() > 1 && timestep >= files_.size())
    refuse(fmt::format("no --volume is given for timestep {}", timestep));
  const std::filesystem::path path = files_[files_.size() > 1 ? timestep : 0];
  if (needs_python(path, {})) return open_series({path}, {.is_sparse = true, .offset = 0}, 1).open(0);
  return open_volume_file(path, {});
}

std::optional<Index3> TruthOptions::shape_of_file(uint32_t timestep) const {
  return files_.empty() ? std::nullopt : std::optional(open_file(timestep)->shape());
}

std::unique_ptr<VoxelSource> TruthOptions::open(const std::optional<Access>& access, const Dataset& dataset,
                                                uint32_t timestep, double rays) const {
  const double memory_bytes = 1e6 * memory_mb_;
  std::unique_ptr<VolumeSource> source;
  if (!files_.empty()) {
    if (dataset.refined) refuse("the dataset is refined, and no --volume holds one: its leaves can be read back");
    source = open_file(timestep);
  } else if (synthetic_kind_ == kStarKind) {
    if (!access || !dataset.refined) refuse("--synth star needs a refined dataset, whose tree --dir or --url gives");
    source = make_star(tree_of(*access, dataset, timestep), timestep, synthetic_seed_, memory_bytes);
  } else if (!synthetic_kind_.empty()) {
    if (dataset.refined) refuse("the dataset is refined, and --synth " + synthetic_kind_ + " is not");
    source = synthetic_kinds().at(synthetic_kind_).make_source(dataset.geometry.shape, timestep, synthetic_seed_);
  } else if (access) {
    // A whole volume is of no use beside a cache of its blocks, and would fetch those that no ray meets.
    return std::make_unique<LazyVolume>(dataset.geometry, read_back(*access, dataset, timestep, memory_bytes));
  } else {
    refuse("say where the true voxels are: --dir, --url, --volume or --synth");
  }
  if (source->shape() != dataset.geometry.shape) refuse("--volume does not have the dataset's shape");
  return voxels_for_rays(dataset.geometry, std::move(source), rays, memory_bytes);
}

void give_verdict(Json figures, const std::string& figures_text, const Violations& found, bool as_json) {
  std::string text = figures_text;
  std::map<std::string, int> counts;
  figures["violations"] = Json::array();
  for (const auto& [kind, detail] : found) {
    figures["violations"].push_back({{"kind", kind}, {"detail", detail}});
    if (++counts[kind] <= kShownOfEachKind) text += fmt::format("{}: {}\n", kind, detail);
  }
  text += found.empty() ? "PASS" : "FAIL:";
  for (const auto& [kind, count] : counts) text += fmt::format(" {} {}", count, kind);
  fmt::print("{}\n", as_json ? dump(figures, 2) : text);
  if (!found.empty()) throw CLI::RuntimeError(1);
}

}  // namespace dlvr
