// Where Store holds what it lists against what is on the disk.
#include <spdlog/spdlog.h>

#include <random>
#include <unordered_set>

#include "holder/store/disk_faults.h"
#include "holder/store/store.h"

namespace dlvr {
namespace {

// Each file is a seek. So all are tried only if one of the first few fails, and not if most of the first many do.
constexpr size_t kFewFiles = 8, kManyFiles = 64;

// False if the file is gone, or has been cut short.
bool reaches_its_end(const Folder& folder, const Pack& pack) {
  const std::unique_ptr<File> file = folder.open(pack, OpenMode::read_direct);
  std::array<std::byte, 1> last{};
  return file && file->read(pack.file_bytes() - last.size(), last);
}

}  // namespace

// Admitting a second copy of an item deletes one of the two. A damaged one can look sound, if the disk refused its
// mark. So both are read, and one that is not whole is withheld.
void Store::check_twins(const std::shared_ptr<Pack>& pack) {
  if (pack->table.is_bundle()) return;
  const auto reads_back = [&](const Place& place) {
    try {
      return with_second_try([&] {
        const std::unique_ptr<File> file = folder_.open(*place.pack, OpenMode::read_direct);
        return file && is_whole(place, *file);
      });
    } catch (const std::system_error& error) {
      if (is_shortage(error)) throw;
      return false;
    }
  };
  for (size_t slot = 0; slot < pack->flags.size(); ++slot) {
    if (pack->flags[slot] != Pack::kListed) continue;
    const ItemKey key(pack->table.of, pack->table.items[slot]);
    const std::optional<Place> listed = index_.find(key);
    if (!listed) continue;
    if (!reads_back(*listed)) index_.withhold(key, *listed);
    if (!reads_back({pack, slot})) pack->flags[slot] = Pack::kDamaged;
  }
}

std::set<BlockKey> Store::find_whole(std::span<const BlockKey> keys, const Pace& pace) {
  std::map<std::shared_ptr<Pack>, std::map<size_t, BlockKey>> by_pack;
  for (const BlockKey& key : keys) {
    if (const std::optional<Place> place = index_.find(key)) by_pack[place->pack].emplace(place->slot, key);
  }
  std::set<BlockKey> whole;
  for (const auto& [pack, slots] : by_pack) {
    try {
      const std::unique_ptr<File> file = folder_.open(*pack, OpenMode::read_direct);
      if (!file) continue;
      std::vector<bool> is_sound = pack->listed_in(*file);
      // In the file's order.
      for (Level finest = 0, coarsest = 0; coarsest < kCoarsest; ++finest) {
        coarsest = pack->is_by_level() ? finest : kCoarsest;
        for (const auto& [slot, key] : slots) {
          is_sound[slot] = is_sound[slot] && has_whole_levels({pack, slot}, *file, finest, coarsest);
          if (is_sound[slot] && coarsest == kCoarsest) whole.insert(key);
          pace();
        }
      }
    } catch (const std::system_error& error) {
      spdlog::debug("reading {} back: {}", pack->name, error.what());
    }
  }
  return whole;
}

void Store::check_files() {
  const auto packs = index_.items_by_pack();
  const std::vector<std::string> names = disk().list();
  const std::unordered_set<std::string_view> present(names.begin(), names.end());
  std::vector<std::shared_ptr<Pack>> found, suspect;
  for (const auto& [pack, keys] : packs) (present.contains(pack->name) ? found : suspect).push_back(pack);

  std::ranges::shuffle(found, std::minstd_rand(std::random_device()()));
  const size_t gone = suspect.size(), many = std::min(kManyFiles, found.size());
  for (size_t n = 0, errors = 0; n < found.size() && (n < kFewFiles || suspect.size() > gone); ++n) {
    try {
      if (!reaches_its_end(folder_, *found[n])) suspect.push_back(found[n]);
    } catch (const std::system_error& error) {
      if (is_shortage(error) || (n < many && ++errors > many / 2)) throw;
      suspect.push_back(found[n]);
    }
  }
  for (const auto& pack : suspect) {
    for (const ItemKey& key : packs.at(pack)) {
      try {
        verify(key, [] {});
      } catch (const Fault& fault) {
        spdlog::debug("{}", fault.what());  // It is doubtful now.
      }
    }
  }
}

}  // namespace dlvr
