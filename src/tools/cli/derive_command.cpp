#include <fmt/core.h>

#include "tools/cli/command.h"
#include "tools/cli/timestep_list.h"
#include "tools/client/reduction_call.h"
#include "tools/ingest/progress_line.h"

namespace dlvr {
namespace {

struct DeriveOptions {
  AccessOptions cluster;
  std::string dataset, expression, field, units, timesteps = "all";
  bool json = false;
};

void derive(const DeriveOptions& options) {
  validate_name(options.dataset);
  Client client(options.cluster.access());
  ProgressLine progress;
  const Json request = {{"expression", options.expression},
                        {"field", options.field},
                        {"units", options.units},
                        {"timesteps", timesteps_in(options.timesteps)}};
  const Json saved = call_derivation(client, options.dataset, request,
                                     [&](double done) { progress.show_if_due(fmt::format("{:.0f}%", 100 * done)); });
  progress.erase();
  if (options.json) return fmt::print("{}\n", dump(saved));
  fmt::print("{}: {} of {} timesteps are ready\n", options.dataset, saved.at("ready").size(),
             dump(saved.at("timesteps")));
}

const Command kDerive(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<DeriveOptions>();
  CLI::App& command = *program.add_subcommand("derive", "Have the holders work out a new dataset from others");
  options->cluster.add_to(command);
  command.add_option("--dataset", options->dataset, "The new one's name")->required();
  command.add_option("expression", options->expression, "Arithmetic on datasets, and on x, y and z")->required();
  command.add_option("--field", options->field, "What the values measure, such as speed");
  command.add_option("--units", options->units, "The values' units, such as cm/s");
  command.add_option("--timesteps", options->timesteps, "A list such as 0,5,10-20 (all that are ready)");
  command.add_flag("--json", options->json, "Print its description");
  command.footer(R"(Example:
  dlvr derive --dir demo --dataset speed --units cm/s 'sqrt(vx**2 + vy**2 + vz**2)'
The same command carries on after an interruption, and adds the timesteps that have come since.)");
  command.callback([options] { derive(*options); });
});

}  // namespace
}  // namespace dlvr
