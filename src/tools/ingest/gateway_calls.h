#pragma once

#include <functional>
#include <set>
#include <span>

#include "common/protocol/dataset.h"
#include "common/protocol/ingest.pb.h"
#include "common/volume/block_tree.h"
#include "tools/client/client.h"

namespace dlvr {

// A writer's calls to the gateways, about one dataset. Each outlasts a gateway's death or a catalog election by asking
// the other gateways for a while, and then throws the last refusal as its Fault. For one thread.
class GatewayCalls {
 public:
  // Many writers spread over the gateways by `first_gateway`.
  GatewayCalls(Access access, Dataset dataset, size_t first_gateway);

  const Dataset& dataset() const { return dataset_; }

  // The other calls then fail if that very dataset is deleted, even if another takes its name.
  void create_dataset(const Json& description);
  // In its place, for an append with this `request`: creates the dataset only if there is none, and takes on its
  // description.
  void find_or_create_dataset(const Json& request, const Json& description);

  // Makes room for timesteps at the dataset's end, and gives the number of the first of them. A dataset never shrinks,
  // so if they begin with some that it has, `compare` gets those first, and may throw.
  uint32_t append(const Json& request, const std::function<void(uint32_t first, uint32_t end)>& compare);

  // A refined timestep needs this before any plan. Throws a conflict if it has another tree.
  void save_tree(uint32_t timestep, const BlockTree& tree);

  // Holders in `avoid` are used again only if there are too few others.
  wire::IngestPlan plan(uint32_t timestep, std::span<const BlockId> blocks, const std::set<HolderId>& avoid = {});

  // A plan for what it says of saved blocks' contents. Nobody checks their copies.
  wire::IngestPlan fingerprints(uint32_t timestep, std::span<const BlockId> blocks);

  // A plan for what it says of the whole timestep: a fresh grant, the placement cubes, the coarse regions.
  wire::IngestPlan terms(uint32_t timestep) { return plan(timestep, {}); }

  wire::IngestReceipt commit(uint32_t timestep, std::span<const wire::StoredBlock> blocks);

  std::vector<BlockId> saved_blocks(uint32_t timestep);  // Rising.
  std::vector<uint32_t> ready_timesteps();
  std::vector<double> times();  // Of whichever dataset has the name. None if none does.

 private:
  std::string dataset_path() const { return "/v1/datasets/" + percent_encode(dataset_.name); }
  std::string timestep_path(uint32_t timestep, std::string_view rest) const;
  std::string call_patiently(const HttpCall& call);
  uint32_t make_room(const Json& request);
  wire::IngestPlan ask_for_plan(uint32_t timestep, std::span<const BlockId> blocks, wire::IngestPlanRequest request);

  Access access_;
  Dataset dataset_;
  DatasetId id_ = 0;
  size_t gateway_;
  bool knows_all_gateways_ = false;
  std::unique_ptr<Client> client_;
};

}  // namespace dlvr
