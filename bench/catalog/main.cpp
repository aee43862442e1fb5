// Fills a catalog with a dataset of the target's size, on made-up holders. For measure.py.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include <random>

#include "catalog/records/block_writer.h"
#include "catalog/records/keys.h"
#include "common/node/config.h"

namespace dlvr {
namespace {

constexpr int kHolders = 600, kGroups = 6;
constexpr BlockId kBlocksForEachCommit = 4096;

struct Options {
  std::filesystem::path config;
  std::string holder_address;
  uint32_t timesteps = 120;
};

Async<> add_holders(Catalog& catalog, const std::string& address) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    for (size_t id = directory.holders.size(); id < kHolders && txn.puts.size() < kMaxTxnOperations / 2; ++id) {
      record::Holder holder;
      holder.set_id(id);
      holder.set_group(fmt::format("g{}", id % kGroups));
      holder.set_address(address);
      txn.puts.push_back({fmt::format("{}made-up{}", keys::kHolders, id), holder.SerializeAsString()});
    }
  };
  while (catalog.directory().holders.size() < kHolders) co_await catalog.edit(plan);
}

BlockChange made_up_block(BlockId block, std::mt19937_64& random) {
  BlockChange change{.block = block, .fingerprint = random(), .fence_round = UINT64_MAX, .summary = Summary{0, 1}};
  for (uint8_t& byte : std::span(reinterpret_cast<uint8_t*>(&*change.summary), sizeof(Summary)).subspan(8)) {
    byte = random();
  }
  const uint64_t first_group = random();
  for (int place = 0; place < kCopies; ++place) {
    change.replicas[place] = random() % (kHolders / kGroups) * kGroups + (first_group + place) % kGroups;
  }
  return change;
}

Async<> fill(Catalog& catalog, BlockWriter& writer, const Options& options) {
  co_await add_holders(catalog, options.holder_address);
  const DatasetEntry entry{{"huge", {.shape = {8192, 8192, 8192}, .block = 256}, options.timesteps}, 1, 2};
  const std::function create = [&](const Directory& directory, Txn& txn) {
    if (!directory.find(entry.id)) txn.puts.push_back({keys::kDatasets + entry.description.name, entry.encode()});
  };
  co_await catalog.edit(create);
  std::mt19937_64 random(1);
  for (uint32_t timestep = 0; timestep < options.timesteps; ++timestep) {
    std::vector<BlockChange> changes;
    for (BlockId block = 0; block < entry.description.geometry.block_count(); ++block) {
      changes.push_back(made_up_block(block, random));
      if (changes.size() < kBlocksForEachCommit) continue;
      co_await writer.write(catalog.directory().find(entry.id), timestep, std::exchange(changes, {}));
    }
  }
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  Options options;
  CLI::App program("Fill a catalog with made-up blocks");
  program.add_option("config", options.config, "A gateway's config file")->required();
  program.add_option("holder-address", options.holder_address, "Where gateways will dial the made-up holders")
      ->required();
  program.add_option("--timesteps", options.timesteps)->capture_default_str();
  CLI11_PARSE(program, argc, argv);

  const NodeConfig config = NodeConfig::load(options.config);
  asio::io_context loop;
  asio::thread_pool workers(2);
  Link link(loop, {});
  Etcd etcd(config.catalog.endpoints, CredentialFiles::of_catalog(config.keys_dir), link, workers);
  Catalog catalog(loop, etcd);
  BlockWriter writer(loop, catalog);
  run_until_done(loop, fill(catalog, writer, options));
  workers.join();
}
