#include <fmt/core.h>
#include <fmt/ranges.h>

#include "common/protocol/dataset_json.h"
#include "tools/cli/command.h"
#include "tools/cli/make_dataset.h"
#include "tools/client/change.h"

namespace dlvr {
namespace {

struct DatasetOptions {
  AccessOptions access;
  std::string name, source, beside, id;
  bool json = false;
};

void list_datasets(const DatasetOptions& options) {
  const Json datasets = Client(options.access.access()).call_json("GET", "/v1/datasets");
  if (options.json) return fmt::print("{}\n", dump(datasets, 2));
  fmt::print("{:<24} {:<18} {:>5}  {}\n", "dataset", "shape", "block", "timesteps ready");
  for (const Json& dataset : datasets) {
    const std::string shape = fmt::format("{}", fmt::join(dataset.at("shape").get<std::vector<int>>(), "x"));
    fmt::print("{:<24} {:<18} {:>5}  {} of {}{}\n", dataset.at("name").get<std::string>(), shape,
               dataset.at("block").get<int>(), dataset.at("ready").size(), dataset.at("timesteps").get<int>(),
               dataset.contains("recovering") ? " so far: it is being recovered" : "");
  }
}

void delete_dataset(const DatasetOptions& options, bool has_id) {
  validate_name(options.name);
  Client client(options.access.access());
  const std::string path = "/v1/datasets/" + options.name;
  if (!has_id) return void(call_for_change(client, "DELETE", path));
  const Json stated = {{"--id", options.id}};
  client.call_json("DELETE", path + "?dataset_id=" + id_text(dataset_id_from_json(JsonField(stated)["--id"])));
}

void move_dataset(const DatasetOptions& options) {
  validate_name(options.name);
  Client client(options.access.access());
  Json description = client.call_json("GET", "/v1/datasets/" + options.name);
  description["beside"] = options.beside;
  const std::string id = description.at("id");
  client.call_json("PUT", "/v1/datasets/" + options.name + "?dataset_id=" + id, description);
}

void copy_dataset(const DatasetOptions& options) {
  const Json request = {{"source", options.source}, {"beside", options.beside}};
  make_dataset(options.access.access(), options.name, "copy", request, options.json);
}

const Command kDataset(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<DatasetOptions>();
  CLI::App& command = *program.add_subcommand("dataset", "List, copy, move and delete datasets")->require_subcommand(1);
  CLI::App& list = *command.add_subcommand("list", "List the datasets, and how much of each is ready");
  options->access.add_to(list);
  list.add_flag("--json", options->json, "Print their whole descriptions");
  list.callback([options] { list_datasets(*options); });
  CLI::App& remove = *command.add_subcommand("delete", "Delete a dataset and all its blocks, for good");
  options->access.add_to(remove);
  remove.add_option("name", options->name, "The dataset")->required();
  const CLI::Option* id = remove.add_option("--id", options->id, "Delete it only if it has this id");
  remove.callback([options, id] { delete_dataset(*options, id->count() > 0); });
  CLI::App& copy = *command.add_subcommand("copy", "Have the holders copy every saved block into a new dataset");
  options->access.add_to(copy);
  copy.add_option("source", options->source, "The dataset to copy")->required();
  copy.add_option("name", options->name, "The copy's name")->required();
  copy.add_option("--beside", options->beside, "Keep the copy on this dataset's holders");
  copy.add_flag("--json", options->json, "Print its description");
  copy.footer(R"(Example:
  dlvr dataset copy --dir demo nova nova-2
The copy takes uploads and appends. The same command carries on after an interruption.)");
  copy.callback([options] { copy_dataset(*options); });
  CLI::App& move = *command.add_subcommand("move", "Move a dataset to another's holders, in the background");
  options->access.add_to(move);
  move.add_option("name", options->name, "The dataset")->required();
  move.add_option("--beside", options->beside, "The other, which has the same grid")->required();
  move.callback([options] { move_dataset(*options); });
  command.footer("Examples:\n  dlvr dataset list --dir demo\n  dlvr dataset delete --dir demo nova");
});

}  // namespace
}  // namespace dlvr
