// Fills a catalog with datasets of the target's size, on made-up holders. For measure.py.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include <random>

#include "catalog/records/block_writer.h"
#include "catalog/records/keys.h"
#include "catalog/records/ready_marks.h"
#include "common/net/parallel.h"
#include "common/node/config.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

constexpr int kHolders = 600, kGroups = 6;
constexpr size_t kTimestepsAtOnce = 4;
constexpr BlockId kBlocksForEachCommit = 4096;

struct Options {
  std::filesystem::path config;
  std::string holder_address;
  uint32_t fields = 1, timesteps = 120;
  bool noise = false;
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

// Each page is packed by itself, so repeating a few gains nothing. Of the synthetic volumes, the web packs worst.
std::vector<Summary> some_pages_of_summaries(bool noise) {
  const Geometry geometry{.shape = {1024, 1024, 1024}, .block = 32};
  std::vector<Summary> summaries(size_t{4} * kPageBlocks);
  std::mt19937_64 random(1);
  for (BlockId block = geometry.block_count() / 2; Summary & summary : summaries) {
    summary = summarize(geometry, block, read_levels(Web(geometry.shape), geometry, block));
    if (noise) std::generate_n(reinterpret_cast<uint8_t*>(&summary) + 8, sizeof summary - 8, std::ref(random));
    ++block;
  }
  return summaries;
}

BlockChange made_up_block(BlockId block, const Summary& summary, std::mt19937_64& random) {
  BlockChange change{.block = block, .fingerprint = random(), .fence_round = UINT64_MAX, .summary = summary};
  std::ranges::generate(change.hash, std::ref(random));
  const uint64_t first_group = random();
  for (int place = 0; place < kCopies; ++place) {
    change.replicas[place] = random() % (kHolders / kGroups) * kGroups + (first_group + place) % kGroups;
  }
  return change;
}

Async<> fill(Catalog& catalog, BlockWriter& writer, const Options& options) {
  const std::vector<Summary> summaries = some_pages_of_summaries(options.noise);
  co_await add_holders(catalog, options.holder_address);
  std::mt19937_64 random(1);
  for (DatasetId id = 1; id <= options.fields; ++id) {
    const std::string name = id == 1 ? "huge" : fmt::format("huge{}", id);
    const DatasetEntry entry{{name, {.shape = {8192, 8192, 8192}, .block = 256}, options.timesteps}, id, 2};
    const std::function create = [&](const Directory& directory, Txn& txn) {
      if (!directory.find(id)) txn.puts.push_back({keys::kDatasets + name, entry.encode()});
    };
    co_await catalog.edit(create);
    const std::function save = [&](size_t timestep) -> Async<> {
      std::vector<BlockChange> changes;
      for (BlockId block = 0; block < entry.description.geometry.block_count(); ++block) {
        changes.push_back(made_up_block(block, summaries[block % summaries.size()], random));
        if (changes.size() < kBlocksForEachCommit) continue;
        co_await writer.write(catalog.directory().find(id), timestep, std::exchange(changes, {}));
      }
    };
    co_await for_each_index(options.timesteps, kTimestepsAtOnce, save);
    co_await raise_ready_marks(catalog);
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
  program.add_option("--fields", options.fields, "They are named huge, huge2 and so on")->capture_default_str();
  program.add_flag("--noise", options.noise, "Summaries are random bytes, which cannot be packed");
  CLI11_PARSE(program, argc, argv);

  const NodeConfig config = NodeConfig::load(options.config);
  asio::io_context loop;
  asio::thread_pool workers(3);
  Link link(loop, {});
  Etcd etcd(config.catalog.endpoints, CredentialFiles::of_catalog(config.keys_dir), link, workers);
  Catalog catalog(loop, etcd);
  BlockWriter writer(loop, catalog);
  run_until_done(loop, fill(catalog, writer, options));
  workers.join();
}
