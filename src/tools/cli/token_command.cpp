#include <fmt/core.h>

#include "common/protocol/admin.h"
#include "common/protocol/dataset.h"
#include "tools/cli/command.h"
#include "tools/client/change.h"

namespace dlvr {
namespace {

struct TokenOptions {
  AccessOptions access;
  std::string user, rights = "read";
  int64_t as_of = 0;
};

void create_token(const TokenOptions& options) {
  const Json user = {{"name", options.user}, {"rights", options.rights}};
  Client client(options.access.access());
  const Json answer = call_for_change(client, "POST", "/v1/tokens", user);
  fmt::print("{}\n", answer.at("token").get<std::string>());
}

void revoke_token(const TokenOptions& options) {
  validate_name(options.user);
  Client client(options.access.access());
  const std::string path = "/v1/tokens/" + options.user;
  int64_t as_of = options.as_of;
  try {
    if (as_of == 0) return void(call_for_change(client, "DELETE", path, nullptr, &as_of));
    client.call_json("DELETE", fmt::format("{}?as_of={}", path, as_of));
  } catch (const Outdated&) {
    if (options.as_of == 0) throw;
    fmt::print("the earlier token is revoked, and {} keeps the one that was made since\n", options.user);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::unavailable || as_of == 0) throw;
    throw Fault(fault.kind, fault.reason,
                fmt::format("{}. Repeat it as `dlvr token revoke {} --as-of {}`, which spares a later token",
                            fault.what(), options.user, as_of));
  }
}

void list_tokens(const TokenOptions& options) {
  const std::vector<User> users = nlohmann::json(Client(options.access.access()).call_json("GET", "/v1/tokens"));
  for (const User& user : users) fmt::print("{:<24} {}\n", user.name, to_string(user.rights));
}

const Command kToken(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<TokenOptions>();
  CLI::App& command = *program.add_subcommand("token", "Create, list and revoke users' tokens")->require_subcommand(1);
  const auto add = [&](const char* name, const char* description, void (*run)(const TokenOptions&)) -> CLI::App& {
    CLI::App& action = *command.add_subcommand(name, description)->callback([options, run] { run(*options); });
    options->access.add_to(action);
    return action;
  };
  CLI::App& create = add("create", "Print a new token, which cannot be shown again", create_token);
  create.add_option("user", options->user, "Whose it is")->required();
  create.add_option("--rights", options->rights, "What it allows")
      ->check(CLI::IsMember({"read", "write", "admin"}))
      ->capture_default_str();
  add("list", "List the users and their rights", list_tokens);
  CLI::App& revoke = add("revoke", "End a user's token", revoke_token);
  revoke.add_option("user", options->user, "Whose it is")->required();
  revoke.add_option("--as-of", options->as_of, "Spare a token that is newer than this revision of the catalog")
      ->check(CLI::PositiveNumber);
  command.footer("Example:\n  dlvr token create --dir demo ada --rights write > ada.token");
});

}  // namespace
}  // namespace dlvr
