// The reading half of Store. Every byte is checked before it is handed out.
#include <spdlog/spdlog.h>

#include <bit>
#include <cstring>
#include <ranges>

#include "common/base/huge_pages.h"
#include "common/tiles/coded_level.h"
#include "holder/store/disk_faults.h"
#include "holder/store/dithered_level.h"
#include "holder/store/store.h"

namespace dlvr {
namespace {

constexpr int kFailedVerificationsToUnlist = 3;

// A level up to this size is read whole, with its index: a second call would cost more than it saves.
constexpr size_t kSmallLevelBytes = 32 << 10;

// Pieces this close are read in one call, up to a length that stays in a core's own cache.
constexpr size_t kBridgedGapBytes = 32 << 10, kLongestRunBytes = 512 << 10;

bool is_missing(const Fault& fault) { return fault.kind == FaultKind::not_found; }

// Runs a check of coded bytes.
template <class Check>
bool passes(Check check) {
  try {
    check();
    return true;
  } catch (const Fault&) {
    return false;
  }
}

Voxels blank(Level level, const IndexBox& box) {
  Voxels voxels{level, box, {}};
  reserve_huge(voxels.values, box.count());
  voxels.values.resize(box.count());
  return voxels;
}

std::span<std::byte> grow(std::string& bytes, size_t more) {
  if (bytes.size() + more > bytes.capacity()) reserve_huge(bytes, bytes.size() + more);
  bytes.resize(bytes.size() + more);
  return std::as_writable_bytes(std::span(bytes)).last(more);
}

size_t end_of(const TilePiece& piece) { return piece.offset + piece.size; }

// The first few, which are read in one call.
std::span<const TilePiece> first_run(std::span<const TilePiece> pieces) {
  size_t count = 1;
  while (count < pieces.size() && pieces[count].offset <= end_of(pieces[count - 1]) + kBridgedGapBytes &&
         end_of(pieces[count]) <= pieces[0].offset + kLongestRunBytes)
    ++count;
  return pieces.first(count);
}

}  // namespace

Store::Place Store::place_of(const ItemKey& key, Level level) const {
  std::optional<Place> place = index_.find(key);
  if (!place || level < std::min(key.finest, kCoarsest) || level > kCoarsest) {
    throw Fault(FaultKind::not_found, "absent", "the holder has no such copy");
  }
  return std::move(*place);
}

void Store::read_copy(const ItemKey& key, Level level, const std::function<bool(const Place&, File&)>& read,
                      OpenMode mode, OpenPack* last) {
  for (Place place = place_of(key, level);;) {
    const auto open_and_read = [&] {
      OpenPack open = last ? std::exchange(*last, {}) : OpenPack();
      if (open.pack != place.pack) open = {place.pack, folder_.open(*place.pack, mode)};
      failed_reads_ += !open.file;
      const bool is_read = open.file && read(place, *open.file);
      if (is_read && last) *last = std::move(open);
      return is_read;
    };
    try {
      if (on_disk([&] { return with_second_try(open_and_read); })) return;
    } catch (const MediaFault&) {
      ++failed_reads_;
      const std::lock_guard lock(doubting_);
      failed_verifications_.try_emplace(key);
      throw;
    }
    discard(key, place);
    // It may only have moved, as when it is converted.
    const std::optional<Place> moved = index_.find(key);
    if (!moved) throw Fault(FaultKind::not_found, "damaged", "the holder's copy is damaged");
    place = *moved;
  }
}

bool Store::read_bytes(const Place& place, File& file, Level level, uint64_t start, std::span<std::byte> bytes) {
  bytes_read_ += bytes.size();
  place.pack->prefetch_around(file, place.slot, level);
  return start + bytes.size() <= place.bytes(level) &&
         file.read(place.pack->offset_of(place.slot, level) + start, bytes);
}

bool Store::read_floats(const Place& place, File& file, Level level, std::span<float> values) {
  const uint64_t sum = place.item().checksums[level];
  if (!place.pack->table.tiled)
    return read_bytes(place, file, level, 0, std::as_writable_bytes(values)) && checksum(std::as_bytes(values)) == sum;
  std::string coded;
  const std::span<std::byte> bytes = grow(coded, place.bytes(level));
  if (!read_bytes(place, file, level, 0, bytes)) return false;
  if (place.pack->table.dithered) return decode_dithered_level(place.box(level), sum, bytes, values, recoding_pace_);
  return passes([&] { decode_level(place.box(level), sum, bytes, values, recoding_pace_); });
}

// Appends nothing unless it succeeds.
bool Store::read_coded(const Place& place, File& file, Level level, std::string& bytes) {
  if (!place.pack->table.is_current()) {
    Voxels voxels = blank(level, place.box(level));
    if (!read_floats(place, file, level, voxels.values)) return false;
    encode_level(voxels.box, voxels.values, bytes, [&] { voxels.values = std::vector<float>(); }, recoding_pace_);
    return true;
  }
  size_t size = bytes.size();
  const std::shared_ptr<void> trim(nullptr, [&](void*) { bytes.resize(size); });
  const std::span<std::byte> coded = grow(bytes, place.bytes(level));
  const bool whole = read_bytes(place, file, level, 0, coded) &&
                     passes([&] { check_level(place.box(level), place.item().checksums[level], coded); });
  if (whole) size = bytes.size();
  return whole;
}

bool Store::read_pieces(const Place& place, File& file, Level level, std::span<const TilePiece> pieces,
                        TileSet& tiles) {
  thread_local std::string run;
  std::string bytes;
  reserve_huge(bytes, dlvr::bytes_of(pieces));
  std::vector<std::span<const TilePiece>> runs;
  for (auto rest = pieces; !rest.empty(); rest = rest.subspan(runs.back().size())) runs.push_back(first_run(rest));
  // The disk then has them all in flight, and need not wait for each call.
  for (const auto some : std::span(runs).first(runs.size() > 1 ? runs.size() : 0))
    file.prefetch(place.pack->offset_of(place.slot, level) + some.front().offset,
                  end_of(some.back()) - some.front().offset);
  for (const auto some : runs) {
    const size_t start = some.front().offset, size = end_of(some.back()) - start;
    run.resize(std::max(run.size(), size));
    if (!read_bytes(place, file, level, start, std::as_writable_bytes(std::span(run)).first(size))) return false;
    for (const TilePiece& piece : some) bytes.append(run, piece.offset - start, piece.size);
  }
  return passes([&] { tiles.add(pieces, std::move(bytes)); });
}

Voxels Store::read(const ItemKey& key, Level level) {
  Voxels voxels;
  read_copy(key, level, [&](const Place& place, File& file) {
    voxels = blank(level, place.box(level));
    return read_floats(place, file, level, voxels.values);
  });
  return voxels;
}

Voxels Store::read(const ItemKey& key, Level level, const IndexBox& box) {
  TileSet tiles = open_tiles(key, level);
  if (box.count() <= 0 || !tiles.index().grid().voxels().contains(box)) return read(key, level);
  read_tiles(key, level, tiles.lacking(tiles.index().all_of(box)), tiles);
  Voxels voxels = blank(level, box);
  tiles.decode(tiles.index().all_of(box), box, voxels.values);
  return voxels;
}

TileSet Store::open_tiles(const ItemKey& key, Level level, OpenPack* last) {
  std::optional<TileSet> tiles;
  const auto read = [&](const Place& place, File& file) {
    const IndexBox box = place.box(level);
    const uint64_t sum = place.item().checksums[level];
    std::string bytes;
    if (!place.pack->table.is_current())
      return read_coded(place, file, level, bytes) && passes([&] { tiles.emplace(box, sum, std::move(bytes)); });
    const bool is_small = place.bytes(level) <= kSmallLevelBytes;
    const std::span<std::byte> front = grow(bytes, is_small ? place.bytes(level) : TileIndex::bytes_for(box));
    return read_bytes(place, file, level, 0, front) && passes([&] {
             is_small ? tiles.emplace(box, sum, std::move(bytes))
                      : tiles.emplace(std::make_shared<const TileIndex>(box, sum, front));
           });
  };
  read_copy(key, level, std::cref(read), OpenMode::read, last);
  return std::move(*tiles);
}

void Store::read_tiles(const ItemKey& key, Level level, std::span<const TilePiece> pieces, TileSet& tiles) {
  if (pieces.empty()) return;
  read_copy(key, level, [&](const Place& place, File& file) {
    return (place.pack->table.is_current() && read_pieces(place, file, level, pieces, tiles)) ||
           read_all_tiles(place, file, level, tiles);
  });
}

void Store::scan_tiles(const ItemKey& key, Level level, const TileSelection& wanted, TileSet& tiles, ScanBuffer& buffer,
                       const Pace& pace) {
  if (covers(tiles.depths(), wanted)) return;
  if (const size_t size = tiles.index().coded_bytes(); size > buffer.size) {
    buffer = {};
    buffer = {std::make_unique_for_overwrite<std::byte[]>(std::bit_ceil(size)), std::bit_ceil(size)};
    advise_huge(buffer.bytes.get(), buffer.size);
  }
  const std::span<std::byte> coded(buffer.bytes.get(), buffer.size);
  const auto scan = [&](const Place& place, File& file) {
    const std::vector<TilePiece> pieces = tiles.lacking(wanted);
    for (std::span rest(pieces); !rest.empty(); pace()) {
      const auto some = first_run(rest);
      const size_t start = some.front().offset;
      if (!read_bytes(place, file, level, start, coded.subspan(start, end_of(some.back()) - start)) ||
          !passes([&] { tiles.add_in_place(some, coded); }))
        return false;
      rest = rest.subspan(some.size());
    }
    return true;
  };
  read_copy(key, level, [&](const Place& place, File& file) {
    return (place.pack->table.is_current() && scan(place, file)) || read_all_tiles(place, file, level, tiles);
  });
}

// An index may be that of another coding of the same voxels, so only the copy's own can tell of damage.
bool Store::read_all_tiles(const Place& place, File& file, Level level, TileSet& tiles) {
  std::string bytes;
  if (!read_coded(place, file, level, bytes)) return false;
  tiles = TileSet(place.box(level), place.item().checksums[level], std::move(bytes));
  return true;
}

std::optional<LevelChecksums> Store::append(const ItemKey& key, Level finest, Level coarsest, std::string& bytes) {
  const size_t old_size = bytes.size();
  try {
    const LevelChecksums checksums = place_of(key, finest).item().checksums;
    for (Level level = finest; level <= coarsest; ++level) {
      const std::vector<float> values = read(key, level).values;
      bytes.append(reinterpret_cast<const char*>(values.data()), sizeof(float) * values.size());
    }
    return checksums;
  } catch (const Fault& fault) {
    bytes.resize(old_size);
    if (!is_missing(fault)) throw;
    return std::nullopt;
  }
}

std::optional<PackItem> Store::append_coded(const ItemKey& key, Level finest, Level coarsest, std::string& bytes) {
  const size_t old_size = bytes.size();
  try {
    PackItem item = place_of(key, finest).item();
    item.coded_bytes = {};
    for (Level level = finest; level <= coarsest; ++level) {
      const size_t start = bytes.size();
      read_copy(key, level, [&](const Place& place, File& file) { return read_coded(place, file, level, bytes); });
      item.coded_bytes[level] = bytes.size() - start;
    }
    return item;
  } catch (const Fault& fault) {
    bytes.resize(old_size);
    if (!is_missing(fault)) throw;
    return std::nullopt;
  }
}

uint64_t Store::bytes_of(const ItemKey& key, Level finest, Level coarsest) const {
  const auto place = index_.find(key);
  return place ? place->pack->bytes(place->slot, finest, coarsest) : 0;
}

bool Store::is_whole(const Place& place, File& file) {
  return place.pack->listed_in(file)[place.slot] && has_whole_levels(place, file);
}

bool Store::has_whole_levels(const Place& place, File& file, Level finest, Level coarsest) {
  bool whole = true;
  for (Level level = std::max<Level>(finest, place.item().finest); whole && level <= coarsest; ++level) {
    std::string bytes;
    std::vector<float> values(place.pack->table.is_current() ? 0 : place.box(level).count());
    whole = values.empty() ? read_coded(place, file, level, bytes) : read_floats(place, file, level, values);
  }
  return whole;
}

bool Store::verify(const ItemKey& key, const Pace& pace) {
  const auto check = [&](const Place& place, File& file) { return is_whole(place, file); };
  bool whole = false;
  try {
    read_copy(key, kCoarsest, check, OpenMode::read_direct);
    whole = true;
  } catch (const MediaFault&) {
    const std::lock_guard lock(doubting_);
    if (++failed_verifications_[key] < kFailedVerificationsToUnlist) throw;
    if (const auto place = index_.find(key); place && index_.withhold(key, *place))
      spdlog::warn("a copy in {} cannot be read, and is no longer listed", place->pack->name);
  } catch (const Fault& fault) {
    if (!is_missing(fault)) throw;
  }
  pace();
  const std::lock_guard lock(doubting_);
  failed_verifications_.erase(key);
  return whole;
}

std::vector<ItemKey> Store::doubtful() const {
  const std::lock_guard lock(doubting_);
  const auto keys = std::views::keys(failed_verifications_);
  return {keys.begin(), keys.end()};
}

}  // namespace dlvr
