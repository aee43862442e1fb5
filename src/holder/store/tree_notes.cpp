#include "holder/store/tree_notes.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cinttypes>

#include "holder/store/note_file.h"

namespace dlvr {
namespace {

constexpr std::string_view kSuffix = ".tree";

std::string name_of(const TreeKey& key) {
  return fmt::format("{:016x}-{:06}-{:016x}{}", key.of.dataset, key.of.timestep, key.digest, kSuffix);
}

}  // namespace

TreeNotes::TreeNotes(Disk& disk) : disk_(disk) {
  for (const std::string& name : disk.list()) {
    if (!name.ends_with(kSuffix)) continue;
    TreeKey key;
    const int found =
        std::sscanf(name.c_str(), "%" SCNx64 "-%" SCNu32 "-%" SCNx64, &key.of.dataset, &key.of.timestep, &key.digest);
    if (found == 3 && name == name_of(key)) keys_.insert(key);
  }
}

std::vector<TreeKey> TreeNotes::list() const {
  const std::lock_guard lock(keys_mutex_);
  return {keys_.begin(), keys_.end()};
}

std::optional<wire::TreeNote> TreeNotes::load(const TreeKey& key) {
  wire::TreeNote note;
  const NoteState state = load_note(disk_, name_of(key), note);
  if (state == NoteState::unreadable) return std::nullopt;
  if (state == NoteState::sound && TreeKey{from_wire(note.of()), BlockTree::digest_of(note.splits())} == key)
    return note;
  const std::lock_guard lock(keys_mutex_);
  unlisted_.insert(keys_.extract(key));
  return std::nullopt;
}

void TreeNotes::keep(const TimestepKey& of, std::string_view splits) {
  const TreeKey key{of, BlockTree::digest_of(splits)};
  const std::lock_guard turn(disk_mutex_);
  // A file that is not listed may not be synced.
  if (load(key) && keys_.contains(key)) return;
  wire::TreeNote note;
  *note.mutable_of() = to_wire(of);
  note.set_splits(std::string(splits));
  write_note(disk_, name_of(key), note);
  const std::lock_guard lock(keys_mutex_);
  keys_.insert(key);
}

std::optional<wire::TreeNote> TreeNotes::read(const TreeKey& key) {
  const std::lock_guard turn(disk_mutex_);
  return load(key);
}

void TreeNotes::drop(DatasetId dataset) {
  const std::lock_guard turn(disk_mutex_);
  std::set<TreeKey> all = keys_;
  all.insert(unlisted_.begin(), unlisted_.end());
  for (const TreeKey& key : all) {
    if (key.of.dataset != dataset) continue;
    try {
      disk_.remove(name_of(key));
    } catch (const std::system_error& error) {
      spdlog::warn("could not clear away {}", error.what());
    }
    const std::lock_guard lock(keys_mutex_);
    keys_.erase(key);
    unlisted_.erase(key);
  }
}

}  // namespace dlvr
