#include <fmt/core.h>

#include "common/protocol/frame_json.h"
#include "tools/cli/command.h"
#include "tools/client/files.h"
#include "tools/client/frame_report.h"

namespace dlvr {
namespace {

struct ManifestOptions {
  std::filesystem::path frame;
  bool json = false, request = false;
};

void show_manifest(const ManifestOptions& options) {
  const std::string text = manifest_text_of(read_input(options.frame));
  const FrameReport report(manifest_from_json(parse_json(text, "the manifest")));
  fmt::print("{}", options.json      ? text + "\n"
                   : options.request ? dump(request_to_draw_again(report.request), 2) + "\n"
                                     : report.text());
  fmt::print(stderr, "{}", report.warning());
}

const Command kManifest(Topic::pictures, [](CLI::App& program) {
  const auto options = std::make_shared<ManifestOptions>();
  CLI::App& command = *program.add_subcommand("manifest", "Show which blocks a saved frame was drawn from");
  command.add_option("frame", options->frame, "A PNG that dlvr drew")->required();
  auto* json = command.add_flag("--json", options->json, "Print the whole manifest");
  command.add_flag("--request", options->request, "Print its request, which `dlvr render` takes")->excludes(json);
  command.footer(R"(Examples:
  dlvr manifest frame.png
  dlvr manifest frame.png --json | jq .events
  dlvr manifest frame.png --request > view.json)");
  command.callback([options] { show_manifest(*options); });
});

}  // namespace
}  // namespace dlvr
