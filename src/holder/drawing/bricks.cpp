#include "holder/drawing/bricks.h"

#include <spdlog/spdlog.h>

#include "common/base/page_pool.h"
#include "common/volume/block_tree.h"
#include "image/render/tile_source.h"

namespace dlvr {
namespace {

constexpr size_t kChoosersKept = 128;
// A task can wait for this much fresh memory. A holder that is never idle would otherwise decode its regions for ever.
constexpr size_t kQuicklyTouchedBytes = 2 << 20;

// Fitting a decoded brick to a transfer function takes this share of the time that decoding it would.
constexpr double kWarmShare = 0.05;
// However small a brick is, that takes as long as decoding this much, and about as much memory.
constexpr double kBytesPerBrick = 2 << 10;

// Up to this size a brick takes little more memory than its tiles and their index would.
constexpr size_t kTinyBrickBytes = 4 << 10;

struct Decoded {
  IndexBox voxels;  // Of the whole level.
  uint64_t raw_checksum = 0;
  std::shared_ptr<const Brick> brick;
  // Null and empty if it has all the tiles.
  std::shared_ptr<const TileIndex> index;
  TileSelection depths;
};

ItemKey item_of(const BrickKey& key) {
  if (key.region) return RegionKey{key.of, key.region, key.corner, key.fingerprint};
  if (key.part != kWholeBlock) return PartKey{key.of, key.corner, key.part, key.fingerprint};
  return BlockKey{key.of, key.corner, key.fingerprint};
}

// The voxels that the store should have of a level.
IndexBox stored_voxels(const Job& job, const Fetch& fetch, Level level) {
  return BlockTree(job.subject->geometry).voxels_of(fetch.stored, level, kBorder);
}

// A task's geometry may not be the one that the copy was cut from, and a part may have fewer bits than it asks for.
bool fits(const Store& store, const Job& job, const Fetch& fetch, const IndexBox& voxels, uint64_t raw_checksum) {
  const BrickKey& key = fetch.key;
  return voxels == stored_voxels(job, fetch, key.level) &&
         (key.part == kWholeBlock || store.has_bits(item_of(key), key.level, raw_checksum, key.bits));
}

bool fits(const Store& store, const Job& job, const Fetch& fetch, const TileIndex& index) {
  return fits(store, job, fetch, index.grid().voxels(), index.raw_checksum());
}

void require_fit(const Store& store, const Job& job, const Fetch& fetch, const TileSet& tiles) {
  if (!fits(store, job, fetch, tiles.index()))
    throw Fault(FaultKind::not_found, "absent", "the copy has another geometry, or too few bits");
}

Geometry geometry_of(const Job& job, const Fetch& fetch) {
  return BlockTree(job.subject->geometry).geometry(fetch.stored.tier);
}

size_t whole_bytes(const Fetch& fetch) { return fetch.brick_bytes / sizeof(float) * voxel_bytes(fetch.key.bits); }

// With its cells, and a voxel more at each face of the volume.
size_t room_for(const IndexBox& box, int bits) {
  const size_t voxels = size_t{1} * (box.size(0) + 2) * (box.size(1) + 2) * (box.size(2) + 2);
  return voxel_bytes(bits) * voxels + voxels / 4;
}

}  // namespace

// What a fetch keeps in memory until it is drawn.
struct BrickReader::Held {
  std::shared_ptr<const Brick> brick;  // If the cache had one that will do.
  std::shared_ptr<const TileSet> tiles;
  TileSelection wanted;
  std::once_flag decoding;
};

BrickReader::BrickReader(Store& store, BrickCache& brick_cache, bool is_short_of_memory)
    : store_(store), cache_(brick_cache), is_short_of_memory_(is_short_of_memory) {
  store.listen([&brick_cache](const StoreChange& change) {
    for (const BlockKey& block : change.blocks_removed) brick_cache.forget(brick_of(block, 0));
    for (const RegionKey& region : change.regions_removed) brick_cache.forget(brick_of(region, 0));
    for (const PartKey& part : change.parts_removed)
      brick_cache.forget({part.of, 0, 0, part.block, part.content, static_cast<Part>(part.octant)});
  });
}

std::shared_ptr<const TileChooser> BrickReader::chooser_for(const Job& job, const Fetch& fetch) {
  const std::scoped_lock lock(mutex_);
  const ChooserKey wanted{job.subject, fetch.is_of_colours, fetch.drawn.depth, fetch.drawn.tier};
  for (const auto& [key, chooser] : recent_choosers_) {
    if (key == wanted) return chooser;
  }
  if (recent_choosers_.size() == kChoosersKept) recent_choosers_.pop_back();
  auto chooser = make_chooser(*job.subject, fetch);
  recent_choosers_.emplace_front(wanted, chooser);
  return chooser;
}

bool BrickReader::is_decoded_as_read(const Fetch& fetch) const {
  return fetch.brick_bytes <= kTinyBrickBytes && fetch.key.bits == kEveryBit && !is_short_of_memory_;
}

// The fresh pages of a kept brick can stall a slow holder for seconds, and a few bits are quickly decoded again.
bool BrickReader::is_worth_keeping(const Fetch& fetch) const {
  const BrickKey& key = fetch.key;
  if (key.bits < kEveryBit && key.level < kCoarsest && whole_bytes(fetch) >= kQuicklyTouchedBytes) return false;
  return fetch.is_large() && cache_.wants_decoded(fetch.key, std::max(whole_bytes(fetch), kLargeBrickBytes));
}

TileSelection BrickReader::choose(const Job& job, const Fetch& fetch, const TileIndex& index) {
  if (job.is_prefetch) return index.all_for(fetch.key.bits);
  const Task& task = job.task;
  return chooser_for(job, fetch)
      ->choose(index, fetch.key.level, fetch.drawn.places, {task.first_stripe, task.end_stripe, task.stripes},
               fetch.key.bits);
}

void BrickReader::hold(const Job& job, const Fetch& fetch, TileSet tiles, Held& held) {
  if (!held.tiles || held.tiles->shared_index() != tiles.shared_index())
    held.wanted = choose(job, fetch, tiles.index());
  held.tiles = std::make_shared<const TileSet>(std::move(tiles));
}

void BrickReader::take_from_cache(const Job& job, const Fetch& fetch, Held& held) {
  const std::optional<Loaded> kept = cache_.find(fetch.key, BrickForm::coded);
  const auto cached = kept ? std::static_pointer_cast<const TileSet>(kept->data) : nullptr;
  if (!cached || cached == held.tiles || !fits(store_, job, fetch, cached->index())) return;
  if (held.tiles) {
    TileSet both = *held.tiles;
    both.merge(*cached);
    return hold(job, fetch, std::move(both), held);
  }
  held.tiles = cached;
  held.wanted = choose(job, fetch, cached->index());
}

FetchState BrickReader::state_of(const Job& job, const Fetch& fetch, const Held& held) const {
  if (held.brick) return {0, kBytesPerBrick + kWarmShare * whole_bytes(fetch)};
  const bool is_kept = is_worth_keeping(fetch);
  if (job.keeps_decoded && !is_kept) return {0};
  if (!held.tiles) return {std::nullopt, 0, is_kept};
  const TileSet& tiles = *held.tiles;
  const bool is_through = covers(tiles.depths(), held.wanted) && !job.keeps_decoded;
  return {is_through ? 0 : std::max<size_t>(bytes_of(tiles.lacking(held.wanted)), 1),
          kBytesPerBrick + voxel_bytes(fetch.key.bits) * tiles.index().crop_to(held.wanted).count(), is_kept};
}

void BrickReader::take_decoded(const Job& job, const Fetch& fetch, Held& held) {
  const std::optional<Loaded> kept = cache_.find(fetch.key, BrickForm::decoded);
  if (!kept) return;
  const auto& decoded = *static_cast<const Decoded*>(kept->data.get());
  const auto serves = [&] { return covers(decoded.depths, choose(job, fetch, *decoded.index)); };
  if (fits(store_, job, fetch, decoded.voxels, decoded.raw_checksum) &&
      (!decoded.index || (!job.is_prefetch && serves())))
    held.brick = decoded.brick;
}

FetchState BrickReader::look_up(const Job& job, Fetch& fetch) {
  const auto held = std::make_shared<Held>();
  fetch.workspace = held;
  take_decoded(job, fetch, *held);
  if (!held->brick && !is_decoded_as_read(fetch)) take_from_cache(job, fetch, *held);
  return state_of(job, fetch, *held);
}

void BrickReader::read(ReadStep& step) {
  const Time until = Clock::now() + from_seconds(ReadStep::kSeconds);
  Store::OpenPack last;
  for (BrickRead* next = &step;; next = &step.further[step.further_read++]) {
    const Job& job = *step.job;
    Held& held = *static_cast<Held*>(next->fetch->workspace.get());
    try {
      is_decoded_as_read(*next->fetch) ? read_tiny(job, *next, last, held)
                                       : read_tiles(job, *next, step.most_bytes, last, held);
    } catch (const Fault& fault) {
      spdlog::debug("cannot read: {}", fault.what());
      next->failure = failure_of(fault);
      return;
    }
    next->state = state_of(job, *next->fetch, held);
    if (step.further_read == step.further.size() || job.cancelled || Clock::now() > until) return;
  }
}

void BrickReader::read_tiny(const Job& job, BrickRead& read, Store::OpenPack& last, Held& held) {
  const Fetch& fetch = *read.fetch;
  take_decoded(job, fetch, held);
  if (held.brick) return;
  const TileSet tiles = store_.open_tiles(item_of(fetch.key), fetch.key.level, &last);
  require_fit(store_, job, fetch, tiles);
  read.bytes = tiles.index().coded_bytes();
  held.brick = decode_brick(geometry_of(job, fetch), fetch.key.level, tiles, tiles.depths(), kEveryBit);
  offer_decoded(fetch, tiles, tiles.depths(), held.brick);
}

void BrickReader::read_tiles(const Job& job, BrickRead& read, size_t most_bytes, Store::OpenPack& last, Held& held) {
  const Fetch& fetch = *read.fetch;
  const ItemKey item = item_of(fetch.key);
  take_from_cache(job, fetch, held);
  if (!held.tiles) {
    TileSet tiles = store_.open_tiles(item, fetch.key.level, &last);
    require_fit(store_, job, fetch, tiles);
    read.bytes =
        tiles.depths().front() ? tiles.index().coded_bytes() : TileIndex::bytes_for(tiles.index().grid().voxels());
    hold(job, fetch, std::move(tiles), held);
  } else if (std::vector<TilePiece> pieces = held.tiles->lacking(held.wanted); !pieces.empty()) {
    size_t count = 0;
    while (count < pieces.size() && read.bytes < most_bytes) read.bytes += pieces[count++].size;
    TileSet tiles = *held.tiles;
    store_.read_tiles(item, fetch.key.level, std::span(pieces).first(count), tiles);
    require_fit(store_, job, fetch, tiles);
    hold(job, fetch, std::move(tiles), held);
  } else if (job.keeps_decoded) {
    keep_decoded(job, fetch, held);
  }
  if (read.bytes > 0)
    cache_.offer(fetch.key, BrickForm::coded, {held.tiles, held.tiles->memory_bytes(), fetch.is_large()});
}

TileSet BrickReader::tiles_for(const BrickKey& key, const std::function<TileSelection(const TileIndex&)>& choose) {
  cache_.note_use(key);
  const std::optional<Loaded> kept = cache_.find(key, BrickForm::coded);
  TileSet tiles = kept ? *static_cast<const TileSet*>(kept->data.get()) : store_.open_tiles(item_of(key), key.level);
  const std::vector<TilePiece> pieces = tiles.lacking(choose(tiles.index()));
  if (kept && pieces.empty()) return tiles;
  store_.read_tiles(item_of(key), key.level, pieces, tiles);
  const bool is_large = sizeof(float) * tiles.index().grid().voxels().count() >= kLargeBrickBytes;
  cache_.offer(key, BrickForm::coded, {std::make_shared<const TileSet>(tiles), tiles.memory_bytes(), is_large});
  return tiles;
}

// Fresh memory can cost thirty times as much as decoding into it. So a large brick is kept only once the pool has pages
// for it and for the next tasks' bricks. It gets them while no task waits, a little at each step.
void BrickReader::keep_decoded(const Job& job, const Fetch& fetch, Held& held) {
  constexpr size_t kBricksOfTasks = 2;
  const TileSet& tiles = *held.tiles;
  const int bits = fetch.key.bits;
  const IndexBox block = geometry_of(job, fetch).voxels_of(IndexBox::of({}), 0, kBorder);
  const size_t largest = std::max(room_for(stored_voxels(job, fetch, fetch.key.region), bits), room_for(block, bits));
  if (PagePool::shared().stock_up(kBricksOfTasks * largest + room_for(tiles.index().grid().voxels(), bits))) return;
  held.brick = decode_brick(geometry_of(job, fetch), fetch.key.level, tiles, held.wanted, bits);
  held.brick->fine_cells();
  offer_decoded(fetch, tiles, held.wanted, held.brick);
}

void BrickReader::offer_decoded(const Fetch& fetch, const TileSet& tiles, const TileSelection& depths,
                                const std::shared_ptr<const Brick>& brick) {
  const TileIndex& index = tiles.index();
  const auto decoded = std::make_shared<Decoded>(index.grid().voxels(), index.raw_checksum(), brick);
  if (!covers(depths, index.all_for(fetch.key.bits))) decoded->index = tiles.shared_index(), decoded->depths = depths;
  cache_.offer(fetch.key, BrickForm::decoded, {decoded, memory_bytes(*brick) + index.memory_bytes(), fetch.is_large()});
}

bool BrickReader::keeps_at_once(const Fetch& fetch, size_t bytes) const {
  const bool is_quick = !fetch.is_large() || (fetch.key.region && fetch.brick_bytes < kQuicklyTouchedBytes);
  return is_quick && cache_.wants_decoded(fetch.key, bytes);
}

// One that is to be kept gets all the tiles that are at hand, so that it serves other views too.
std::shared_ptr<const Brick> BrickReader::decode(const Job& job, const Fetch& fetch, const Held& held) {
  if (held.brick) return held.brick;
  const Geometry geometry = geometry_of(job, fetch);
  const TileSet& tiles = *held.tiles;
  if (tiles.index().crop_to(held.wanted).count() == 0) return nullptr;
  const int bits = fetch.key.bits;
  TileSelection depths = tiles.depths();
  std::ranges::replace_if(depths, [least = sections_for(bits)](int depth) { return depth < least; }, 0);
  if (!keeps_at_once(fetch, room_for(tiles.index().crop_to(depths), bits)))
    return decode_brick(geometry, fetch.key.level, tiles, held.wanted, bits);
  auto brick = decode_brick(geometry, fetch.key.level, tiles, depths, bits);
  offer_decoded(fetch, tiles, depths, brick);
  return brick;
}

BrickReader::Held& BrickReader::decoded(const Job& job, const Fetch& fetch) {
  Held& held = *static_cast<Held*>(fetch.workspace.get());
  if (is_decoded_as_read(fetch)) return held;
  std::call_once(held.decoding, [&] {
    held.brick = decode(job, fetch, held);
    held.tiles.reset();
  });
  return held;
}

void BrickReader::decode_ahead(const Job& job, const Fetch& fetch) {
  if ((is_short_of_memory_ && fetch.is_large()) || is_decoded_as_read(fetch)) return;
  try {
    decoded(job, fetch);
  } catch (const Fault& fault) {
    spdlog::debug("cannot decode: {}", fault.what());
  }
}

std::vector<Scene> BrickReader::scenes_for(Job& job) {
  std::vector<std::shared_ptr<const Brick>> bricks;
  if (job.borrowed) {
    bricks = job.borrowed(job);
    job.fetch_of_block = bricks_of(*job.subject, job.task).use_of_block;
  } else {
    bricks.reserve(job.fetches.size());
    for (const Fetch& fetch : job.fetches) bricks.push_back(std::move(decoded(job, fetch).brick));
  }
  auto use = job.fetch_of_block.begin();
  auto level = job.task.levels->begin();
  auto faces = job.task.tier_faces.begin();
  std::vector<Scene> scenes;
  for (const TreeRange& range : job.task.scenes) {
    Scene& scene = scenes.emplace_back(range.places);
    scene.bricks.resize(range.places.count());
    if (job.subject->colours) scene.colours.resize(scene.bricks.size());
    if (!job.task.tier_faces.empty()) scene.tier_faces.resize(scene.bricks.size());
    for (size_t n = 0; n < scene.bricks.size(); ++n, ++use, ++level) {
      if (*level != kMissing && faces != job.task.tier_faces.end()) scene.tier_faces[n].bits = *faces++;
      if (*use == TaskBricks::kNone) continue;
      scene.bricks[n] = bricks[*use];
      if (job.subject->colours) scene.colours[n] = bricks[bricks.size() / 2 + *use];
    }
  }
  return scenes;
}

}  // namespace dlvr
