#include "gateway/access/appending.h"

#include "catalog/records/families.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/protocol/combining.h"
#include "gateway/access/datasets.h"

namespace dlvr {
namespace {

// Those whose times have parted already may each go on.
void require_family_in_step(const Directory& directory, const DatasetEntry& before, const Dataset& grown) {
  const Families families(directory);
  const std::vector<uint32_t> timesteps = all_timesteps(grown);
  for (const DatasetId id : families.members_with(before.id)) {
    const DatasetPtr member = directory.find(id);
    if (member && !directory.hidden.contains(id) &&
        !obstacle_to_combining(before.description, member->description, timesteps))
      require_combinable({&grown, &member->description}, timesteps);
  }
}

}  // namespace

Async<std::pair<DatasetPtr, uint32_t>> append_timesteps(Context& context, std::string name, AppendRequest request,
                                                        Permit permit) {
  co_await context.catalog.catch_up();
  const DatasetId id = context.known_dataset(name, 0)->id;
  if (permit.terms().dataset.value_or(id) != id) {
    throw Fault(FaultKind::conflict, "dataset_replaced", "the dataset has been deleted and made again in the meantime");
  }
  permit.require_for_dataset(name);
  const bool has_holders = co_await context.notes.spread(/*is_needed=*/true);
  if (!has_holders) throw too_few_holders();

  const auto current = [id](const Directory& directory) {
    if (DatasetPtr dataset = directory.find(id)) return dataset;
    throw Fault(FaultKind::conflict, "dataset_replaced", "the dataset has been deleted in the meantime");
  };
  uint32_t first = 0;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const DatasetPtr dataset = current(directory);
    const uint32_t before = dataset->description.timesteps;
    DatasetEntry grown = *dataset;
    first = request.add_to(grown.description);
    if (grown.description.timesteps == before && grown.description.conversion == dataset->description.conversion)
      return;
    permit.require();
    if (is_closed(directory, *dataset)) throw closed_meanwhile();
    require_unsealed(directory, *dataset);
    // A derived dataset only follows its first input.
    if (grown.description.expression.empty()) require_family_in_step(directory, *dataset, grown.description);
    grown.appended += grown.description.timesteps - before;
    ++grown.edits;
    require_room_for(grown, directory);
    txn.puts.push_back({keys::kDatasets + name, grown.encode()});
    context.room.claim(txn.puts.back().value.size());
  };
  co_await context.catalog.edit(plan);
  const bool is_spread = co_await context.notes.spread(/*is_needed=*/true);
  if (!is_spread) {
    throw Fault(FaultKind::unavailable, too_few_holders().reason,
                "the timesteps have been added, but holders in three groups do not know that yet: repeat the call");
  }
  co_return std::pair(current(context.catalog.directory()), first);
}

}  // namespace dlvr
