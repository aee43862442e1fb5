// dlvr drain and retire.
#include <fmt/core.h>

#include <thread>

#include "common/base/fault.h"
#include "common/protocol/admin.h"
#include "common/protocol/dataset.h"
#include "tools/cli/command.h"
#include "tools/cli/progress_text.h"
#include "tools/client/change.h"

namespace dlvr {
namespace {

constexpr Duration kTurn = std::chrono::seconds(1);

struct DrainOptions {
  AccessOptions access;
  std::string holder;
  bool cancel = false, no_wait = false;
};

// Waits out gateways that restart, and a catalog that is down for a while.
DrainProgress progress_of(Client& client, const std::string& holder) {
  constexpr Duration kCallTimeout = std::chrono::minutes(1), kPatience = std::chrono::minutes(2);
  std::string shown;
  for (const Time give_up = Clock::now() + kPatience;; std::this_thread::sleep_for(kTurn)) {
    try {
      return nlohmann::json(client.call_json("POST", "/v1/holders/" + holder + "/drain/check", nullptr, kCallTimeout));
    } catch (const Fault& fault) {
      if (fault.kind != FaultKind::unavailable || Clock::now() > give_up) throw;
      if (std::exchange(shown, fault.what()) != fault.what())
        fmt::print(stderr, "{}: cannot tell yet: {}\n", holder, shown);
    }
  }
}

void drain(const DrainOptions& options) {
  validate_name(options.holder);
  Client client(options.access.access());
  call_for_change(client, options.cancel ? "DELETE" : "PUT", "/v1/holders/" + options.holder + "/drain");
  if (options.cancel || options.no_wait) return;
  uint64_t most_left = 0;
  for (std::string shown;; std::this_thread::sleep_for(kTurn)) {
    const DrainProgress progress = progress_of(client, options.holder);
    std::string news = progress.remark;
    most_left = std::max(most_left, progress.copies_left);
    if (const uint64_t left = progress.copies_left; left > 0) {
      news = fmt::format("{} copies left to move, {}{}{}", left,
                         progress_text(most_left - left, left, progress.seconds_left), news.empty() ? "" : "; ", news);
    }
    if (std::exchange(shown, news) != news && !news.empty()) fmt::print(stderr, "{}: {}\n", options.holder, news);
    if (progress.done) break;
  }
  fmt::print("{} holds nothing that is needed, and can be switched off. Its name is shut out for good\n",
             options.holder);
}

const Command kDrain(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App& command = *program.add_subcommand("drain", "Move every copy off a holder, and then shut it out for good");
  options->access.add_to(command);
  command.add_option("holder", options->holder, "Its name")->required();
  command.add_flag("--no-wait", options->no_wait,
                   "Only start moving copies. Run it again without this before switching off");
  command.add_flag("--cancel", options->cancel, "Take the holder back into use, unless its drain has ended");
  command.footer("Example:\n  dlvr drain --dir demo h17");
  command.callback([options] { drain(*options); });
});

const Command kRetire(Topic::operating, [](CLI::App& program) {
  const auto access = std::make_shared<AccessOptions>();
  const auto gateway = std::make_shared<std::string>();
  CLI::App& command = *program.add_subcommand("retire", "Take a gateway out of the cluster. For a holder, see drain");
  access->add_to(command);
  command.add_option("gateway", *gateway, "Its name")->required();
  const CLI::Option* write_off =
      command.add_flag("--write-off")
          ->description(
              "Only stop waiting for it, for revocations that stay unsettled. You vouch that it is not running");
  command.footer("Example:\n  dlvr retire --dir demo gw1");
  command.callback([access, gateway, write_off] {
    validate_name(*gateway);
    Client client(access->access());
    if (*write_off) {
      call_for_change(client, "DELETE", "/v1/gateways/" + *gateway + "/sessions");
      return fmt::print("Revocations no longer wait for what has run as {} until now\n", *gateway);
    }
    call_for_change(client, "DELETE", "/v1/gateways/" + *gateway);
    fmt::print("{} is retired, and can be switched off. Starting it again brings it back\n", *gateway);
  });
});

}  // namespace
}  // namespace dlvr
