#include <fmt/core.h>
#include <fmt/ranges.h>

#include "common/base/fault.h"
#include "common/protocol/admin.h"
#include "tools/cli/byte_text.h"
#include "tools/cli/command.h"
#include "tools/client/client.h"

namespace dlvr {
namespace {

constexpr const char* kPath = "/v1/hidden-datasets";

struct HiddenOptions {
  AccessOptions access;
  std::string dataset;
  bool json = false;
};

void list_hidden(const HiddenOptions& options) {
  const Json answer = Client(options.access.access()).call_json("GET", kPath);
  if (options.json) return fmt::print("{}\n", dump(answer, 2));
  if (answer.empty()) return fmt::print("no dataset is hidden\n");
  fmt::print("{:<16}  {:<21} {:>9} {:>10}  {}\n", "id", "dataset", "timesteps", "on disk", "deletion told by");
  for (const HiddenDataset& dataset : nlohmann::json(answer).get<std::vector<HiddenDataset>>()) {
    fmt::print("{:<16}  {:<21} {:>9} {:>10}  {}\n", dataset.id, dataset.name.empty() ? "(not described)" : dataset.name,
               dataset.timesteps, in_units(dataset.disk_bytes),
               dataset.told_by.empty() ? "the catalog" : fmt::to_string(fmt::join(dataset.told_by, ", ")));
  }
}

// A call that got no answer can be repeated by its id, though the dataset is no longer listed.
std::string path_of(Client& client, const std::string& name_or_id) {
  std::vector<std::string> ids;
  for (const Json& dataset : client.call_json("GET", kPath)) {
    if (!name_or_id.empty() && dataset.at("name") == name_or_id) ids.push_back(dataset.at("id"));
  }
  if (ids.size() > 1) {
    throw std::runtime_error(
        fmt::format("several hidden datasets were named {}. Give the id of one: {}", name_or_id, fmt::join(ids, ", ")));
  }
  const bool is_id = name_or_id.size() == 16 && name_or_id.find_first_not_of("0123456789abcdef") == std::string::npos;
  if (ids.empty() && !is_id)
    throw std::runtime_error(fmt::format("no hidden dataset is named {}: see `dlvr hidden list`", name_or_id));
  return fmt::format("{}/{}", kPath, ids.empty() ? name_or_id : ids[0]);
}

void keep_hidden(const HiddenOptions& options) {
  Client client(options.access.access());
  const Json kept = client.call_json("POST", path_of(client, options.dataset) + "/keep");
  fmt::print("it is back as {}\n", kept.at("name").get<std::string>());
}

void delete_hidden(const HiddenOptions& options) {
  Client client(options.access.access());
  const std::string path = path_of(client, options.dataset);
  try {
    client.call_json("DELETE", path);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::unavailable) throw;
    throw Fault(
        fault.kind, fault.reason,
        fmt::format("{}. Repeat it as `dlvr hidden delete {}`", fault.what(), path.substr(path.rfind('/') + 1)));
  }
}

const Command kHidden(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<HiddenOptions>();
  CLI::App& command =
      *program.add_subcommand("hidden", "List, keep and delete the datasets whose deletion a recovery has found");
  command.require_subcommand(1);
  CLI::App& list = *command.add_subcommand("list", "List the hidden datasets");
  list.add_flag("--json", options->json, "Print them as JSON");
  list.callback([options] { list_hidden(*options); });
  CLI::App& keep = *command.add_subcommand("keep", "Show a hidden dataset again, with the blocks that holders have");
  keep.callback([options] { keep_hidden(*options); });
  CLI::App& remove = *command.add_subcommand("delete", "Delete a hidden dataset and all its blocks, for good");
  remove.callback([options] { delete_hidden(*options); });
  for (CLI::App* each : {&list, &keep, &remove}) options->access.add_to(*each);
  for (CLI::App* each : {&keep, &remove}) each->add_option("dataset", options->dataset, "Its name or id")->required();
  command.footer("Examples:\n  dlvr hidden list --dir demo\n  dlvr hidden delete --dir demo nova");
});

}  // namespace
}  // namespace dlvr
