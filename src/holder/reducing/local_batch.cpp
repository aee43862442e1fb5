#include "holder/reducing/local_batch.h"

#include <spdlog/spdlog.h>

#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/tree_wire.h"

namespace dlvr {
namespace {

// A piece is worth a trip to a thread, and is a millisecond or two of work unless one block is more.
constexpr size_t kPieceBytes = 4 << 20, kMostBlocksPerPiece = 64;
constexpr size_t kMostBinsOnLoop = 4096;
// In a close view one block may fill the picture, so those that end after the second size are left for the next batch.
constexpr size_t kFullResultBytes = 4 << 20, kOverfullResultBytes = 32 << 20;

size_t level_bytes(const ReductionPlan& plan) {
  const size_t edge = (plan.tree.geometry().block >> plan.level) + 2 * kBorder;
  return sizeof(float) * edge * edge * edge;
}

IndexBox stored_box(const ReductionPlan& plan, BlockId leaf) {
  return plan.tree.voxels_of(plan.tree.leaf(leaf), plan.level, kBorder);
}

// A slab is in memory twice while it is read.
size_t slabs_for(size_t bytes, size_t room_bytes) { return bytes <= room_bytes ? 1 : 4 * bytes / room_bytes; }

TileSelection whole_tiles(const TileIndex& index, const std::vector<bool>& chosen) {
  TileSelection selection = index.everything();
  for (size_t tile = 0; tile < selection.size(); ++tile) {
    if (!chosen[tile]) selection[tile] = 0;
  }
  return selection;
}

}  // namespace

LocalBatch::LocalBatch(wire::ReduceBlocks order, Store& store, ScanBuffers& buffers, const Pace& pace,
                       size_t room_bytes)
    : order_(std::move(order)),
      plan_(order_.reduction(), tree_from_wire(order_.tree())),
      store_(store),
      buffers_(buffers),
      pace_(pace),
      block_bytes_(level_bytes(plan_)),
      blocks_per_piece_(
          std::clamp<size_t>(std::min(kPieceBytes, room_bytes) / block_bytes_ / plan_.inputs, 1, kMostBlocksPerPiece)),
      slabs_(slabs_for(plan_.inputs * block_bytes_, room_bytes)) {
  require_wire(std::cmp_equal(order_.fields_size(), plan_.inputs), "list of fields");
  if (!plan_.is_plain) {
    reply_.mutable_largest()->Resize(order_.reduction().ranges_size(), 0);
    reply_.mutable_smallest()->Resize(order_.reduction().ranges_size(), HUGE_VAL);
  }
  for (const wire::FieldBlocks& field : order_.fields()) {
    require_wire(std::ranges::equal(field.blocks().blocks(), order_.fields(0).blocks().blocks()), "list of blocks");
    for (const wire::SourcedBlocks& set : field.elsewhere()) {
      for (const BlockId block : set.blocks().blocks()) sources_[{keys_.size(), block}] = &set;
    }
    keys_.push_back(from_wire(field.blocks()));
  }
  for (const BlockKey& key : keys_[0]) require_wire(key.block < plan_.tree.leaf_count(), "block");
}

bool LocalBatch::is_small() const { return plan_.bins <= kMostBinsOnLoop; }

std::span<const BlockKey> LocalBatch::keys_of(size_t field, size_t piece) const {
  const auto rest = std::span(keys_[field]).subspan(piece * blocks_per_piece_);
  return rest.first(std::min(rest.size(), blocks_per_piece_));
}

std::optional<std::vector<const wire::Source*>> LocalBatch::sources_of(size_t field, const BlockKey& key) const {
  const auto set = sources_.find({field, key.block});
  if (set == sources_.end() || store_.has(key)) return std::nullopt;
  const auto& listed = set->second->sources();
  return std::vector<const wire::Source*>(listed.pointer_begin(), listed.pointer_end());
}

void LocalBatch::require_geometry(BlockId block, const TileSet& tiles) const {
  require_wire(tiles.index().grid().voxels() == stored_box(plan_, block), "geometry");
}

bool LocalBatch::needs_peers(size_t piece) const {
  for (size_t field = 0; may_fetch() && field < keys_.size(); ++field) {
    for (const BlockKey& key : keys_of(field, piece)) {
      if (sources_of(field, key)) return true;
    }
  }
  return false;
}

std::vector<LocalBatch::Errand> LocalBatch::errands(size_t piece) const {
  std::vector<Errand> errands;
  for (size_t field = 0; may_fetch() && field < keys_.size(); ++field) {
    for (const BlockKey& key : keys_of(field, piece)) {
      const auto sources = sources_of(field, key);
      if (!sources) continue;
      auto errand = std::ranges::find(errands, *sources, &Errand::sources);
      if (errand == errands.end() || sources->empty()) errand = errands.insert(errands.end(), {field, {}, *sources});
      errand->keys.push_back(key);
    }
  }
  return errands;
}

wire::ReadBlocks LocalBatch::request_for(const Errand& errand) const {
  wire::ReadBlocks request;
  for (const BlockKey& key : errand.keys) add_key(*request.mutable_blocks(), key);
  request.set_finest(plan_.level);
  request.set_coarsest(plan_.level);
  request.set_grant(order_.fields(static_cast<int>(errand.field)).grant());
  return request;
}

LocalBatch::Fetched LocalBatch::check_copies(const Errand& errand, const Parcel<wire::BlockCopies>& copies) const {
  if (copies.message.copies().empty()) throw Fault(FaultKind::not_found, "absent", "the holder has no such copy");
  const auto& [field, keys, sources] = errand;
  const Level level = plan_.level;
  Fetched fetched;
  auto bytes = copies.attachment.bytes();
  for (const wire::BlockCopy& copy : copies.message.copies()) {
    const auto key = std::ranges::find(keys, copy.block(), &BlockKey::block);
    require_wire(key != keys.end(), "block");
    const CodedCopy coded(plan_.tree, plan_.tree.leaf(key->block), copy, level, level, bytes);
    require_wire(fingerprint_of(coded.checksums()) == key->fingerprint, "fingerprint");
    const IndexBox box = stored_box(plan_, key->block);
    fetched.try_emplace({field, key->block}, TileSet::viewing(box, coded.checksums()[level], coded.levels()[level]),
                        copies.attachment);
  }
  pace_();
  return fetched;
}

std::unique_ptr<BlockReducer> LocalBatch::take_reducer() {
  {
    const std::scoped_lock lock(mutex_);
    if (!idle_reducers_.empty()) {
      std::unique_ptr<BlockReducer> reducer = std::move(idle_reducers_.back());
      idle_reducers_.pop_back();
      return reducer;
    }
  }
  return std::make_unique<BlockReducer>(plan_);
}

void LocalBatch::reduce(size_t piece, const Fetched& fetched) {
  const std::shared_ptr<ScanBuffers::ByField> buffers = buffers_.take();
  std::unique_ptr<BlockReducer> reducer = take_reducer();
  size_t index = piece * blocks_per_piece_;
  for (const BlockKey& key : keys_of(0, piece)) {
    if (is_full_) break;
    try {
      reduce_block(index++, fetched, *reducer, *buffers);
      take_result(key.block, *reducer);
    } catch (const Fault& fault) {
      if (is_stopped()) return;
      note_lacking(key.block, fault);
      reducer = take_reducer();
    }
  }
  pace_();
  const std::scoped_lock lock(mutex_);
  idle_reducers_.push_back(std::move(reducer));
}

void LocalBatch::reduce_block(size_t index, const Fetched& fetched, BlockReducer& reducer,
                              ScanBuffers::ByField& buffers) {
  const BlockId block = keys_[0][index].block;
  const Level level = plan_.level;
  const Pace go_on = [this] { pace(); };
  std::vector<TileSet> fields;
  for (size_t field = 0; field < keys_.size(); ++field) {
    const auto copy = fetched.find({field, block});
    fields.push_back(copy != fetched.end() ? copy->second.first : store_.open_tiles(keys_[field][index], level));
    require_geometry(block, fields.back());
  }
  const std::vector<bool> chosen = reducer.choose(block, fields);
  for (size_t field = 0; field < keys_.size(); ++field) {
    TileSet& tiles = fields[field];
    store_.scan_tiles(keys_[field][index], level, whole_tiles(tiles.index(), chosen), tiles, buffers[field], go_on);
  }
  reducer.reduce(block, fields, chosen, go_on);
}

void LocalBatch::take_result(BlockId block, BlockReducer& reducer) {
  const std::scoped_lock lock(mutex_);
  if (order_.reduction().has_columns()) {
    if (columns_.size() >= kOverfullResultBytes) return;
    reducer.append_to(columns_);
    is_full_ = columns_.size() >= kFullResultBytes;
  } else {
    if (!totals_) totals_.emplace(order_.reduction());
    reducer.move_into(*totals_);
  }
  for (int field = 0; field < reply_.largest_size(); ++field) {
    reply_.set_largest(field, std::max(reply_.largest(field), reducer.magnitudes(field).largest));
    reply_.set_smallest(field, std::min(reply_.smallest(field), reducer.magnitudes(field).smallest));
  }
  reply_.add_done(block);
}

void LocalBatch::note_lacking(BlockId block, const Fault& fault) {
  spdlog::debug("cannot reduce block {}: {}", block, fault.what());
  const std::scoped_lock lock(mutex_);
  reply_.add_lacking(block);
}

std::vector<TileSet> LocalBatch::read_slab(SlabScan& scan, const std::vector<bool>& chosen, const FetchTiles& fetch) {
  const Level level = plan_.level;
  const ChooseTiles choose = [chosen](const TileIndex& of) {
    return chosen.empty() ? of.nothing() : whole_tiles(of, chosen);
  };
  scan.peers_indices.resize(keys_.size());
  std::vector<TileSet> fields;
  for (size_t field = 0; field < keys_.size(); ++field) {
    const BlockKey& key = keys_[field][scan.piece];
    if (const auto sources = sources_of(field, key)) {
      wire::ReadTiles request;
      *request.mutable_of() = to_wire(key.of);
      *request.mutable_geometry() = to_wire(plan_.tree.geometry());
      request.set_grant(order_.fields(static_cast<int>(field)).grant());
      std::optional<CheckedTiles>& index = scan.peers_indices[field];
      Need need{brick_of(key, level), plan_.tree.leaf(key.block), choose};
      if (index) need.hold(*index);
      if (!need.is_met()) need = fetch(*sources, std::move(request), need);
      if (chosen.empty()) index = need.held;
      fields.push_back(need.held->tiles);
    } else {
      TileSet& tiles = fields.emplace_back(store_.open_tiles(key, level));
      require_geometry(key.block, tiles);
      store_.read_tiles(key, level, tiles.lacking(choose(tiles.index())), tiles);
    }
    pace();
  }
  return fields;
}

void LocalBatch::reduce_slab(SlabScan& scan, const FetchTiles& fetch) {
  const BlockId block = keys_[0][scan.piece].block;
  std::vector<bool>& left = scan.tiles_left;
  const bool is_first = !scan.reducer;
  try {
    if (is_first) {
      scan.reducer = take_reducer();
      left = scan.reducer->choose(block, read_slab(scan, {}, fetch));
    }
    std::vector<bool> slab(left.size());
    for (size_t tile = 0, count = 0; tile < left.size() && count * slabs_ < left.size(); ++tile) {
      if (!left[tile]) continue;
      slab[tile] = true;
      left[tile] = false;
      ++count;
    }
    scan.is_done = std::find(left.begin(), left.end(), true) == left.end();
    scan.reducer->reduce(block, read_slab(scan, slab, fetch), slab, [this] { pace(); }, is_first, scan.is_done);
    if (!scan.is_done) return;
    take_result(block, *scan.reducer);
    const std::scoped_lock lock(mutex_);
    idle_reducers_.push_back(std::move(scan.reducer));
  } catch (const Fault& fault) {
    scan.is_done = true;
    if (!is_stopped()) note_lacking(block, fault);
  }
  pace_();
}

void LocalBatch::pace() const {
  if (is_stopped()) throw stopped();
  pace_();
}

Parcel<wire::Reduced> LocalBatch::finish() {
  const std::scoped_lock lock(mutex_);
  Parcel<wire::Reduced> reply{std::move(reply_), Attachment::of(totals_ ? totals_->packed() : std::move(columns_))};
  idle_reducers_.clear();
  totals_.reset();
  return reply;
}

}  // namespace dlvr
