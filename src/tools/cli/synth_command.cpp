#include "tools/cli/command.h"
#include "tools/cli/upload_options.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

constexpr const char* kExamples = R"(Examples:
  dlvr synth --dir cluster --dataset nova --shape 512 --timesteps 4
  dlvr synth --url https://gateway:7443 --token-file token --dataset nova --shape 8192 --part 17/600)";

struct SynthOptions {
  UploadOptions upload;
  std::string kind = "nova";
  std::vector<int32_t> shape{256};
  uint32_t seed = 1;
};

void synthesize(const SynthOptions& options) {
  const std::vector<int32_t>& sides = options.shape;
  if (sides.size() != 1 && sides.size() != 3) throw CLI::ValidationError("--shape", "give one number or three");
  const Index3 shape{sides.front(), sides[sides.size() / 2], sides.back()};
  const uint32_t first = options.upload.first_timestep(), end = options.upload.timesteps().value_or(first + 1);
  const SyntheticKind& kind = synthetic_kinds().at(options.kind);
  const Dataset found{.geometry = {.shape = shape}, .field = kind.field};
  options.upload.upload(found, end - std::min(first, end),
                        [&](size_t n) { return kind.make_source(shape, first + n, options.seed); });
}

const Command kSynth(Topic::data, [](CLI::App& program) {
  CLI::App& command = *program.add_subcommand("synth", "Generate a synthetic volume straight into a cluster");
  const auto options = std::make_shared<SynthOptions>();
  options->upload.add_to(command);
  command.get_option("--timesteps")->description("How many to make (default: 1)");
  command.add_option("--shape,--size", options->shape, "Voxels along each side, or along x, y and z (default: 256)")
      ->delimiter(',')
      ->type_name("N|X,Y,Z");
  command.add_option("--kind", options->kind, "A supernova, a cosmic web, or the signed velocity of a jet")
      ->check(CLI::IsMember(synthetic_kinds()))
      ->capture_default_str();
  command.add_option("--seed", options->seed, "Chooses the turbulence")->capture_default_str();
  command.footer(kExamples);
  command.callback([options] { synthesize(*options); });
});

}  // namespace
}  // namespace dlvr
