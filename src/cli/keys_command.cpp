// dlvr keys: what a cluster on separate machines needs.
#include <fmt/core.h>

#include <memory>

#include "cli/command.h"
#include "client/client.h"
#include "launch/site.h"
#include "protocol/dataset.h"

namespace dlvr {
namespace {

void add_init(CLI::App& keys) {
  const auto dir = std::make_shared<std::filesystem::path>();
  const auto options = std::make_shared<SiteOptions>();
  CLI::App& command = *keys.add_subcommand("init", "Make a new cluster's authorities, admin token and shared settings");
  command.add_option("--site", *dir, "The folder to keep them in. It is secret")->required();
  command
      .add_option("--catalog", options->catalog_hosts, "The hosts of the members cat0, cat1, ... Five survive any two")
      ->delimiter(',')
      ->required();
  command.add_option("--gateways", options->gateway_hosts, "The gateways' hosts")->delimiter(',')->required();
  command.add_option("--set", options->settings, "Sets a shared config key")->type_name("KEY=VALUE");
  command.callback([dir, options] {
    create_site(*dir, *options);
    fmt::print("Next, run `dlvr keys issue --site {}` for each node.\n", dir->string());
  });
}

void add_issue(CLI::App& keys) {
  struct Options : MachineOptions {
    std::filesystem::path site, out;
    std::string role;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *keys.add_subcommand("issue", "Make a folder with all that one node needs: its keys and its config");
  command.add_option("--site", options->site, "The folder of `dlvr keys init`")->required();
  command.add_option("--role", options->role)->check(CLI::IsMember({"holder", "gateway", "catalog"}))->required();
  command.add_option("--name", options->identity.name, "Unique in the cluster")->required();
  command.add_option("--group", options->identity.group, "Its failure group, such as its site")->required();
  command.add_option("--host", options->host, "The name or IP address at which other nodes reach it")->required();
  command.add_option("--set", options->settings, "Sets a config key")->type_name("KEY=VALUE");
  command.add_option("-o,--out", options->out, "The folder to make")->required();
  command.callback([options] {
    options->identity.role = parse_role(options->role);
    issue_node(options->site, *options, options->out);
    fmt::print("Copy {} to {}, and run there: dlvr {} --config FOLDER/node.toml\n", options->out.string(),
               options->host, options->role);
  });
}

void add_revoke(CLI::App& keys) {
  const auto access = std::make_shared<AccessOptions>();
  const auto holder = std::make_shared<std::string>();
  CLI::App& command = *keys.add_subcommand("revoke", "Shut a holder out for good. To retire one, drain it first");
  access->add_to(command);
  command.add_option("holder", *holder, "Its name")->required();
  command.callback([access, holder] {
    validate_name(*holder);
    Client(access->access()).call_json("PUT", "/v1/holders/" + *holder + "/revoked");
  });
}

const Command kKeys(Topic::operating, [](CLI::App& program) {
  CLI::App& command = *program.add_subcommand("keys", "Set up a cluster on separate machines")->require_subcommand(1);
  add_init(command);
  add_issue(command);
  add_revoke(command);
});

}  // namespace
}  // namespace dlvr
