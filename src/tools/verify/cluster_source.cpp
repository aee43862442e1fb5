#include "tools/verify/cluster_source.h"

#include <fmt/core.h>

#include <cstring>
#include <deque>
#include <future>
#include <mutex>
#include <unordered_map>

#include "common/base/fault.h"
#include "common/protocol/dataset_json.h"
#include "common/protocol/frame_json.h"
#include "common/volume/block_tree.h"
#include "common/volume/level_box.h"
#include "tools/client/client.h"

namespace dlvr {
namespace {

// Long enough for 64 MB from a busy holder on a slow link.
constexpr Duration kBlockTimeout = std::chrono::minutes(2);

class ClusterSource final : public VolumeSource {
 public:
  ClusterSource(Access access, const Dataset& dataset, uint32_t timestep, double memory_bytes)
      : access_(std::move(access)),
        tree_(dataset.geometry),
        path_(fmt::format("/v1/datasets/{}/timesteps/{}/blocks/", dataset.name, timestep)),
        most_blocks_(1 + static_cast<size_t>(memory_bytes / sizeof(float) / std::pow(dataset.geometry.block, 3))) {}

  Index3 shape() const override { return tree_.geometry().shape; }

  void read(const IndexBox& box, std::span<float> values) const override {
    const IndexBox blocks = LevelBox{0, box}.blocks(tree_.uniform_geometry());
    tree_.for_each_leaf_in(0, blocks, [&](BlockId id, const TreeBox& /*leaf*/) {
      const std::shared_future<Voxels> block = find(id);
      copy_overlap(block.get().box, block.get().values, box, values);
    });
  }

 private:
  // The first thread to get the result fetches it, and the others wait.
  std::shared_future<Voxels> find(BlockId id) const {
    const std::scoped_lock lock(mutex_);
    if (const auto found = blocks_.find(id); found != blocks_.end()) return found->second;
    if (arrivals_.size() == most_blocks_) {
      blocks_.erase(arrivals_.front());
      arrivals_.pop_front();
    }
    arrivals_.push_back(id);
    return blocks_[id] = std::async(std::launch::deferred, [this, id] { return fetch(id); }).share();
  }

  Voxels fetch(BlockId id) const {
    std::unique_ptr<Client> client = borrow_client();
    const std::string bytes = body_or_throw(client->call({"GET", path_ + std::to_string(id)}, kBlockTimeout));
    give_back(std::move(client));
    Voxels voxels{0, tree_.voxels_of(tree_.leaf(id))};
    voxels.values.resize(voxels.box.count());
    if (bytes.size() != voxels.values.size() * sizeof(float)) {
      throw Fault(FaultKind::unavailable, "bad_block", fmt::format("block {} came back with the wrong size", id));
    }
    std::memcpy(voxels.values.data(), bytes.data(), bytes.size());
    return voxels;
  }

  std::unique_ptr<Client> borrow_client() const {
    const std::scoped_lock lock(mutex_);
    if (idle_clients_.empty()) return std::make_unique<Client>(access_, clients_made_++);
    std::unique_ptr<Client> client = std::move(idle_clients_.back());
    idle_clients_.pop_back();
    return client;
  }

  void give_back(std::unique_ptr<Client> client) const {
    const std::scoped_lock lock(mutex_);
    idle_clients_.push_back(std::move(client));
  }

  Access access_;
  BlockTree tree_;
  std::string path_;
  size_t most_blocks_;

  mutable std::mutex mutex_;  // Guards all that follows.
  mutable std::unordered_map<BlockId, std::shared_future<Voxels>> blocks_;
  mutable std::deque<BlockId> arrivals_;
  mutable std::vector<std::unique_ptr<Client>> idle_clients_;
  mutable size_t clients_made_ = 0;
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
  return !drawn.data.empty() &&
         Client(access).call_json("POST", "/v1/resolve", to_json(drawn)).value("data", drawn.data) != drawn.data;
}

std::unique_ptr<VolumeSource> read_back(const Access& access, const Dataset& dataset, uint32_t timestep,
                                        double memory_bytes) {
  return std::make_unique<ClusterSource>(access, dataset, timestep, memory_bytes);
}

}  // namespace dlvr
