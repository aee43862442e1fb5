// Where Store holds what it lists against what is on the disk.
#include <spdlog/spdlog.h>

#include <random>
#include <unordered_set>

#include "holder/store/disk_faults.h"
#include "holder/store/store.h"

namespace dlvr {
namespace {

// Opening a file is a seek, so all are opened only if one of so many fails.
constexpr size_t kFilesSampled = 8;

std::optional<std::system_error> error_in_opening(const Folder& folder, const Pack& pack) {
  try {
    folder.open(pack);
  } catch (const std::system_error& error) {
    if (!is_shortage(error)) return error;
  }
  return std::nullopt;
}

}  // namespace

// Admitting a second copy of an item deletes one of the two. A damaged one can look sound, if the disk refused its
// mark. So both are read, and one that is not whole is withheld.
void Store::check_twins(const std::shared_ptr<Pack>& pack) {
  const auto reads_back = [&](const Place& place) {
    try {
      return with_second_try([&] {
        const std::unique_ptr<File> file = folder_.open(*place.pack);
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

void Store::check_files() {
  const auto packs = index_.items_by_pack();
  const std::vector<std::string> names = disk().list();
  const std::unordered_set<std::string_view> present(names.begin(), names.end());
  std::vector<std::shared_ptr<Pack>> found, sample, suspect;
  for (const auto& [pack, keys] : packs) (present.contains(pack->name) ? found : suspect).push_back(pack);

  std::ranges::sample(found, std::back_inserter(sample), kFilesSampled, std::minstd_rand(std::random_device()()));
  if (std::ranges::any_of(sample, [&](const auto& pack) { return error_in_opening(folder_, *pack).has_value(); })) {
    size_t failures = 0;
    for (const auto& pack : found) {
      const std::optional<std::system_error> error = error_in_opening(folder_, *pack);
      if (!error) continue;
      if (++failures > found.size() / 2) throw std::system_error(*error);
      suspect.push_back(pack);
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
