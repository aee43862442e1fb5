
#include <malloc.h>

#include "common/base/machine.h"
#include "common/base/priority.h"
#include "gateway/api/server.h"
#include "gateway/cluster/region_memory.h"
#include "gateway/frames/frame_service.h"
#include "tools/cli/command.h"

namespace dlvr {
namespace {

[[noreturn]] void run_gateway(const std::filesystem::path& config_file) {
  take_short_turns();
  // Or small pieces that workers have freed pile up, and one allocation on the loop merges them all.
  mallopt(M_MXFAST, 0);
  Node node(NodeConfig::load(config_file, Role::gateway));
  remember_regions(node);
  asio::thread_pool workers(std::clamp(usable_cores(), 2u, 16u));
  FrameService frames(node);
  DataService data(node, workers, [&frames] { return frames.link_bytes_per_s(); });
  frames.find_timesteps_with(
      [&data](std::string dataset, uint32_t timestep) { return data.ready_timestep(std::move(dataset), timestep); });
  const ApiServer api(node, workers, data, frames);
  node.run();
}

const Command kGateway(Topic::nodes, [](CLI::App& program) {
  const auto config_file = std::make_shared<std::filesystem::path>();
  CLI::App* command = program.add_subcommand("gateway", "Run a gateway, which serves users and plans their frames");
  command->add_option("--config", *config_file, "The node's TOML file")->required();
  command->callback([=] { run_gateway(*config_file); });
});

}  // namespace
}  // namespace dlvr
