#include "tools/cli/command.h"
#include "tools/cli/make_dataset.h"
#include "tools/cli/timestep_list.h"

namespace dlvr {
namespace {

struct DeriveOptions {
  AccessOptions cluster;
  std::string dataset, expression, field, units, timesteps = "all";
  bool json = false;
};

void derive(const DeriveOptions& options) {
  const Json request = {{"expression", options.expression},
                        {"field", options.field},
                        {"units", options.units},
                        {"timesteps", timesteps_in(options.timesteps)}};
  make_dataset(options.cluster.access(), options.dataset, "derive", request, options.json);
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
