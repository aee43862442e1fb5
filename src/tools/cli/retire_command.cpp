// dlvr drain and retire.
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "common/protocol/admin.h"
#include "common/protocol/dataset.h"
#include "tools/cli/command.h"
#include "tools/client/client.h"

namespace dlvr {
namespace {

struct DrainOptions {
  AccessOptions access;
  std::string holder;
  bool cancel = false, no_wait = false;
};

uint64_t copies_left(Client& client, const std::string& name) {
  const ClusterStatus status = nlohmann::json(client.call_json("GET", "/v1/status"));
  const auto holder = std::ranges::find(status.holders, name, &HolderStatus::name);
  if (holder == status.holders.end() || !holder->draining) throw std::runtime_error(name + " is no longer draining");
  return holder->copies;
}

void drain(const DrainOptions& options) {
  validate_name(options.holder);
  Client client(options.access.access());
  client.call_json(options.cancel ? "DELETE" : "PUT", "/v1/holders/" + options.holder + "/drain");
  if (options.cancel || options.no_wait) return;
  for (uint64_t shown = 0;;) {
    const uint64_t left = copies_left(client, options.holder);
    if (left == 0) break;
    if (std::exchange(shown, left) != left) fmt::print(stderr, "{}: {} copies left to move\n", options.holder, left);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  fmt::print("{} holds nothing that is needed, and can be switched off\n", options.holder);
}

const Command kDrain(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App& command = *program.add_subcommand("drain", "Move every copy off a holder, so that it can be retired");
  options->access.add_to(command);
  command.add_option("holder", options->holder, "Its name")->required();
  command.add_flag("--no-wait", options->no_wait, "Return at once; `dlvr status` shows the progress");
  command.add_flag("--cancel", options->cancel, "Take the holder back into use");
  command.footer("Example:\n  dlvr drain --dir demo h17");
  command.callback([options] { drain(*options); });
});

const Command kRetire(Topic::operating, [](CLI::App& program) {
  const auto access = std::make_shared<AccessOptions>();
  const auto gateway = std::make_shared<std::string>();
  CLI::App& command = *program.add_subcommand("retire", "Take a gateway out of the cluster. For a holder, see drain");
  access->add_to(command);
  command.add_option("gateway", *gateway, "Its name")->required();
  command.footer("Example:\n  dlvr retire --dir demo gw1");
  command.callback([access, gateway] {
    validate_name(*gateway);
    Client(access->access()).call_json("DELETE", "/v1/gateways/" + *gateway);
    fmt::print("{} is retired, and can be switched off. Starting it again brings it back\n", *gateway);
  });
});

}  // namespace
}  // namespace dlvr
