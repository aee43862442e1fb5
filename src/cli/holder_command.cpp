#include "cli/command.h"
#include "holder/draw_service.h"
#include "store/joiner.h"
#include "store/service.h"

namespace dlvr {
namespace {

[[noreturn]] void run_holder(const std::filesystem::path& config_file) {
  Node node(NodeConfig::load(config_file));
  Store store({node.config().data_dir, static_cast<uint64_t>(node.config().holder.disk_mb) << 20});
  DrawService drawing(node, store);
  const StorageService storage(node, store, [&] { drawing.give_way(); });
  const Joiner joiner(node, store, [&] { return drawing.load().usual_speed; });
  node.run();
}

const Command kHolder([](CLI::App& program) {
  const auto config_file = std::make_shared<std::filesystem::path>();
  CLI::App* command = program.add_subcommand("holder", "Run a holder, which keeps blocks and draws them");
  command->add_option("--config", *config_file, "The node's TOML file")->required();
  command->callback([=] { run_holder(*config_file); });
});

}  // namespace
}  // namespace dlvr
