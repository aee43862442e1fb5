#include "tools/ingest/uploader.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/protocol/convert.h"
#include "tools/ingest/packing.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A commit rewrites whole pages of the catalog, so blocks gather for a while.
constexpr Duration kCommitInterval = 1s;
constexpr size_t kMostBlocksPerCommit = 4096;

constexpr Duration kRenewalInterval = BatchSender::kTermsLifetime / 3;
constexpr int kMostFruitlessRounds = 4;

// The next timestep keeps the other holders busy while the last one finishes.
constexpr size_t kMostOpenTimesteps = 2;

bool needs_comparing(const wire::BlockPlacement& placement, const std::set<BlockId>& compared) {
  return placement.saved() && !(placement.lacks_copies() && compared.contains(placement.block()));
}

void hold_back_last_block(wire::IngestPlan& plan) {
  auto& blocks = *plan.mutable_blocks();
  const auto last = std::find_if_not(blocks.rbegin(), blocks.rend(), std::mem_fn(&wire::BlockPlacement::saved));
  if (last != blocks.rend()) blocks.erase(std::prev(last.base()));
}

// One box of a source, as it was read once. Nothing else can be read of it.
class HeldBox final : public VolumeSource {
 public:
  HeldBox(const Index3& shape, Voxels held) : shape_(shape), held_(std::move(held)) {}

  Index3 shape() const override { return shape_; }
  void read(const IndexBox& box, std::span<float> values) const override { read_tier(0, box, values); }
  void read_tier(int /*tier*/, const IndexBox& box, std::span<float> values) const override {
    DLVR_CHECK(box == held_.box);
    std::ranges::copy(held_.values, values.begin());
  }

 private:
  Index3 shape_;
  Voxels held_;
};

}  // namespace

std::shared_ptr<Comparer> Uploader::comparer_of(uint32_t timestep, const Open& open) {
  const bool is_refined = gateway_.dataset().refined;
  std::shared_ptr<Comparer>& comparer = comparers_[is_refined ? timestep : 0];
  if (comparer) return comparer;
  const Geometry geometry = gateway_.dataset().geometry;
  const BlockTree tree = is_refined ? BlockTree::parse(geometry, open(timestep)->split()) : BlockTree(geometry);
  if (is_refined) gateway_.save_tree(timestep, tree);
  const int cube_edge = std::max<int>(1, static_cast<int>(gateway_.terms(timestep).cluster_edge()));
  std::vector<BlockId> blocks = blocks_of_share(tree, cube_edge, share_);
  // A writer shows the others which array it has by the blocks that it saves before its last.
  if (blocks.size() == 1 && blocks[0] != 0) blocks.insert(blocks.begin(), 0);
  const auto show = [this, total = blocks.size()](uint32_t number, size_t alike) {
    observer_.on_progress({.timestep = number, .total = total, .found = alike});
  };
  return comparer = std::make_shared<Comparer>(gateway_, tree, share_, std::move(blocks), limits_, show);
}

void Uploader::compare(uint32_t first, uint32_t end, const Open& open) {
  for (uint32_t number = first; number < end; ++number) {
    std::unique_ptr<VolumeSource> source;
    comparer_of(number, open)->compare_saved(number, [&]() -> const VolumeSource& { return *(source = open(number)); });
  }
}

void Uploader::upload(uint32_t first, uint32_t end, const Open& open) {
  compare(first, end, open);
  for (uint32_t next = first; next < end || !open_.empty();) {
    if (!open_.empty() && open_.front().unsaved.empty()) {
      observer_.on_finished(open_.front().progress);
      open_.pop_front();
      continue;
    }
    for (Timestep& timestep : open_) begin_round(timestep);
    if (next < end && open_.size() < kMostOpenTimesteps && sender_.is_short_of_work()) {
      open_timestep(next++, open);
    } else if (std::ranges::any_of(open_, &Timestep::is_sending)) {
      take_news();
    }
  }
}

void Uploader::open_timestep(uint32_t number, const Open& open) {
  const std::shared_ptr<Comparer> comparer = comparer_of(number, open);
  if (gateway_.dataset().refined) comparers_.erase(number);
  open_.push_back({.comparer = comparer,
                   .source = open(number),
                   .progress = {.timestep = number, .total = comparer->own().size()},
                   .unsaved = {comparer->own().begin(), comparer->own().end()}});
}

// Does nothing if it has one under way, or needs none.
void Uploader::begin_round(Timestep& timestep) {
  // Comparing takes long, and nothing is committed meanwhile, so it waits for the earlier timesteps.
  const bool may_compare = &timestep == &open_.front();
  while (!timestep.is_sending && !timestep.unsaved.empty() && (may_compare || !timestep.awaits_comparing)) {
    if (timestep.unsaved.size() == 1 && !timestep.last_voxels) clear_last_block(timestep);
    const std::vector<BlockId> wanted(timestep.unsaved.begin(), timestep.unsaved.end());
    wire::IngestPlan plan = gateway_.plan(timestep.progress.timestep, wanted, timestep.avoid);
    timestep.awaits_comparing = std::ranges::any_of(plan.blocks(), [&](const wire::BlockPlacement& placement) {
      return needs_comparing(placement, timestep.compared);
    });
    // Comparing can outlast a plan's grant, so the sending waits for a plan with nothing to compare.
    if (timestep.awaits_comparing) {
      if (may_compare) compare_saved(timestep, plan);
      continue;
    }
    // To rule out a holder is progress too, and there are only so many.
    const bool saved_some = wanted.size() < std::exchange(timestep.unsaved_at_last_round, wanted.size());
    const bool ruled_out = timestep.avoid.size() > std::exchange(timestep.avoided_at_last_round, timestep.avoid.size());
    timestep.fruitless_rounds = saved_some || ruled_out ? 0 : timestep.fruitless_rounds + 1;
    if (timestep.fruitless_rounds == kMostFruitlessRounds) {
      throw Fault(FaultKind::unavailable, "not_saved",
                  fmt::format("{} blocks of timestep {} could not be put on three holders. Check that this machine "
                              "can reach the holders. The same command carries on from here.",
                              wanted.size(), timestep.progress.timestep));
    }
    timestep.renew_at = Clock::now() + kRenewalInterval;
    timestep.is_sending = true;
    if (wanted.size() > 1) hold_back_last_block(plan);
    sender_.begin_round(timestep.progress.timestep, timestep.comparer->tree(),
                        timestep.last_voxels ? timestep.last_voxels : timestep.source, plan);
  }
}

void Uploader::compare_saved(Timestep& timestep, const wire::IngestPlan& plan) {
  timestep.comparer->compare(timestep.progress.timestep, *timestep.source, plan);
  for (const wire::BlockPlacement& placement : plan.blocks()) {
    if (!needs_comparing(placement, timestep.compared)) continue;
    require_wire(timestep.unsaved.contains(placement.block()), "plan");
    timestep.compared.insert(placement.block());
    timestep.as_read.emplace(placement.block(), placement.fingerprint());
    if (!placement.lacks_copies()) timestep.progress.found += timestep.unsaved.erase(placement.block());
  }
}

void Uploader::take_news() {
  BatchSender::News news = sender_.collect(Clock::now() + kCommitInterval);
  for (const auto& [holder, failure] : news.failures) {
    bool is_new = false;
    for (Timestep& timestep : open_) is_new |= timestep.avoid.insert(holder).second;
    if (is_new) observer_.on_warning(failure + "; trying other holders");
  }
  for (Timestep& timestep : open_) {
    const uint32_t number = timestep.progress.timestep;
    const std::span stored(news.stored[number]);
    for (const wire::StoredBlock& block : stored) note_as_read(timestep, block.block(), block.fingerprint());
    for (size_t done = 0; done < stored.size(); done += kMostBlocksPerCommit) {
      commit(timestep, stored.subspan(done, std::min(kMostBlocksPerCommit, stored.size() - done)));
    }
    if (news.ended.contains(number)) timestep.is_sending = false;
  }
  renew_grants();
  observer_.on_progress(open_.front().progress);
}

void Uploader::renew_grants() {
  for (Timestep& timestep : open_) {
    if (!timestep.is_sending || Clock::now() <= timestep.renew_at) continue;
    timestep.renew_at = Clock::now() + kRenewalInterval;
    sender_.renew(timestep.progress.timestep, gateway_.terms(timestep.progress.timestep));
  }
}

// The share's last block is sent only when all its others are saved, agree with the other shares, and still read the
// same. So a timestep in which two writers' arrays have met, or two states of one file, never becomes ready. To hold
// back only its record would not do, since a recovery records what it finds on the holders.
void Uploader::clear_last_block(Timestep& timestep) {
  const uint32_t number = timestep.progress.timestep;
  const Clump last{*timestep.unsaved.begin()};
  const BlockTree& tree = timestep.comparer->tree();
  const auto voxels = std::make_shared<HeldBox>(timestep.source->shape(), read_uploads(*timestep.source, tree, last));
  note_as_read(timestep, last[0], fingerprints_of(*voxels, tree, last)[0]);
  if (!timestep.source->is_formula()) {
    timestep.source->forget_what_was_read();
    timestep.comparer->require_unchanged(number, *timestep.source, timestep.as_read, [this] { renew_grants(); });
  }
  if (share_.count > 1) timestep.comparer->compare_others(number, *timestep.source);
  timestep.last_voxels = voxels;
}

void Uploader::note_as_read(Timestep& timestep, BlockId block, Fingerprint fingerprint) {
  if (timestep.as_read.emplace(block, fingerprint).first->second != fingerprint)
    throw Comparer::changed(timestep.progress.timestep);
}

void Uploader::commit(Timestep& timestep, std::span<const wire::StoredBlock> blocks) {
  const wire::IngestReceipt receipt = gateway_.commit(timestep.progress.timestep, blocks);
  if (!receipt.conflicts().empty()) throw timestep.comparer->differs(timestep.progress.timestep, receipt.conflicts(0));
  std::map<BlockId, std::set<HolderId>> unconfirmed;
  for (const wire::UnconfirmedBlock& block : receipt.unconfirmed()) {
    unconfirmed[block.block()].insert(block.holders().begin(), block.holders().end());
    timestep.avoid.insert(block.holders().begin(), block.holders().end());
  }
  for (const wire::StoredBlock& block : blocks) {
    const auto lacking = unconfirmed.find(block.block());
    if (lacking == unconfirmed.end()) {
      timestep.progress.saved += timestep.unsaved.erase(block.block());
      continue;
    }
    for (const HolderId holder : block.replicas()) {
      if (!lacking->second.contains(holder)) sender_.note_early_copy(timestep.progress.timestep, block.block(), holder);
    }
  }
}

}  // namespace dlvr
