// dlvr catalog, backup and restore.
#include <memory>

#include "catalog/member/backup.h"
#include "catalog/member/member.h"
#include "catalog/member/post_start.h"
#include "tools/cli/command.h"

namespace dlvr {
namespace {

struct Options {
  std::filesystem::path config, snapshot, cold_keys;
  bool trust_disk = false;
};

void add_commands(CLI::App& program) {
  const auto options = std::make_shared<Options>();

  CLI::App& catalog = *program.add_subcommand("catalog", "Run a catalog member in the foreground");
  catalog.add_option("--config", options->config, "The member's config file")->required();
  catalog.add_flag("--trust-disk", options->trust_disk,
                   "Mark a copied data folder as all that the member had when it last ran, and exit");
  catalog.add_flag("--new")->group("");  // It has no effect: empty members found a catalog by themselves.
  catalog.add_option("--post-start", options->cold_keys)->group("");
  catalog.callback([options, &catalog] {
    const NodeConfig config = NodeConfig::load(options->config, Role::catalog);
    if (catalog.count("--post-start") > 0) return run_post_start(config, options->cold_keys);
    if (options->trust_disk) return trust_catalog_disk(config);
    run_catalog_member(config, {"/proc/self/exe", "catalog", "--config", options->config, "--post-start"});
  });

  CLI::App& backup = *program.add_subcommand("backup", "Save a snapshot of the catalog");
  backup.add_option("--config", options->config, "The config file of a gateway or a catalog member")->required();
  backup.add_option("snapshot", options->snapshot, "The file to write")->required();
  backup.callback([options] { back_up_catalog(NodeConfig::load(options->config), options->snapshot); });

  CLI::App& restore =
      *program.add_subcommand("restore", "Fill a stopped catalog member's empty folder from a snapshot");
  restore.add_option("--config", options->config, "The member's config file")->required();
  restore.add_option("snapshot", options->snapshot, "From `dlvr backup`")->required()->check(CLI::ExistingFile);
  restore.callback(
      [options] { restore_catalog_member(NodeConfig::load(options->config, Role::catalog), options->snapshot); });
}

const Command kCatalog(Topic::nodes, add_commands);

}  // namespace
}  // namespace dlvr
