#include <fmt/core.h>

#include "common/protocol/frame_json.h"
#include "tools/cli/command.h"
#include "tools/cli/truth_options.h"
#include "tools/client/files.h"
#include "tools/client/frame_report.h"
#include "tools/verify/cluster_source.h"
#include "tools/verify/frame_check.h"

namespace dlvr {
namespace {

constexpr const char* kExamples =
    R"(Exits with 0 if the frame keeps every promise, with 1 if not, and with 2 if it could not be checked.

Examples:
  dlvr verify frame.png --dir cluster
  dlvr verify frame.png --volume density.npy --block 32
  dlvr verify frame.png --synth nova --shape 8192 --block 256 --pixels 1000)";

struct VerifyOptions {
  std::filesystem::path frame, colour_volume;
  AccessOptions access;
  TruthOptions truth;
  size_t pixels = SIZE_MAX;
  uint64_t seed = 1;
  bool json = false;

  // For want of a cluster.
  std::optional<int> block;
  std::vector<int32_t> shape;
  std::array<double, 3> origin{0, 0, 0}, spacing{1, 1, 1};
};

Geometry stated_geometry(const VerifyOptions& options, uint32_t timestep) {
  std::optional<Index3> shape = options.truth.shape_of_file(timestep);
  if (const auto& sides = options.shape; !sides.empty()) shape = {sides.front(), sides[sides.size() / 2], sides.back()};
  if (!shape || !options.block || options.shape.size() == 2) {
    throw Fault(FaultKind::bad_input, "no_geometry",
                "give --dir or --url; or --block, with --volume or with --synth and --shape");
  }
  const Geometry geometry{*shape, *options.block, {options.origin}, {options.spacing}};
  validate(geometry);
  return geometry;
}

void require_same_data(const Access& access, const FrameRequest& request) {
  if (!has_other_data(access, request)) return;
  const auto& colour_by = request.view.colour_by;
  throw Fault(FaultKind::bad_input, "other_data",
              fmt::format(R"(the frame was drawn from other data than "{}"{} now has: give the original files with )"
                          "--volume and --block, and no cluster",
                          request.dataset, colour_by ? fmt::format(R"( or "{}")", colour_by->dataset) : ""));
}

void verify(const VerifyOptions& options, bool has_cluster) {
  const std::string png = read_input(options.frame);
  const Manifest manifest = manifest_of(png);
  FrameContext context{manifest.request};
  const FrameRequest& request = context.request;
  const bool reads_back = options.truth.reads_back() || (request.view.colour_by && options.colour_volume.empty());
  std::optional<Access> access;
  Dataset dataset;
  if (has_cluster) {
    access = options.access.access();
    if (reads_back) require_same_data(*access, request);
    dataset = describe_dataset(*access, request.dataset).description;
    // Not where blocks lie, since repair may have moved every copy since the frame was drawn.
    context.holders.groups = known_holders(*access, request.dataset).groups;
  } else {
    dataset.geometry = stated_geometry(options, request.timestep);
  }

  std::vector<Spot> spots = choose_spots(request.view, options.pixels, options.seed);
  const size_t pixels = spots.size();
  const double rays = pixels + std::min(manifest.rays().area(), (manifest.fewer_rays ? 16.0 : 1.0) * pixels);
  const std::unique_ptr<VoxelSource> voxels = options.truth.open(access, dataset, request.timestep, rays);
  std::unique_ptr<VoxelSource> colours;
  if (const auto& colour_by = request.view.colour_by) {
    const bool has_file = !options.colour_volume.empty();
    if (!access && !has_file)
      throw Fault(FaultKind::bad_input, "no_voxels", "the frame is coloured by a second field: give --colour-volume");
    if (access && !has_file) dataset = describe_dataset(*access, colour_by->dataset).description;
    colours = options.truth.of_second_field(options.colour_volume).open(access, dataset, request.timestep, rays);
    if (colours->geometry() != voxels->geometry() || colours->tree().split() != voxels->tree().split())
      throw Fault(FaultKind::bad_input, "no_voxels", "the frame's two fields no longer have the same grid");
  }
  const PictureCheck picture(*voxels, request.view, std::move(spots), options.truth.threads(), colours.get());
  Violations found;
  const std::optional<CheckedFrame> frame = check_frame(png, context, picture, found);
  // It may have been replaced meanwhile. Even with files, the grid is the cluster's.
  if (access && frame && !found.empty()) require_same_data(*access, request);
  if (!frame) return give_verdict(Json::object(), "", found, options.json);
  const FrameReport report(frame->manifest);
  const auto [columns, rows] = frame->manifest.rays();
  const double quality_db = picture.quality_db(frame->image, frame->manifest);
  give_verdict(
      {{"pixels", pixels},
       {"rays", {columns, rows}},
       {"bits", report.json().at("bits")},
       {"blocks", report.visible},
       {"parts", report.parts},
       {"excused", frame->excused},
       {"quality_db", quality_db}},
      fmt::format("{} pixels, {} {}, {} excused, {} x {} rays, {}, quality {:.1f} dB\n", pixels, report.visible,
                  report.noun(), frame->excused, columns, rows, report.bits_text(), quality_db),
      found, options.json);
}

const Command kVerify(Topic::checking, [](CLI::App& program) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command =
      *program.add_subcommand("verify", "Redraw a saved frame from its manifest, and check its promises");
  command.add_option("frame", options->frame, "A PNG that dlvr drew")->required();
  options->access.add_to(command);
  command.add_option("--pixels", options->pixels, "Check so many random pixels (default: all)")
      ->check(CLI::PositiveNumber);
  command.add_option("--seed", options->seed, "Chooses those pixels")->capture_default_str();
  command.add_flag("--json", options->json, "Print the result as JSON");
  options->truth.add_to(command);
  command.add_option("--colour-volume", options->colour_volume, "The file of the field that colours the frame");
  auto& offline = *command.add_option_group("Without a cluster", "The dataset as it was ingested");
  offline.add_option("--block", options->block, "A block's edge in voxels");
  offline.add_option("--shape", options->shape, "For --synth")->delimiter(',')->expected(1, 3)->type_name("N|X,Y,Z");
  offline.add_option("--origin", options->origin, "Default: 0,0,0")->delimiter(',')->type_name("X,Y,Z");
  offline.add_option("--spacing", options->spacing, "Default: 1,1,1")->delimiter(',')->type_name("X,Y,Z");
  command.footer(kExamples);
  command.callback([options, &command] {
    try {
      verify(*options, command.count("--dir") + command.count("--url") > 0);
    } catch (const Fault& fault) {
      throw Fault(FaultKind::bad_input, fault.reason, fault.what());  // Status 1 would blame the frame.
    }
  });
});

}  // namespace
}  // namespace dlvr
