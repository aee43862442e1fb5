#include "holder/store/folder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>
#include <system_error>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "holder/store/listing.h"
#include "holder/store/own_files.h"

namespace dlvr {
namespace {

// An older folder is raised when it is opened, since an older program may delete packs that it does not know.
constexpr uint32_t kOldestStoreVersion = 1, kStoreVersion = 4;
constexpr size_t kWriteStepBytes = 1 << 20;
constexpr const char* kIdentityName = "identity";
constexpr const char* kListingName = "listing";
constexpr const char* kUnfinishedSuffix = ".unfinished";

struct Identity {
  std::array<char, 4> magic{'D', 'L', 'V', 'S'};
  uint32_t version = kStoreVersion;
  uint64_t store_id = 0;
  uint64_t sum = 0;

  uint64_t right_sum() const { return checksum(std::as_bytes(std::span(this, 1)).first(offsetof(Identity, sum))); }
};

// An empty file of this name says that the item was found damaged.
constexpr std::string_view kDamagedSuffix = ".damaged";
std::string mark_name(const Pack& pack, size_t slot) { return fmt::format("{}.{}{}", pack.name, slot, kDamagedSuffix); }

// Runs a read, and gives false if the file is gone. Any other error may pass, and says nothing of the data.
template <class Read>
bool readable(Read read) {
  try {
    return read();
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOENT) return false;
    throw;
  }
}

std::optional<Identity> read_identity(Disk& disk) {
  return with_second_try([&] {
    Identity found;
    const auto bytes = std::as_writable_bytes(std::span(&found, 1));
    const bool is_there = readable([&] { return disk.open(kIdentityName, OpenMode::read)->read(0, bytes); });
    return is_there && found.sum == found.right_sum() ? std::optional(found) : std::nullopt;
  });
}

// After a crash the file is either whole or not there.
void create_file(Disk& disk, const std::string& name, const std::function<void(File&)>& fill) {
  const std::string unfinished = name + kUnfinishedSuffix;
  try {
    const auto file = disk.open(unfinished, OpenMode::create);
    fill(*file);
    file->sync();
    disk.rename(unfinished, name);
    disk.sync_names();
  } catch (const std::system_error&) {
    // A failed sync cannot be tried again, so the file is given up.
    disk.remove(unfinished);
    throw;
  }
}

void write_file(Disk& disk, const std::string& name, std::span<const std::span<const std::byte>> pieces,
                const Pace& pace) {
  create_file(disk, name, [&](File& file) {
    uint64_t offset = 0, paced = 0;
    for (auto piece : pieces) {
      while (!piece.empty()) {
        const auto step = piece.first(std::min(piece.size(), kWriteStepBytes));
        file.write(offset, step);
        offset += step.size();
        piece = piece.subspan(step.size());
        if (offset - paced < kWriteStepBytes) continue;
        paced = offset;
        pace();
      }
    }
  });
}

// Null if its table is damaged.
std::shared_ptr<Pack> read_pack(const std::string& name, File& file) {
  std::vector<std::byte> bytes(kPackHeadBytes);
  const auto size = file.read(0, bytes) ? table_size(bytes) : std::nullopt;
  if (!size) return nullptr;
  bytes.resize(*size);
  auto table = file.read(0, bytes) ? decode_table(bytes) : std::nullopt;
  if (!table) return nullptr;
  const auto pack = std::make_shared<Pack>(name, std::move(*table));
  return file.read(pack->table.flags_offset(), std::as_writable_bytes(std::span(pack->flags))) ? pack : nullptr;
}

void try_to_remove(Disk& disk, const std::string& name) {
  try {
    disk.remove(name);
  } catch (const std::system_error& error) {
    spdlog::warn("could not clear away {}", error.what());
  }
}

}  // namespace

Pack::Pack(std::string name, PackTable from)
    : name(std::move(name)), table(std::move(from)), offsets{table.voxels_offset()}, flags(table.items.size()) {
  if (!is_by_level()) {
    for (const PackItem& item : table.items) offsets.push_back(offsets.back() + table.bytes(item));
    return;
  }
  offsets.reserve(kLevels * table.items.size() + 1);
  for (Level level = 0; level < kLevels; ++level) {
    for (size_t slot = 0; slot < table.items.size(); ++slot)
      offsets.push_back(offsets.back() + bytes(slot, level, level));
  }
}

uint64_t Pack::offset_of(size_t slot, Level level) const {
  if (is_by_level()) return offsets[level * table.items.size() + slot];
  return offsets[slot + 1] - table.bytes(table.items[slot], level);
}

void Pack::prefetch_around(File& file, size_t slot, Level level) const {
  constexpr uint64_t kSmallBytes = 8 << 10, kStretchBytes = 128 << 10;
  if (!is_by_level() || level == 0 || bytes(slot, level, level) > kSmallBytes) return;
  const uint64_t first = offset_of(0, level);
  const uint64_t start = first + (offset_of(slot, level) - first) / kStretchBytes * kStretchBytes;
  const uint64_t end = std::min(start + kStretchBytes + kSmallBytes, offset_of(table.items.size(), level));
  if (end > start) file.prefetch(start, end - start);
}

std::vector<bool> Pack::listed_in(File& file) const {
  const auto found = read_pack(name, file);
  std::vector<bool> listed(table.items.size());
  if (!found || encode(found->table) != encode(table)) return listed;
  for (size_t slot = 0; slot < listed.size(); ++slot) listed[slot] = found->flags[slot] == kListed;
  return listed;
}

bool has_store(const std::filesystem::path& dir) {
  std::error_code unreadable;
  return std::filesystem::exists(dir / kIdentityName, unreadable);
}

Folder::Folder(std::shared_ptr<Disk> disk) : disk_(std::move(disk)), boot_id_(random_id()) {
  const std::optional<Identity> found = read_identity(*disk_);
  if (found && (found->version > kStoreVersion || found->version < kOldestStoreVersion)) {
    throw Fault(FaultKind::conflict, "store_version",
                fmt::format("the data folder has format {}, and this program reads {}", found->version, kStoreVersion));
  }
  if (!found) require_names_free(*disk_);
  store_id_ = found ? found->store_id : random_id();
  identity_is_saved_ = found && found->version == kStoreVersion;
  try {
    save_identity();
  } catch (const std::system_error& error) {
    if (!is_unwritable(error)) throw;
    spdlog::warn("the data folder takes no writes: {}", error.what());
  }
}

void Folder::save_identity() {
  if (identity_is_saved_) return;
  const std::lock_guard lock(identity_mutex_);
  Identity identity{.store_id = store_id_};
  identity.sum = identity.right_sum();
  write_file(*disk_, kIdentityName, std::array{std::span<const std::byte>(std::as_bytes(std::span(&identity, 1)))},
             [] {});
  identity_is_saved_ = true;
}

bool Folder::has_its_identity() const {
  if (!identity_is_saved_) return true;
  const std::optional<Identity> found = read_identity(*disk_);
  return found && found->store_id == store_id_;
}

std::vector<std::shared_ptr<Pack>> Folder::load(uint64_t& damaged) {
  const std::vector<std::string> names = disk_->list();
  std::set<std::string> marks;
  for (const std::string& name : names) {
    if (is_own_unfinished(name)) try_to_remove(*disk_, name);
    if (name.ends_with(kDamagedSuffix)) marks.insert(name);
  }
  std::unordered_map<std::string, std::shared_ptr<Pack>> listed;
  try {
    listed = read_listing(*disk_->open(kListingName, OpenMode::read));
  } catch (const std::system_error& error) {
    spdlog::debug("every pack is opened, as there is no listing: {}", error.what());
  }
  packs_in_listing_ = listed.size();
  std::vector<std::shared_ptr<Pack>> packs;
  for (const std::string& name : names) {
    if (!is_pack_name(name)) continue;
    std::optional<PackTable> table = table_in_name(name);
    std::shared_ptr<Pack> pack = table ? std::make_shared<Pack>(name, std::move(*table)) : listed[name];
    if (!pack) {
      pack = try_to_load_pack(name);
      ++packs_not_in_listing_;
    }
    if (!pack) {
      spdlog::warn("{} is damaged, unreadable or of an unknown version, and is left as it is", name);
      ++damaged;
      continue;
    }
    for (size_t slot = 0; !marks.empty() && slot < pack->flags.size(); ++slot) {
      if (pack->flags[slot] == Pack::kListed && marks.contains(mark_name(*pack, slot)))
        pack->flags[slot] = Pack::kDamaged;
    }
    packs.push_back(std::move(pack));
  }
  // A process that was killed may have left names that are visible, but not yet synced.
  try {
    disk_->sync_names();
    names_are_synced_ = true;
  } catch (const std::system_error& error) {
    if (!is_unwritable(error)) throw;
    spdlog::warn("the data folder takes no writes: {}", error.what());
  }
  return packs;
}

// One bad sector must not keep the holder from starting.
std::shared_ptr<Pack> Folder::try_to_load_pack(const std::string& name) const {
  try {
    return with_second_try([&] {
      std::shared_ptr<Pack> pack;
      readable([&] { return (pack = read_pack(name, *disk_->open(name, OpenMode::read))) != nullptr; });
      return pack;
    });
  } catch (const std::system_error& error) {
    if (is_media_error(error)) return nullptr;
    throw;
  }
}

std::shared_ptr<Pack> Folder::write(PackTable table, std::span<const LevelBytes> voxels, const Pace& pace) {
  save_identity();
  std::string name = pack_name(fmt::format("{:016x}-{}", boot_id_, packs_written_++), table);
  auto pack = std::make_shared<Pack>(std::move(name), std::move(table));
  std::vector<std::byte> start = encode(pack->table);
  start.resize(pack->table.voxels_offset());
  std::vector<std::span<const std::byte>> pieces{start};
  for (size_t n = 0; n < kLevels * voxels.size(); ++n)
    pieces.push_back(pack->is_by_level() ? voxels[n % voxels.size()][n / voxels.size()]
                                         : voxels[n / kLevels][n % kLevels]);
  try {
    write_file(*disk_, pack->name, pieces, pace);
  } catch (const std::system_error&) {
    disk_->remove(pack->name);
    throw;
  }
  packs_not_in_listing_ += !pack->table.fits_in_name();
  return pack;
}

void Folder::write_listing(const std::function<std::vector<std::shared_ptr<Pack>>()>& packs) {
  const std::lock_guard lock(release_mutex_);
  save_identity();
  const uint64_t missing = packs_not_in_listing_;
  const std::vector<std::shared_ptr<Pack>> all = packs();
  const std::string listing = encode_listing(all);
  write_file(*disk_, kListingName, std::array{std::as_bytes(std::span(listing))}, [] {});
  packs_in_listing_ = all.size();
  packs_not_in_listing_ -= missing;
}

std::unique_ptr<File> Folder::open(const Pack& pack, OpenMode mode) const {
  std::unique_ptr<File> file;
  readable([&] { return (file = disk_->open(pack.name, mode)) != nullptr; });
  return file;
}

void Folder::mark_damaged(Pack& pack, size_t slot) {
  const std::lock_guard lock(release_mutex_);
  if (pack.flags[slot] != Pack::kListed || !open(pack, OpenMode::read)) return;
  pack.flags[slot] = Pack::kDamaged;
  disk_->open(mark_name(pack, slot), OpenMode::create);
  disk_->sync_names();
}

void Folder::release(Pack& pack, std::span<const size_t> slots) {
  const std::lock_guard lock(release_mutex_);
  std::vector<std::string> marks;
  bool changed = false;
  for (const size_t slot : slots) {
    changed = changed || pack.flags[slot] != Pack::kDropped;
    if (std::exchange(pack.flags[slot], Pack::kDropped) == Pack::kDamaged) marks.push_back(mark_name(pack, slot));
  }
  if (std::ranges::count(pack.flags, Pack::kDropped) == std::ssize(pack.flags)) {
    disk_->remove(pack.name);
  } else {
    listing_is_stale_ = listing_is_stale_ || changed;
    if (listing_is_stale_) {
      disk_->remove(kListingName);
      disk_->sync_names();
      listing_is_stale_ = false;
      packs_not_in_listing_ += std::exchange(packs_in_listing_, 0);
    }
    punch_out_dropped(pack);
  }
  for (const std::string& mark : marks) disk_->remove(mark);
}

void Folder::punch_out_dropped(const Pack& pack) {
  // The flags are synced first, or a crash could leave a hole that is listed as a copy.
  const auto file = disk_->open(pack.name, OpenMode::update);
  file->write(pack.table.flags_offset(), std::as_bytes(std::span(pack.flags)));
  file->sync();
  const auto begin = pack.flags.begin(), end = pack.flags.end();
  for (auto first = begin; (first = std::find(first, end, Pack::kDropped)) != end;) {
    const auto last = std::find_if(first, end, [](uint8_t flag) { return flag != Pack::kDropped; });
    for (size_t row = 0; row + 1 < pack.offsets.size(); row += pack.flags.size()) {
      const uint64_t from = pack.offsets[row + (first - begin)], to = pack.offsets[row + (last - begin)];
      if (to > from) file->punch_hole(from, to - from);
    }
    first = last;
  }
}

}  // namespace dlvr
