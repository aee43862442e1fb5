#include "holder/store/folder_note.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/fault.h"
#include "holder/store/note_file.h"
#include "holder/store/pack.h"

namespace dlvr {

// The same note again, since the manual has the first deleted in order to change the authority.
constexpr const char* kSpareName = "gaps";

FolderNote::FolderNote(Disk& disk, uint64_t authority) : disk_(disk), authority_(authority) {
  const bool is_empty = std::ranges::none_of(
      disk.list(), [](const std::string& name) { return is_pack_name(name) || name.ends_with(DatasetNotes::kSuffix); });
  wire::FolderNote note;
  const NoteState state = load_note(disk, kFileName, note);
  joined_under_ = note.authority();
  if (!is_empty && joined_under_ != authority) other_authority_ = joined_under_;
  if (joined_under_ == 0) unvouched_ = DatasetNotes::list(disk);
  is_admitted_ = other_authority_ == 0 && unvouched_.empty();
  if (state != NoteState::sound) (void)read_note(disk, kSpareName, note);
  has_gaps_ = note.has_gaps();
  is_refilling_ = note.is_refilling() || (state == NoteState::absent && is_empty);
  // Releases up to 0.4.0 kept no such file.
  if (state == NoteState::absent ? is_empty : state != NoteState::sound) {
    has_gaps_ = true;
    save();
  }
}

void FolderNote::note_joined() {
  const std::lock_guard lock(mutex_);
  other_authority_ = 0;
  is_admitted_ = true;
  if (std::exchange(joined_under_, authority_) != authority_) save();
}

void FolderNote::set_gaps(bool has_gaps) {
  const std::lock_guard lock(mutex_);
  if (has_gaps_.exchange(has_gaps) != has_gaps) save();
}

void FolderNote::note_refilled() {
  const std::lock_guard lock(mutex_);
  if (is_refilling_.exchange(false)) save();
}

// A disk that is full or read-only can still be read.
void FolderNote::save() {
  wire::FolderNote note;
  note.set_authority(joined_under_);
  note.set_has_gaps(has_gaps_);
  note.set_is_refilling(is_refilling_);
  try {
    write_note(disk_, kSpareName, note);
    write_note(disk_, kFileName, note);
  } catch (const Fault& fault) {
    spdlog::warn("noting the folder's cluster: {}", fault.what());
  }
}

}  // namespace dlvr
