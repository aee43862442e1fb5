#include "gateway/blocks/box_reading.h"

#include <fmt/format.h>

#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/voxels.pb.h"
#include "common/volume/leaf_cut.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/hedged_read.h"
#include "gateway/blocks/reading.h"

namespace dlvr {
namespace {

// A batch is closed once its holder has so much to read.
constexpr size_t kBatchReadBytes = 4 << 20;
constexpr size_t kBatchesAtOnce = 32;

// Another holder is asked too after this long, and the time that a slow disk and link would take.
constexpr Duration kPatience = std::chrono::milliseconds(300);
constexpr double kPatientDiskBytesPerS = 40e6, kPatientLinkBytesPerS = 8e6;

// Blocks that have the same three holders.
struct Batch {
  Replicas replicas{};
  wire::CutBox request;
  size_t read_bytes = 0, cut_bytes = 0;
};

void add_block(Batch& batch, const BlockTable& table, const LevelBox& box, BlockId block) {
  if (batch.cut_bytes == 0) {
    batch.replicas = table.replicas()[block];
    *batch.request.mutable_geometry() = to_wire(table.tree());
    batch.request.set_tier(box.tier);
    batch.request.set_level(box.level);
    batch.request.mutable_low()->Add(box.voxels.low.begin(), box.voxels.low.end());
    batch.request.mutable_high()->Add(box.voxels.high.begin(), box.voxels.high.end());
  }
  add_key(*batch.request.mutable_blocks(), table.key_of(block));
  const LeafCut cut(table.tree(), block, box);
  batch.read_bytes += cut.leaf_bytes();
  batch.cut_bytes += cut.bytes();
}

void require_saved(const BlockTable& table, BlockId block) {
  if (is_saved(table.replicas()[block])) return;
  throw Fault(FaultKind::conflict, "not_ready", fmt::format("timestep: its block {} has not been saved", block));
}

std::vector<Batch> batches_for(const BlockTable& table, const LevelBox& box) {
  std::vector<Batch> batches;
  std::map<Replicas, size_t> open;
  for (const BlockId block : leaves_meeting(table.tree(), box)) {
    require_saved(table, block);
    const auto [entry, is_new] = open.try_emplace(table.replicas()[block], batches.size());
    if (is_new) batches.emplace_back();
    add_block(batches[entry->second], table, box, block);
    if (batches[entry->second].read_bytes >= kBatchReadBytes) open.erase(entry);
  }
  return batches;
}

Async<Attachment> cut_on(Context& context, HolderId holder, std::shared_ptr<const Batch> batch) {
  const auto reply =
      co_await context.roster.fetch<wire::BoxCut>(holder, batch->request, transfer_time(batch->read_bytes));
  require_wire(reply.attachment.size() == batch->cut_bytes, "attachment");
  co_return reply.attachment;
}

class BoxReader {
 public:
  BoxReader(Context& context, DatasetPtr dataset, uint32_t timestep, const LevelBox& box)
      : context_(context), dataset_(std::move(dataset)), timestep_(timestep), box_(box) {}

  Async<std::string> read(std::function<void()> still_wanted) {
    co_await context_.tree(dataset_, timestep_, FaultKind::conflict);
    const BlockTable table = co_await context_.block_table(dataset_, timestep_);
    const auto plan = [&] {
      bytes_.resize(box_.bytes());
      paste_.emplace(table.tree(), box_, std::span(reinterpret_cast<float*>(bytes_.data()), box_.voxels.count()));
      return batches_for(table, box_);
    };
    std::vector<Batch> batches = co_await run_on(bulk_threads(), plan);
    const std::function read_batch = [&](size_t n) -> Async<> {
      still_wanted();
      const auto batch = std::make_shared<const Batch>(std::move(batches[n]));
      if (!co_await try_batch(batch)) co_return;
      // Each holder may lack another of the blocks, or repair may have moved them.
      const Freshness places = co_await context_.catalog.catch_up_unless_down();
      for (const BlockId block : batch->request.blocks().blocks()) co_await read_alone(block, places);
    };
    co_await for_each_index(batches.size(), kBatchesAtOnce, read_batch);
    const auto finish = [&] { paste_->finish(); };
    if (table.tree().finest_tier() > box_.tier) co_await run_on(bulk_threads(), finish);
    co_return std::move(bytes_);
  }

 private:
  // Gives the problem, if no holder could cut it.
  Async<std::optional<std::string>> try_batch(std::shared_ptr<const Batch> batch) {
    Replicas order = batch->replicas;
    std::ranges::rotate(order, order.begin() + scramble(batch->request.blocks().blocks(0)) % kCopies);
    std::ranges::stable_partition(order, [&](HolderId holder) { return context_.node.fleet().is_live(holder); });
    const double slow_s = batch->read_bytes / kPatientDiskBytesPerS + batch->cut_bytes / kPatientLinkBytesPerS;
    const std::function ask = [&context = context_, batch](HolderId holder) { return cut_on(context, holder, batch); };
    Attachment cut;
    try {
      cut = co_await hedged_read(context_, order, batch->cut_bytes, kPatience + from_seconds(slow_s), ask);
    } catch (const Fault& fault) {
      co_return fault.what();
    }
    const auto work = [&] { paste(*batch, cut); };
    co_await run_on(bulk_threads(), work);
    co_return std::nullopt;
  }

  Async<> read_alone(BlockId block, Freshness places) {
    const BlockTable table = co_await context_.block_table(dataset_, timestep_);
    require_saved(table, block);
    const auto batch = std::make_shared<Batch>();
    add_block(*batch, table, box_, block);
    const auto problem = co_await try_batch(batch);
    if (!problem) co_return;
    const auto spares = co_await find_spares(context_, table.tree(), table.key_of(block), batch->replicas);
    if (spares) {
      batch->replicas = *spares;
      const auto their_problem = co_await try_batch(batch);
      if (!their_problem) co_return;
    }
    throw no_live_copy(block, *problem, places);
  }

  void paste(const Batch& batch, const Attachment& cut) {
    std::span from(reinterpret_cast<const float*>(cut.bytes().data()), cut.size() / sizeof(float));
    for (const BlockId block : batch.request.blocks().blocks()) paste_->add(block, from);
  }

  Context& context_;
  const DatasetPtr dataset_;
  const uint32_t timestep_;
  const LevelBox box_;
  std::string bytes_;
  std::optional<BoxPaste> paste_;
};

}  // namespace

Async<std::string> read_box(Context& context, DatasetPtr dataset, uint32_t timestep, LevelBox box,
                            std::function<void()> still_wanted) {
  BoxReader reader(context, dataset, timestep, box);
  try {
    co_return co_await reader.read(std::move(still_wanted));
  } catch (const Fault& fault) {
    if (fault.reason == "not_ready") throw context.denial(fault, dataset);
    throw;
  }
}

}  // namespace dlvr
