#include "tools/cli/command.h"
#include "tools/cli/upload_options.h"
#include "tools/source/star.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

constexpr const char* kExamples = R"(Examples:
  dlvr synth --dir cluster --dataset nova --shape 512 --timesteps 4
  dlvr synth --dir cluster --dataset star --kind star --block 16 --tiers 12 --leaves 100000
  dlvr synth --url https://gateway:7443 --token-file token --dataset nova --shape 8192 --part 17/600)";

// For the leaves that margins come from.
constexpr double kStarMemoryBytes = 5e8;

struct SynthOptions {
  UploadOptions upload;
  std::string kind = "nova";
  std::vector<int32_t> shape{256};
  uint32_t seed = 1;
  int tiers = 8, leaves = 5000;
};

void synthesize(const SynthOptions& options, const CLI::App& command) {
  const std::vector<int32_t>& sides = options.shape;
  if (sides.size() != 1 && sides.size() != 3) throw CLI::ValidationError("--shape", "give one number or three");
  const Index3 shape{sides.front(), sides[sides.size() / 2], sides.back()};
  const uint32_t first = options.upload.first_timestep(), end = options.upload.timesteps().value_or(first + 1);
  const size_t count = end - std::min(first, end);
  if (options.kind == kStarKind) {
    const Dataset found{
        .geometry = {shape, options.upload.block().value_or(Geometry().block)}, .field = "density", .refined = true};
    validate(found.geometry);
    const auto tree_at = [&](size_t n) { return star_tree(found.geometry, first + n, options.tiers, options.leaves); };
    tree_at(0);  // It may refuse, which should leave no dataset behind.
    return options.upload.upload(
        found, count, [&](size_t n) { return make_star(tree_at(n), first + n, options.seed, kStarMemoryBytes); });
  }
  if (command.count("--tiers") + command.count("--leaves") > 0)
    throw CLI::ValidationError("--kind", "only a star has --tiers and --leaves");
  const SyntheticKind& kind = synthetic_kinds().at(options.kind);
  const Dataset found{.geometry = {.shape = shape}, .field = kind.field};
  options.upload.upload(found, count, [&](size_t n) { return kind.make_source(shape, first + n, options.seed); });
}

const Command kSynth(Topic::data, [](CLI::App& program) {
  CLI::App& command = *program.add_subcommand("synth", "Generate a synthetic volume straight into a cluster");
  const auto options = std::make_shared<SynthOptions>();
  options->upload.add_to(command);
  command.get_option("--timesteps")->description("How many to make (default: 1)");
  command.add_option("--shape,--size", options->shape, "Voxels along each side, or along x, y and z (default: 256)")
      ->delimiter(',')
      ->type_name("N|X,Y,Z");
  command
      .add_option("--kind", options->kind,
                  "A supernova, a cosmic web, the signed velocity of a jet, or a star on a refined mesh")
      ->check(CLI::IsMember(names_of_synthetic_kinds()))
      ->capture_default_str();
  command.add_option("--seed", options->seed, "Chooses the turbulence")->capture_default_str();
  command.add_option("--tiers", options->tiers, "Of a star's mesh, whose first has the --shape")
      ->check(CLI::Range(1, 30))
      ->capture_default_str();
  command.add_option("--leaves", options->leaves, "The most that a star's mesh has")
      ->check(CLI::Range(int64_t{1}, kMaxBlocksPerTimestep))
      ->capture_default_str();
  command.footer(kExamples);
  command.callback([options, &command] { synthesize(*options, command); });
});

}  // namespace
}  // namespace dlvr
