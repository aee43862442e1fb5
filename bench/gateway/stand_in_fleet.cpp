// Fills an empty catalog with fields of the target's size, and then plays all their holders. For loop_steps.py.
//
// Each line of its input is "leave", "return" or "wipe", the first holder's id, and the step to the next one's.
#include <CLI/CLI.hpp>
#include <boost/asio/post.hpp>
#include <fmt/core.h>

#include <deque>
#include <iostream>
#include <thread>

#include "catalog/records/etcd.h"
#include "catalog/records/keys.h"
#include "catalog/records/replica.h"
#include "common/base/text_file.h"
#include "common/net/authority.h"
#include "common/node/process.h"
#include "gateway/placement/region_sets.h"
#include "stand_in_holder.h"

namespace dlvr {
namespace {

constexpr int kGroups = 6;
constexpr int8_t kBitsOfParts = 6;
constexpr size_t kPutsForEachCommit = 32;
const Geometry kGeometry{.shape = {8192, 8192, 8192}, .block = 256};

struct Options {
  std::filesystem::path config, authority_certificate, authority_key;
  uint32_t fields = 5, timesteps = 120, holders_in_group = 500, summarised = 0, percent_calling = 0;
};

using Holders = std::deque<StandInHolder>;
using Loops = std::array<asio::io_context, 4>;  // Fewer threads would be slower at handshakes than the gateway.
using Puts = std::vector<Txn::Put>;

Async<> put_all(Etcd& etcd, Puts puts) {
  for (std::span rest = puts; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kPutsForEachCommit));
    Txn txn{.puts = {batch.begin(), batch.end()}};
    co_await etcd.commit(std::move(txn));
    rest = rest.subspan(batch.size());
  }
}

Puts start_holders(Loops& loops, const Options& options, Holders& holders) {
  const Authority authority{read_text(options.authority_certificate), read_text(options.authority_key)};
  const std::string gateway = NodeConfig::load(options.config).advertise;
  Puts puts;
  const auto list = std::make_shared<wire::HolderList>();
  for (uint32_t id = 0; id < kGroups * options.holders_in_group; ++id) {
    const Identity identity{fmt::format("stand-in{}", id), Role::holder, fmt::format("g{}", id % kGroups)};
    record::Holder holder;
    holder.set_id(id);
    holder.set_group(identity.group);
    StandInHolder& stand_in = holders.emplace_back(loops[id % loops.size()], authority.issue(identity), gateway);
    holder.set_address(id % 100 < options.percent_calling ? "127.0.0.1:0" : stand_in.listen());
    puts.push_back({keys::kHolders + identity.name, holder.SerializeAsString()});
    wire::HolderList::Holder& listed = *list->add_holders();
    listed.set_name(identity.name);
    listed.set_group(identity.group);
    listed.set_address(holder.address());
    stand_in.all_holders = list;
  }
  return puts;
}

// Copies are dealt in turn, which puts a block's three in three groups.
Puts deal_timestep(const TimestepKey& key, const std::vector<RegionSet>& sets, bool summarised, Holders& holders) {
  auto deal = [turn = scramble(key.dataset << 32 | key.timestep) >> 1, &holders]() mutable -> HolderId {
    return turn++ % holders.size();
  };
  const std::vector<Summary> summaries(kPageBlocks, Summary{0, 1});
  const std::string summary_page(reinterpret_cast<const char*>(summaries.data()), kPageBlocks * sizeof(Summary));
  std::vector<Fingerprint> fingerprints;
  Puts puts;
  for (uint32_t number = 0; number < page_count(kGeometry.block_count()); ++number) {
    // With hashes and sums, or the director would have the holders read every block for them.
    ReplicasPage page{.hashes = std::vector(kPageBlocks, VoxelHash{1}), .seams = {.blocks = kPageBlocks}};
    for (BlockId block = number * kPageBlocks; block < (number + 1) * kPageBlocks; ++block) {
      page.fingerprints.push_back(fingerprints.emplace_back(made_up_fingerprint(block)));
      page.replicas.push_back({deal(), deal(), deal()});
      for (const HolderId home : page.replicas.back()) holders[home].blocks[key].push_back(block);
    }
    puts.push_back({keys::of(keys::kReplicas, keys::Page{key, number}), page.encode()});
    if (summarised) puts.push_back({keys::of(keys::kSummaries, keys::Page{key, number}), summary_page});
  }
  const Fingerprint content = content_of(fingerprints);
  for (const RegionSet& set : sets) {
    for (const BlockId corner : set.corners) {
      const RegionKey region{key, set.finest, corner, content, set.finest == 0 ? kBitsOfParts : int8_t{0}};
      for (int n = 0; n < set.copies; ++n) holders[deal()].regions.push_back(region);
    }
  }
  return puts;
}

Async<> fill(Loops& loops, const Options& options, Etcd& etcd, const RegionCopies& copies, Holders& holders) {
  Puts directory = start_holders(loops, options, holders);
  const std::vector<RegionSet> sets = region_sets(kGeometry, copies);
  for (DatasetId id = 1; id <= options.fields; ++id) {
    const DatasetEntry entry{{fmt::format("field{}", id), kGeometry, options.timesteps}, id};
    directory.push_back({keys::kDatasets + entry.description.name, entry.encode()});
    for (uint32_t timestep = 0; timestep < options.timesteps; ++timestep) {
      Puts pages = deal_timestep({id, timestep}, sets, id == 1 && timestep < options.summarised, holders);
      co_await put_all(etcd, std::move(pages));
    }
  }
  directory.push_back({keys::kEdition});
  co_await put_all(etcd, std::move(directory));
}

[[noreturn]] void obey_input(Holders& holders) {
  std::string verb;
  for (size_t first = 0, step = 0; std::cin >> verb >> first >> step;) {
    for (size_t id = first; id < holders.size(); id += step) {
      asio::post(holders[id].loop(), [verb, &holder = holders[id]] {
        verb == "wipe" ? holder.wipe() : holder.set_in_service(verb == "return");
      });
    }
  }
  std::_Exit(0);
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  Options options;
  CLI::App program("Fill a catalog, and play its holders");
  program.option_defaults()->always_capture_default();
  program.add_option("config", options.config, "A gateway's config file")->required();
  program.add_option("authority-certificate", options.authority_certificate)->required();
  program.add_option("authority-key", options.authority_key)->required();
  program.add_option("--fields", options.fields);
  program.add_option("--timesteps", options.timesteps);
  program.add_option("--holders-in-group", options.holders_in_group, "There are six groups");
  program.add_option("--summarised", options.summarised, "Only so many timesteps of the first field get summaries");
  program.add_option("--percent-calling", options.percent_calling, "These open no port");
  CLI11_PARSE(program, argc, argv);

  NodeConfig config = NodeConfig::load(options.config);
  config.pid_file.clear();
  config.log_level = "error";
  become_node(config);
  Loops loops;
  asio::io_context catalog_loop(1);
  asio::thread_pool workers(1);
  Link link(catalog_loop, {});
  Etcd etcd(config.catalog.endpoints, CredentialFiles::of_catalog(config.keys_dir), link, workers);
  Holders holders;
  const RegionCopies copies = parse_region_copies(config.policy.region_copies, config.policy.part_copies);
  run_until_done(catalog_loop, fill(loops, options, etcd, copies, holders));
  std::cout << "filled\n" << std::flush;
  for (asio::io_context& loop : loops) std::thread([&loop] { loop.run(); }).detach();
  obey_input(holders);
}
