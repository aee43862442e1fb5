#include "ingest/uploader.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/parallel.h"
#include "ingest/packing.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A commit rewrites whole pages of the catalog, so blocks gather for a while.
constexpr Duration kCommitInterval = 1s;
constexpr size_t kMostBlocksPerCommit = 4096;

constexpr int kMostFruitlessRounds = 4;

// Comparing one block holds its voxels as read, as decoded, as levels and as bytes.
unsigned threads_to_compare(const Geometry& geometry, const WriterLimits& limits) {
  const uint64_t side = geometry.block + 2 * kUploadMargin;
  return std::clamp<uint64_t>(limits.memory_bytes / (4 * sizeof(float) * side * side * side), 1, limits.threads);
}

}  // namespace

UploadProgress Uploader::upload(uint32_t timestep, const VolumeSource& source) {
  const int cube_edge = std::max<int>(1, static_cast<int>(gateway_.terms(timestep).cluster_edge()));
  const std::vector<BlockId> blocks = blocks_of_share(geometry(), cube_edge, share_);
  progress_ = {.timestep = timestep, .total = blocks.size()};
  unsaved_ = {blocks.begin(), blocks.end()};
  avoid_.clear();
  observer_.on_progress(progress_);

  for (int fruitless = 0; !unsaved_.empty();) {
    const std::vector<BlockId> wanted(unsaved_.begin(), unsaved_.end());
    const wire::IngestPlan plan = gateway_.plan(timestep, wanted, avoid_);
    // Comparing can outlast a plan's grant, so the sending waits for a plan with nothing to compare.
    if (std::ranges::any_of(plan.blocks(), &wire::BlockPlacement::saved)) {
      compare_saved(plan, source);
    } else {
      send_unsaved(plan, source);
    }
    fruitless = unsaved_.size() < wanted.size() ? 0 : fruitless + 1;
    if (fruitless == kMostFruitlessRounds) {
      throw Fault(FaultKind::unavailable, "not_saved",
                  fmt::format("{} blocks of timestep {} could not be put on three holders. Check that this machine "
                              "can reach the holders. The same command carries on from here.",
                              unsaved_.size(), timestep));
    }
  }
  return progress_;
}

void Uploader::compare_saved(const wire::IngestPlan& plan, const VolumeSource& source) {
  std::map<BlockId, Fingerprint> saved;
  std::vector<BlockId> blocks;
  for (const wire::BlockPlacement& placement : plan.blocks()) {
    if (!placement.saved() || unsaved_.erase(placement.block()) == 0) continue;
    saved[placement.block()] = placement.fingerprint();
    blocks.push_back(placement.block());
  }
  const std::vector<Clump> clumps = clump(geometry(), blocks);
  std::mutex reporting;
  for_each_in_parallel(clumps.size(), threads_to_compare(geometry(), limits_), [&](size_t index) {
    const Clump& members = clumps[index];
    const std::vector<Fingerprint> found = fingerprints_of(source, geometry(), members);
    for (size_t n = 0; n < members.size(); ++n) {
      if (found[n] != saved.at(members[n])) throw differs(members[n]);
    }
    const std::scoped_lock lock(reporting);
    progress_.found += members.size();
    observer_.on_progress(progress_);
  });
}

void Uploader::send_unsaved(const wire::IngestPlan& plan, const VolumeSource& source) {
  const Duration grant_half_life = from_seconds(plan.grant_lifetime_s() / 2.0);
  Time granted = Clock::now();
  BatchSender sender(source, geometry(), progress_.timestep, plan, limits_);
  while (const auto stored = sender.collect(Clock::now() + kCommitInterval)) {
    for (size_t done = 0; done < stored->size(); done += kMostBlocksPerCommit) {
      commit(plan.dataset(), std::span(*stored).subspan(done, std::min(kMostBlocksPerCommit, stored->size() - done)));
    }
    observer_.on_progress(progress_);
    if (Clock::now() > granted + grant_half_life) {
      granted = Clock::now();
      sender.renew_grant(gateway_.terms(progress_.timestep).grant());
    }
  }
  for (const auto& [holder, failure] : sender.failures()) {
    if (avoid_.insert(holder).second) observer_.on_warning(failure + "; trying other holders");
  }
}

void Uploader::commit(DatasetId dataset, std::span<const wire::StoredBlock> blocks) {
  const wire::IngestReceipt receipt = gateway_.commit(dataset, progress_.timestep, blocks);
  if (!receipt.conflicts().empty()) throw differs(receipt.conflicts(0));
  std::set<BlockId> unconfirmed;
  for (const wire::UnconfirmedBlock& block : receipt.unconfirmed()) {
    unconfirmed.insert(block.block());
    avoid_.insert(block.holders().begin(), block.holders().end());
  }
  for (const wire::StoredBlock& block : blocks) {
    if (!unconfirmed.contains(block.block())) progress_.saved += unsaved_.erase(block.block());
  }
}

Fault Uploader::differs(BlockId block) const {
  return {FaultKind::conflict, "other_content",
          fmt::format("timestep {} of '{}' is already saved with other values (block {} differs). Saved blocks never "
                      "change: choose another name, or delete the dataset first.",
                      progress_.timestep, gateway_.dataset().name, block)};
}

}  // namespace dlvr
