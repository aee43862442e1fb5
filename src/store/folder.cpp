#include "store/folder.h"

#include <fmt/format.h>

#include <system_error>

#include "base/fault.h"
#include "base/secret.h"

namespace dlvr {
namespace {

constexpr uint32_t kStoreVersion = 1;
constexpr size_t kWriteStepBytes = 1 << 20;
constexpr const char* kIdentityName = "identity";
constexpr const char* kUnfinishedSuffix = ".unfinished";

struct Identity {
  std::array<char, 4> magic{'D', 'L', 'V', 'S'};
  uint32_t version = kStoreVersion;
  uint64_t store_id = 0;
  uint64_t sum = 0;

  uint64_t right_sum() const { return checksum(std::as_bytes(std::span(this, 1)).first(offsetof(Identity, sum))); }
};

// Runs a read. Errors that mean lost data give false. Others, such as a lack of descriptors, say nothing of the data.
template <class Read>
bool readable(Read read) {
  try {
    return read();
  } catch (const std::system_error& error) {
    const int code = error.code().value();
    if (code == ENOENT || code == EIO || code == EBADMSG || code == EUCLEAN) return false;
    throw;
  }
}

}  // namespace

Pack::Pack(std::string name, PackTable from)
    : name(std::move(name)), table(std::move(from)), offsets{table.voxels_offset()}, dropped(table.items.size()) {
  for (const PackItem& item : table.items) offsets.push_back(offsets.back() + table.bytes(item));
}

Folder::Folder(std::shared_ptr<Disk> disk)
    : disk_(std::move(disk)), boot_id_(random_id()), store_id_(load_identity()) {}

uint64_t Folder::load_identity() {
  Identity identity;
  const auto bytes = std::as_writable_bytes(std::span(&identity, 1));
  if (readable([&] { return disk_->open(kIdentityName, OpenMode::read)->read(0, bytes); }) &&
      identity.sum == identity.right_sum()) {
    if (identity.version == kStoreVersion) return identity.store_id;
    throw Fault(
        FaultKind::conflict, "store_version",
        fmt::format("the data folder has format {}, and this program reads {}", identity.version, kStoreVersion));
  }
  identity = {.store_id = random_id()};
  identity.sum = identity.right_sum();
  write_file(kIdentityName, std::array{std::span<const std::byte>(bytes)}, [] {});
  return identity.store_id;
}

std::vector<std::shared_ptr<Pack>> Folder::load(uint64_t& damaged) {
  std::vector<std::shared_ptr<Pack>> packs;
  for (const std::string& name : disk_->list()) {
    if (name.ends_with(kUnfinishedSuffix)) disk_->remove(name);
    if (!is_pack_name(name)) continue;
    if (auto table = table_in_name(name)) {
      packs.push_back(std::make_shared<Pack>(name, std::move(*table)));
    } else if (auto pack = load_pack(name)) {
      packs.push_back(std::move(pack));
    } else {
      ++damaged;
      disk_->remove(name);
    }
  }
  // A process that was killed may have left names that are visible, but not yet synced.
  disk_->sync_names();
  return packs;
}

std::shared_ptr<Pack> Folder::load_pack(const std::string& name) const {
  std::shared_ptr<Pack> pack;
  const bool whole = readable([&] {
    const auto file = disk_->open(name, OpenMode::read);
    std::vector<std::byte> bytes(kPackHeadBytes);
    const auto size = file->read(0, bytes) ? table_size(bytes) : std::nullopt;
    if (!size) return false;
    bytes.resize(*size);
    auto table = file->read(0, bytes) ? decode_table(bytes) : std::nullopt;
    if (!table) return false;
    pack = std::make_shared<Pack>(name, std::move(*table));
    return file->read(pack->table.flags_offset(), std::as_writable_bytes(std::span(pack->dropped)));
  });
  return whole ? pack : nullptr;
}

std::shared_ptr<Pack> Folder::write(PackTable table, std::span<const LevelBytes> voxels, const Pace& pace) {
  std::string name = pack_name(fmt::format("{:016x}-{}", boot_id_, packs_written_++), table);
  auto pack = std::make_shared<Pack>(std::move(name), std::move(table));
  std::vector<std::byte> start = encode(pack->table);
  start.resize(pack->table.voxels_offset());
  std::vector<std::span<const std::byte>> pieces{start};
  for (const LevelBytes& levels : voxels) pieces.insert(pieces.end(), levels.begin(), levels.end());
  write_file(pack->name, pieces, pace);
  return pack;
}

void Folder::write_file(const std::string& name, std::span<const std::span<const std::byte>> pieces, const Pace& pace) {
  const std::string unfinished = name + kUnfinishedSuffix;
  try {
    const auto file = disk_->open(unfinished, OpenMode::create);
    uint64_t offset = 0, paced = 0;
    for (auto piece : pieces) {
      while (!piece.empty()) {
        const auto step = piece.first(std::min(piece.size(), kWriteStepBytes));
        file->write(offset, step);
        offset += step.size();
        piece = piece.subspan(step.size());
        if (offset - paced < kWriteStepBytes) continue;
        paced = offset;
        pace();
      }
    }
    file->sync();
    disk_->rename(unfinished, name);
    disk_->sync_names();
  } catch (const std::system_error&) {
    // A failed sync cannot be tried again, so the file is given up.
    disk_->remove(unfinished);
    disk_->remove(name);
    throw;
  }
}

bool Folder::read(const Pack& pack, size_t slot, Level level, std::span<std::byte> bytes) const {
  return read_part(pack, slot, level, 0, bytes) && checksum(bytes) == pack.table.items[slot].checksums[level];
}

bool Folder::read_part(const Pack& pack, size_t slot, Level level, uint64_t start, std::span<std::byte> bytes) const {
  const PackItem& item = pack.table.items[slot];
  const uint64_t offset = pack.offsets[slot + 1] - stored_bytes(pack.table.geometry, pack.table.blocks(item), level);
  return readable([&] { return disk_->open(pack.name, OpenMode::read)->read(offset + start, bytes); });
}

bool Folder::is_listed_on_disk(const Pack& pack, size_t slot) const {
  const auto loaded = load_pack(pack.name);
  return loaded && encode(loaded->table) == encode(pack.table) && !loaded->dropped[slot];
}

void Folder::release(Pack& pack, std::span<const size_t> slots) {
  const std::lock_guard lock(release_mutex_);
  for (const size_t slot : slots) pack.dropped[slot] = 0xFF;
  if (std::ranges::all_of(pack.dropped, std::identity())) return disk_->remove(pack.name);
  // The flags are synced first, or a crash could leave a hole that is listed as a copy.
  const auto file = disk_->open(pack.name, OpenMode::update);
  file->write(pack.table.flags_offset(), std::as_bytes(std::span(pack.dropped)));
  file->sync();
  const auto begin = pack.dropped.begin(), end = pack.dropped.end();
  for (auto first = begin; (first = std::find_if(first, end, std::identity())) != end;) {
    const auto last = std::find(first, end, 0);
    file->punch_hole(pack.offsets[first - begin], pack.offsets[last - begin] - pack.offsets[first - begin]);
    first = last;
  }
}

}  // namespace dlvr
