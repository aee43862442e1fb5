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
  call_for_change(client, "DELETE", "/v1/tokens/" + options.user);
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
  add("revoke", "End a user's token", revoke_token).add_option("user", options->user, "Whose it is")->required();
  command.footer("Example:\n  dlvr token create --dir demo ada --rights write > ada.token");
});

}  // namespace
}  // namespace dlvr
