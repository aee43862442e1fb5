#include "holder/store/holder_notes.h"

#include <map>

#include "common/protocol/holder_names.h"
#include "holder/store/note_file.h"

namespace dlvr {

constexpr const char* kFileName = "holders";

HolderNotes::HolderNotes(Disk& disk) : disk_(disk) {
  if (!read_note(disk, kFileName, list_)) list_.Clear();
}

void HolderNotes::keep(const wire::HolderList& list, uint64_t since) {
  const std::lock_guard lock(mutex_);
  if (since != 0 && since != list_.digest()) return;
  wire::HolderList merged = list;
  std::map<std::string, wire::HolderList::Holder*> named;
  for (wire::HolderList::Holder& holder : *merged.mutable_holders()) named[holder.name()] = &holder;
  for (const wire::HolderList::Holder& holder : list_.holders()) {
    if (!named.contains(holder.name())) {
      *merged.add_holders() = holder;
    } else if (!holder.newcomer()) {
      named.at(holder.name())->set_newcomer(false);
    }
  }
  write_note(disk_, kFileName, merged);
  list_ = std::move(merged);
}

wire::HolderList HolderNotes::read(uint64_t unless_names) const {
  const std::lock_guard lock(mutex_);
  return unless_names != 0 && unless_names == digest_of_names(list_) ? wire::HolderList() : list_;
}

uint64_t HolderNotes::digest() const {
  const std::lock_guard lock(mutex_);
  return list_.digest();
}

}  // namespace dlvr
