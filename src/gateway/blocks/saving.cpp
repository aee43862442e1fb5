#include "gateway/blocks/saving.h"

#include <fmt/format.h>

#include "common/net/parallel.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/outcomes.h"
#include "gateway/blocks/recording.h"
#include "gateway/blocks/replica_writer.h"
#include "image/packing/block_packer.h"

namespace dlvr {
namespace {

// As much as the largest single block with its margin.
constexpr int64_t kMaxUploadVoxels = int64_t{272} * 272 * 272;
constexpr int64_t kMaxUploadBlocks = 512;

// Passing on doubles a call's time. A gateway's link is about ten times a holder's, so it has room for the three
// copies of so many batches at once.
constexpr size_t kMostBatchesSentStraight = 3;

// The blocks of an upload that lie in one placement cube and share their replicas.
struct PreparedBlocks {
  CubeId cube = 0;
  Replicas recorded{};  // If they are saved already.
  BlockBatch batch;
};

void require_small(int64_t blocks, int64_t voxels) {
  if (blocks <= kMaxUploadBlocks && voxels <= kMaxUploadVoxels) return;
  throw Fault(
      FaultKind::too_large, "too_large",
      fmt::format("an upload may have {} blocks, and {} voxels with its margins", kMaxUploadBlocks, kMaxUploadVoxels));
}

std::vector<PreparedBlocks> prepare(const BlockTable& block_table, const Cubes& cubes, const UploadShape& shape,
                                    const std::string& upload) {
  std::map<std::pair<CubeId, Replicas>, std::vector<BlockId>> by_place;
  for (const BlockId block : shape.blocks())
    by_place[{cubes.of(block), block_table.replicas()[block]}].push_back(block);
  const std::span values(reinterpret_cast<const float*>(upload.data()), upload.size() / sizeof(float));
  std::vector<PreparedBlocks> all;
  for (const auto& [place, members] : by_place) {
    BlockBatch batch(block_table.key(), block_table.tree());
    for (const BlockId block : members) {
      const auto& [voxels, start] = shape.places.at(block);
      batch.add(block, voxels, values.subspan(start, voxels.count()));
    }
    all.push_back({place.first, place.second, std::move(batch)});
  }
  return all;
}

Fault other_content(BlockId block) {
  return {FaultKind::conflict, "other_content", fmt::format("block {} is already saved with other content", block)};
}

void require_no_other_content(const BlockTable& block_table, const BlockBatch& batch) {
  for (const PackedBlock& packed : batch.blocks) {
    const bool saved = is_saved(block_table.replicas()[packed.block]);
    if (saved && block_table.fingerprints()[packed.block] != packed.fingerprint) throw other_content(packed.block);
  }
}

// One batch's calls on holders. Both give the room that the holder has left.
class BatchCalls {
 public:
  BatchCalls(Roster& roster, BlockBatch& batch, bool is_link_busy, std::stop_token stop)
      : roster_(roster),
        order_(batch.order_to_take()),
        put_(std::move(batch.put)),
        voxels_(Attachment::of(std::move(batch.voxels))),
        stop_(std::move(stop)) {
    put_.set_wants_pass(is_link_busy && bytes() >= kLeastBytesToPass);
  }

  size_t bytes() const { return voxels_.size(); }
  bool is_passed_on() const { return put_.wants_pass(); }

  Async<uint64_t> put(HolderId holder) {
    require_not_stopped(stop_);
    const auto reply =
        co_await roster_.call<wire::Stored>(holder, put_, Lane::bulk, transfer_time(bytes()), voxels_, stop_);
    passes_[holder] = reply.message.pass();
    co_return reply.message.room_bytes();
  }

  Async<uint64_t> take(HolderId taker, HolderId giver, std::stop_token stop) {
    require_not_stopped(stop_);
    wire::TakeBlocks order = order_;
    order.set_giver(giver);
    order.set_pass(passes_.at(giver));
    const auto reply = co_await roster_.call<wire::Stored>(taker, std::move(order), Lane::bulk, transfer_time(bytes()),
                                                           Attachment(), stop);
    co_return reply.message.room_bytes();
  }

 private:
  Roster& roster_;
  wire::TakeBlocks order_;
  wire::PutBlocks put_;
  Attachment voxels_;
  std::stop_token stop_;
  std::map<HolderId, std::string> passes_;
};

// A block that is to be recorded, and what puts it on its holders.
struct Pending {
  BlockChange change;
  std::shared_ptr<ReplicaWriter> writer;
};

void add_cube(Context& context, const UploadTarget& target, PreparedBlocks prepared, const Replicas& preferred,
              std::vector<Pending>& pending) {
  BlockBatch& batch = prepared.batch;
  const bool is_link_busy = context.batches_being_saved > kMostBatchesSentStraight;
  const auto calls = std::make_shared<BatchCalls>(context.roster, batch, is_link_busy, target.permit.terms().stop);
  const auto writer = std::make_shared<ReplicaWriter>(context, std::bind_front(&BatchCalls::put, calls), calls->bytes(),
                                                      preferred, seed_of(target.key(), prepared.cube));
  if (calls->is_passed_on()) writer->pass_on(std::bind_front(&BatchCalls::take, calls));
  for (const PackedBlock& packed : batch.blocks)
    pending.push_back({{.block = packed.block,
                        .fingerprint = packed.fingerprint,
                        .summary = packed.summary,
                        .hash = packed.hash,
                        .seams = packed.seams},
                       writer});
}

// Gives their joint changes, once each is on three holders.
Async<std::vector<BlockChange>> spread(const UploadTarget& target, std::span<const Pending> blocks) {
  std::map<ReplicaWriter*, Replicas> replicas;
  std::vector<ReplicaWriter*> writers;
  for (const Pending& block : blocks) {
    if (replicas.try_emplace(block.writer.get()).second) writers.push_back(block.writer.get());
  }
  const std::stop_callback give_up(target.permit.terms().stop,
                                   [&writers] { std::ranges::for_each(writers, &ReplicaWriter::give_up); });
  const std::function spread_one = [&](size_t n) -> Async<> {
    const Replicas holders = co_await writers[n]->spread();
    replicas[writers[n]] = holders;
  };
  co_await for_each_index(writers.size(), writers.size(), spread_one);
  std::vector<BlockChange> changes;
  for (const Pending& block : blocks) {
    BlockChange& change = changes.emplace_back(block.change);
    change.replicas = replicas[block.writer.get()];
    change.is_joint = true;
  }
  co_return changes;
}

Async<> record_jointly(Context& context, const UploadTarget& target, std::vector<Pending> blocks) {
  while (!blocks.empty()) {
    std::vector<BlockChange> changes = co_await spread(target, blocks);
    const std::vector<Recorded> results = co_await record_upload(context, target, std::move(changes));
    std::vector<Pending> unrecorded;
    for (size_t n = 0; n < blocks.size(); ++n) {
      if (results[n].conflict) throw other_content(blocks[n].change.block);
      if (!results[n].done()) unrecorded.push_back(blocks[n]);
      for (const HolderId holder : results[n].unconfirmed) blocks[n].writer->reject(holder);
    }
    blocks = std::move(unrecorded);
  }
}

// Records them in rising order, as many at a time as fit one transaction. Of two uploads of the same blocks, the one
// that loses the first block in which they differ has then saved only what the other has too.
Async<> record_in_order(Context& context, const UploadTarget& target, std::vector<Pending> blocks) {
  std::map<uint32_t, std::vector<Pending>> pages;
  for (Pending& block : blocks) pages[block.change.block / kPageBlocks].push_back(std::move(block));
  for (auto page = pages.begin(); page != pages.end();) {
    std::vector<Pending> step;
    for (size_t n = 0; n < kPagesOfSummariesPerTxn && page != pages.end(); ++n, ++page)
      std::ranges::move(page->second, std::back_inserter(step));
    co_await record_jointly(context, target, std::move(step));
  }
}

Async<> withdraw(Context& context, TimestepKey timestep, std::span<const Pending> blocks) {
  std::map<ReplicaWriter*, std::vector<BlockKey>> by_writer;
  for (const Pending& block : blocks)
    by_writer[block.writer.get()].push_back({timestep, block.change.block, block.change.fingerprint});
  std::map<HolderId, std::vector<BlockKey>> copies;
  for (const auto& [writer, keys] : by_writer) {
    const auto on_late = [&context, keys = keys](HolderId holder) {
      spawn(context.node.loop(), mark_withdrawn(context, {{holder, keys}}));
    };
    for (const HolderId holder : writer->abandon(on_late)) std::ranges::copy(keys, std::back_inserter(copies[holder]));
  }
  return mark_withdrawn(context, std::move(copies));
}

size_t bytes_to_send(std::span<const Pending> blocks) {
  std::set<const ReplicaWriter*> writers;
  size_t bytes = 0;
  for (const Pending& block : blocks)
    bytes += writers.insert(block.writer.get()).second ? block.writer->bytes_to_send() : 0;
  return bytes;
}

// After a definite refusal it marks the copies that are left over, or a recovery would save them.
Async<> spread_and_commit(Context& context, const UploadTarget& target, std::vector<Pending> blocks) {
  std::shared_ptr<const void> turn;
  if (const auto& take_turn = target.permit.terms().turn_with_holders) turn = co_await take_turn(bytes_to_send(blocks));
  target.require_standing(context.catalog.directory());
  std::vector<BlockChange> changes = co_await spread(target, blocks);
  turn.reset();
  std::exception_ptr refusal;
  try {
    co_await record_in_order(context, target, std::move(blocks));
    co_return;
  } catch (const Fault& fault) {
    if (fault.kind == FaultKind::unavailable) throw;
    refusal = std::current_exception();
  }
  const BlockTable now = context.catalog.replica().block_table(*target.dataset, target.timestep);
  std::erase_if(changes, [&](const BlockChange& change) { return is_saved(now.replicas()[change.block]); });
  co_await mark_superseded(context, target.key(), std::move(changes));
  std::rethrow_exception(refusal);
}

// A want of holders or of the catalog is no definite refusal: the same bytes are likely to be sent again.
Async<> save_in_order(Context& context, UploadTarget target, std::vector<Pending> blocks) {
  const auto may_be_saved = std::make_shared<bool>();
  Terms& terms = target.permit.terms();
  terms.on_commit = [may_be_saved, tell_caller = terms.on_commit] {
    *may_be_saved = true;
    if (tell_caller) tell_caller();
  };
  std::exception_ptr failure;
  try {
    co_await spread_and_commit(context, target, blocks);
    co_return;
  } catch (const Fault& fault) {
    if (*may_be_saved || fault.kind != FaultKind::unavailable) throw;
    failure = std::current_exception();
  }
  co_await withdraw(context, target.key(), blocks);
  std::rethrow_exception(failure);
}

}  // namespace

Async<> spread_and_record(Context& context, const UploadTarget& target, std::shared_ptr<ReplicaWriter> replica_writer,
                          std::vector<BlockChange> changes) {
  std::vector<Pending> blocks;
  blocks.reserve(changes.size());
  for (const BlockChange& change : changes) blocks.push_back({change, replica_writer});
  co_await save_in_order(context, target, std::move(blocks));
}

UploadShape::UploadShape(const Dataset& dataset, const BlockTree& tree, BlockId first, BlockId last) {
  require_block(tree, first);
  require_block(tree, last);
  int64_t voxels = 0;
  if (dataset.refined) {
    if (last < first)
      throw Fault(FaultKind::bad_input, "bad_block", "a run of leaves goes from its lowest id to its highest");
    for (BlockId block = first; block <= last; ++block) {
      const IndexBox box = tree.voxels_of(tree.leaf(block), 0, kUploadMargin);
      places[block] = {box, static_cast<size_t>(std::exchange(voxels, voxels + box.count()))};
      require_small(std::ssize(places), voxels);
    }
  } else {
    const IndexBox blocks{tree.leaf(first).at, IndexBox::of(tree.leaf(last).at).high};
    if (is_empty(blocks))
      throw Fault(FaultKind::bad_input, "bad_block",
                  "a box runs from its lowest block to its highest, along each axis");
    const IndexBox box = tree.geometry().voxels_of(blocks, 0, kUploadMargin);
    voxels = box.count();
    require_small(blocks.count(), voxels);
    tree.for_each_leaf_in(0, blocks, [&](BlockId block, const TreeBox& /*leaf*/) { places[block] = {box}; });
  }
  bytes = voxels * sizeof(float);
}

std::vector<BlockId> UploadShape::blocks() const {
  const auto ids = std::views::keys(places);
  return {ids.begin(), ids.end()};
}

Async<> save_blocks(Context& context, Layouts& layouts, UploadTarget target, UploadShape shape, std::string upload) {
  if (upload.size() != shape.bytes) {
    throw Fault(FaultKind::bad_input, "bad_input",
                fmt::format("body: this block with its margin has {} bytes, not {}", shape.bytes, upload.size()));
  }
  co_await have_margins_judged_exactly(context, target);
  const BlockTable block_table = co_await context.block_table(target.dataset, target.timestep);
  target.require_standing(context.catalog.directory());
  const Cubes cubes(block_table.tree(), block_table.cluster_edge());
  const auto work = [&] { return prepare(block_table, cubes, shape, std::exchange(upload, {})); };
  std::vector<PreparedBlocks> prepared = co_await run_on(bulk_threads(), work);
  for (const PreparedBlocks& cube : prepared) require_no_other_content(block_table, cube.batch);

  const std::shared_ptr<const Layout> layout = co_await layouts.get(target.dataset, target.timestep);
  context.batches_being_saved += prepared.size();
  const std::shared_ptr<void> uncount(nullptr, [&](void*) { context.batches_being_saved -= prepared.size(); });
  std::vector<Pending> pending;
  for (PreparedBlocks& cube : prepared) {
    const Replicas preferred =
        is_saved(cube.recorded) ? cube.recorded : layout->preferred_replicas(block_table, cubes, cube.cube);
    add_cube(context, target, std::move(cube), preferred, pending);
  }
  co_await save_in_order(context, target, std::move(pending));
}

}  // namespace dlvr
