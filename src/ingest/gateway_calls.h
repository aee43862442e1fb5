#pragma once

#include <set>
#include <span>

#include "client/client.h"
#include "protocol/dataset.h"
#include "protocol/ingest.pb.h"

namespace dlvr {

// A writer's calls to the gateways, about one dataset. Each outlasts a gateway's death or a catalog election by asking
// the other gateways for a while, and then throws the last refusal as its Fault. For one thread.
class GatewayCalls {
 public:
  // Many writers spread over the gateways by `first_gateway`.
  GatewayCalls(Access access, Dataset dataset, size_t first_gateway);

  const Dataset& dataset() const { return dataset_; }

  void create_dataset();

  // `blocks` is not empty. Holders in `avoid` are used again only if there are too few others.
  wire::IngestPlan plan(uint32_t timestep, std::span<const BlockId> blocks, const std::set<HolderId>& avoid = {});

  // A plan for what it says of the whole timestep: a fresh grant, the placement cubes, the coarse regions.
  wire::IngestPlan terms(uint32_t timestep) { return plan(timestep, std::array<BlockId, 1>{}); }

  wire::IngestReceipt commit(DatasetId id, uint32_t timestep, std::span<const wire::StoredBlock> blocks);

  std::vector<uint32_t> ready_timesteps();

 private:
  std::string dataset_path() const { return "/v1/datasets/" + percent_encode(dataset_.name); }
  std::string call_patiently(const HttpCall& call);

  Access access_;
  Dataset dataset_;
  size_t gateway_;
  std::unique_ptr<Client> client_;
};

}  // namespace dlvr
