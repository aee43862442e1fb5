// dlvr keys: what a cluster on separate machines needs.
#include <fmt/chrono.h>

#include <memory>

#include "common/protocol/dataset.h"
#include "tools/cli/command.h"
#include "tools/client/client.h"
#include "tools/launch/site.h"

namespace dlvr {
namespace {

CLI::Option* add_fleet_options(CLI::App& command, FleetOptions& options) {
  CLI::Option* hosts = command
                           .add_option("--hosts", options.host_list,
                                       "A file with a line for each machine: HOST GROUP ROLES [KEY=VALUE...]")
                           ->check(CLI::ExistingFile);
  command.add_option("--package", options.package, "The .deb for each machine to install")
      ->check(CLI::ExistingFile)
      ->needs(hosts);
  return hosts;
}

void add_release_flag(CLI::App& command, bool& is_made_by_0_3_0) {
  command.add_flag("--made-by-0.3.0", is_made_by_0_3_0,
                   "Once, at the upgrade: `keys init` was run with release 0.3.0, and not with an earlier one");
}

void report_new_authority() {
  fmt::print(
      "The catalog has a new authority, since the admin token, the members, `revoked` or the release have changed.\n"
      "Give new keys to EVERY catalog member, and then to every gateway. Their old keys do not work with the new.\n");
}

void report(const IssuedFleet& issued) {
  fmt::print("Issued {} nodes on {} machines. Their certificates last until {:%F}.\n", issued.nodes, issued.machines,
             fmt::gmtime(static_cast<std::time_t>(issued.expires_s)));
  fmt::print("Copy each folder of {} to its machine, and run there: sudo FOLDER/install\n", issued.folder.string());
  if (issued.has_new_authority) report_new_authority();
}

void add_init(CLI::App& keys) {
  struct Options : SiteOptions, FleetOptions {
    std::filesystem::path site;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *keys.add_subcommand("init", "Make a new cluster's secrets, and a folder for each of its machines");
  command.add_option("--site", options->site, "The folder to keep them in. It is secret")->required();
  CLI::Option* hosts = add_fleet_options(command, *options);
  command.add_option("--set", options->settings, "Sets a shared config key")->type_name("KEY=VALUE");
  const auto add_hosts = [&](const char* name, std::vector<std::string>& list, const char* help) {
    return command.add_option(name, list, help)->delimiter(',')->excludes(hosts)->group("Without a list of hosts");
  };
  add_hosts("--catalog", options->catalog_hosts, "The hosts of the members cat0, cat1, ... Five survive any two")
      ->needs(add_hosts("--gateways", options->gateway_hosts, "The gateways' hosts"));
  command.footer(
      "Example of a list of hosts:\n"
      "  a.example.org    oslo  gateway,catalog\n"
      "  h17.example.org  oslo  holder  holder.cache_mb=8000");
  command.callback([options] {
    if (!options->host_list.empty()) return report(create_fleet(options->site, *options, options->settings));
    if (options->catalog_hosts.empty()) throw CLI::RequiredError("--hosts");
    create_site(options->site, *options);
    fmt::print("Next, run `dlvr keys issue --site {}` for each node.\n", options->site.string());
  });
}

void add_renew(CLI::App& keys) {
  const auto site = std::make_shared<std::filesystem::path>();
  const auto options = std::make_shared<FleetOptions>();
  CLI::App& command =
      *keys.add_subcommand("renew", "Make each machine's folder again, with new certificates. Also for a changed list");
  command.add_option("--site", *site, "The folder of `dlvr keys init`")->required();
  add_fleet_options(command, *options)->required();
  add_release_flag(command, options->is_made_by_0_3_0);
  command.callback([site, options] { report(issue_fleet(*site, *options)); });
}

void add_issue(CLI::App& keys) {
  struct Options : MachineOptions {
    std::filesystem::path site, out;
    std::string role;
    bool is_made_by_0_3_0 = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *keys.add_subcommand("issue", "Make a folder with all that one node needs: its keys and its config");
  command.add_option("--site", options->site, "The folder of `dlvr keys init`")->required();
  command.add_option("--role", options->role)->check(CLI::IsMember({"holder", "gateway", "catalog"}))->required();
  command.add_option("--name", options->identity.name, "Unique in the cluster")->required();
  command.add_option("--group", options->identity.group, "Its failure group, such as its site")->required();
  command.add_option("--host", options->host,
                     "The name or IP address at which other nodes reach it. A holder without one opens no port");
  command.add_option("--set", options->settings, "Sets a config key")->type_name("KEY=VALUE");
  command.add_option("-o,--out", options->out, "The folder to make")->required();
  add_release_flag(command, options->is_made_by_0_3_0);
  command.callback([options] {
    options->identity.role = parse_role(options->role);
    if (options->host.empty() && options->identity.role != Role::holder) throw CLI::RequiredError("--host");
    const bool has_new_authority = issue_node(options->site, *options, options->out, options->is_made_by_0_3_0);
    fmt::print("Copy {} to {}, and run there: dlvr {} --config FOLDER/node.toml\n", options->out.string(),
               options->host.empty() ? "its machine" : options->host, options->role);
    if (has_new_authority) report_new_authority();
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
    const Json answer = Client(access->access()).call_json("PUT", "/v1/holders/" + *holder + "/revoked");
    if (answer.value("has_joined", true)) return;
    fmt::print(stderr,
               "{} has never joined, as far as the catalog knows, and now never can as a holder. Check the spelling.\n"
               "If it is a gateway, its keys STILL WORK: make a new site\n",
               *holder);
  });
}

const Command kKeys(Topic::operating, [](CLI::App& program) {
  CLI::App& command = *program.add_subcommand("keys", "Set up a cluster on separate machines")->require_subcommand(1);
  add_init(command);
  add_renew(command);
  add_issue(command);
  add_revoke(command);
});

}  // namespace
}  // namespace dlvr
