#include "tools/verify/cluster_source.h"

#include <fmt/core.h>

#include <cstring>
#include <mutex>

#include "common/base/fault.h"
#include "common/protocol/dataset_json.h"
#include "common/protocol/frame_json.h"
#include "tools/client/client.h"
#include "tools/source/refined_volume.h"

namespace dlvr {
namespace {

// Long enough for 64 MB from a busy holder on a slow link.
constexpr Duration kBlockTimeout = std::chrono::minutes(2);

// Any number of threads may fetch at once.
class BlockFetcher {
 public:
  BlockFetcher(Access access, const Dataset& dataset, uint32_t timestep)
      : access_(std::move(access)),
        path_(fmt::format("/v1/datasets/{}/timesteps/{}/blocks/", dataset.name, timestep)) {}

  void fetch(BlockId id, std::span<float> values) {
    std::unique_ptr<Client> client = borrow_client();
    const std::string bytes = body_or_throw(client->call({"GET", path_ + std::to_string(id)}, kBlockTimeout));
    give_back(std::move(client));
    if (bytes.size() != values.size_bytes()) {
      throw Fault(FaultKind::unavailable, "bad_block", fmt::format("block {} came back with the wrong size", id));
    }
    std::memcpy(values.data(), bytes.data(), bytes.size());
  }

 private:
  std::unique_ptr<Client> borrow_client() {
    const std::scoped_lock lock(mutex_);
    if (idle_clients_.empty()) return std::make_unique<Client>(access_, clients_made_++);
    std::unique_ptr<Client> client = std::move(idle_clients_.back());
    idle_clients_.pop_back();
    return client;
  }

  void give_back(std::unique_ptr<Client> client) {
    const std::scoped_lock lock(mutex_);
    idle_clients_.push_back(std::move(client));
  }

  Access access_;
  std::string path_;

  std::mutex mutex_;  // Guards all that follows.
  std::vector<std::unique_ptr<Client>> idle_clients_;
  size_t clients_made_ = 0;
};

}  // namespace

DatasetState describe_dataset(const Access& access, const std::string& name) {
  validate_name(name);
  const Json json = Client(access).call_json("GET", "/v1/datasets/" + name);
  return {.description = dataset_from_json(name, json), .ready = json.at("ready").get<std::vector<uint32_t>>()};
}

KnownHolders known_holders(const Access& access, const std::string& dataset) {
  const Json status = Client(access).call_json("GET", "/v1/status");
  KnownHolders known;
  for (const Json& holder : status.at("holders")) known.groups[holder.at("name")] = holder.at("group");
  known.live_holders_of = [access, dataset](uint32_t timestep, BlockId block) {
    const std::string path = fmt::format("/v1/datasets/{}/timesteps/{}/blocks/{}/holders", dataset, timestep, block);
    std::set<std::string> names;
    for (const Json& holder : Client(access).call_json("GET", path))
      names.insert(holder.at("holder").get<std::string>());
    return names;
  };
  return known;
}

bool has_other_data(const Access& access, const FrameRequest& drawn) {
  return !drawn.data.empty() && !Client(access)
                                     .call_json("POST", "/v1/resolve", to_json(drawn))
                                     .value("data", drawn.data)
                                     .starts_with(drawn.data);
}

LeafTree tree_of(const Access& access, const Dataset& dataset, uint32_t timestep) {
  if (!dataset.refined) return dataset.geometry;
  const std::string path = fmt::format("/v1/datasets/{}/timesteps/{}/leaves", dataset.name, timestep);
  return {dataset.geometry, Client(access).call_json("GET", path).at("split")};
}

std::unique_ptr<VolumeSource> read_back(const Access& access, const Dataset& dataset, uint32_t timestep,
                                        double memory_bytes) {
  const auto fetch = [fetcher = std::make_shared<BlockFetcher>(access, dataset, timestep)](
                         BlockId id, const LeafTree& /*tree*/, std::span<float> values) { fetcher->fetch(id, values); };
  return std::make_unique<RefinedVolume>(tree_of(access, dataset, timestep), fetch, memory_bytes);
}

}  // namespace dlvr
