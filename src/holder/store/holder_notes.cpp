#include "holder/store/holder_notes.h"

#include <set>

#include "holder/store/note_file.h"

namespace dlvr {

constexpr const char* kFileName = "holders";

HolderNotes::HolderNotes(Disk& disk) : disk_(disk) {
  if (!read_note(disk, kFileName, list_)) list_.Clear();
}

void HolderNotes::keep(const wire::HolderList& list) {
  const std::lock_guard lock(mutex_);
  std::set<std::string> named;
  for (const wire::HolderList::Holder& holder : list.holders()) named.insert(holder.name());
  wire::HolderList merged = list;
  for (const wire::HolderList::Holder& holder : list_.holders()) {
    if (!named.contains(holder.name())) *merged.add_holders() = holder;
  }
  write_note(disk_, kFileName, merged);
  list_ = std::move(merged);
}

wire::HolderList HolderNotes::read() const {
  const std::lock_guard lock(mutex_);
  return list_;
}

uint64_t HolderNotes::digest() const {
  const std::lock_guard lock(mutex_);
  return list_.digest();
}

}  // namespace dlvr
