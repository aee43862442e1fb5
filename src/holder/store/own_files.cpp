#include "holder/store/own_files.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <system_error>

#include "common/base/fault.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUnfinished = ".unfinished";
constexpr std::string_view kFixedNames[] = {"identity", "listing",     "cluster",   "gaps",
                                            "holders",  "lost-tokens", "set-aside", "scrub"};
constexpr std::string_view kSuffixes[] = {".blocks", ".region", ".parts", ".dataset", ".receipts", ".tree"};

using Magic = std::array<char, 4>;

// That of an identity, or of a note.
bool is_own(const Magic& magic) { return magic == Magic{'D', 'L', 'V', 'S'} || magic == Magic{'D', 'L', 'V', 'N'}; }

bool is_fixed_name(std::string_view name) { return std::ranges::count(kFixedNames, name) > 0; }

// It begins with a dataset's or a run's id.
bool is_numbered_name(std::string_view name) {
  return name.find_first_not_of("0123456789abcdef") == 2 * sizeof(uint64_t) &&
         std::ranges::any_of(kSuffixes, [&](std::string_view suffix) { return name.ends_with(suffix); });
}

// One that cannot be read may be a store's, on a failing disk.
bool may_have_magic(Disk& disk, const std::string& name) {
  try {
    Magic found{};
    return disk.open(name, OpenMode::read)->read(0, std::as_writable_bytes(std::span(found))) && is_own(found);
  } catch (const std::system_error& error) {
    return error.code().value() != EISDIR && error.code().value() != EACCES;
  }
}

}  // namespace

bool is_own_unfinished(std::string_view name) {
  if (!name.ends_with(kUnfinished)) return false;
  name.remove_suffix(kUnfinished.size());
  return is_fixed_name(name) || is_numbered_name(name);
}

void require_names_free(Disk& disk) {
  std::vector<std::string> names = disk.list();
  if (std::ranges::any_of(names, is_numbered_name)) return;
  std::erase_if(names, std::not_fn(is_fixed_name));
  if (names.empty() || std::ranges::any_of(names, [&](const auto& name) { return may_have_magic(disk, name); })) return;
  throw Fault(FaultKind::conflict, "anothers_folder",
              "the data folder has a file that is not a holder's, and that a holder would replace: " + names.front() +
                  ". Give the holder a folder of its own");
}

bool is_anothers_folder(const fs::path& dir) {
  bool has_files = false;
  std::error_code is_absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(dir, is_absent)) {
    const std::string name = entry.path().filename();
    Magic found{};
    if (is_fixed_name(name)) std::ifstream(entry.path()).read(found.data(), found.size());
    if (is_own(found) || is_numbered_name(name)) return false;
    has_files |= name != "lost+found" && !is_own_unfinished(name);
  }
  return has_files;
}

}  // namespace dlvr
