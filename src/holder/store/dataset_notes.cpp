#include "holder/store/dataset_notes.h"

#include <fmt/format.h>

#include "common/base/fault.h"
#include "common/base/hash.h"
#include "holder/store/note_file.h"

namespace dlvr {
namespace {

std::string name_of(DatasetId dataset) { return fmt::format("{:016x}{}", dataset, DatasetNotes::kSuffix); }

}  // namespace

DatasetNotes::Outline DatasetNotes::outline_of(const wire::DatasetNote& note) {
  return {note.deleted(),          note.version(),      note.fills(),
          from_wire(note.stamp()), note.times_digest(), checksum(std::as_bytes(std::span(note.name()))),
          note.authority()};
}

bool DatasetNotes::Outline::gives_way_to(const Outline& other) const {
  if (deleted && other.deleted && other.stamp == stamp) return other.authority != authority;  // It is signed anew.
  if (deleted) return !stamp.covers(other.stamp);
  if (other.deleted) return other.stamp.covers(stamp);
  return other.version >= version && other.stamp.covers(stamp) &&
         (other.version > version || other.stamp != stamp || other.fills > fills ||
          other.name_checksum != name_checksum);
}

std::vector<DatasetId> DatasetNotes::list(Disk& disk) {
  std::vector<DatasetId> datasets;
  for (const std::string& name : disk.list()) {
    const DatasetId dataset = std::strtoull(name.c_str(), nullptr, 16);
    if (name.ends_with(kSuffix) && name == name_of(dataset)) datasets.push_back(dataset);
  }
  return datasets;
}

DatasetNotes::DatasetNotes(Disk& disk) : disk_(disk) {
  for (const DatasetId dataset : list(disk)) unread_.insert(dataset);
  load_unread();
}

void DatasetNotes::load_unread() {
  std::erase_if(unread_, [this](DatasetId dataset) {
    wire::DatasetNote note;
    const NoteState state = load_note(disk_, name_of(dataset), note);
    if (state == NoteState::unreadable) return false;
    if (state == NoteState::sound && note.id() == dataset) {
      outlines_[dataset] = outline_of(note);
    } else {
      has_met_damage_ = true;
    }
    return true;
  });
}

wire::NotedDatasets DatasetNotes::keep(const wire::KeepDatasetNotes& request) {
  const std::lock_guard lock(mutex_);
  load_unread();
  for (const wire::DatasetNote& note : request.notes()) {
    const Outline outline = outline_of(note);
    if (unread_.contains(note.id()) && !request.is_sound()) continue;
    if (outlines_.contains(note.id()) && !outlines_.at(note.id()).gives_way_to(outline)) continue;
    write_note(disk_, name_of(note.id()), note);
    outlines_[note.id()] = outline;
    unread_.erase(note.id());
  }
  wire::NotedDatasets noted;
  noted.mutable_unreadable()->Add(unread_.begin(), unread_.end());
  for (const auto& [dataset, outline] : outlines_) {
    if (!outline.stamp.edits.empty()) (*noted.mutable_stamps())[dataset] = to_wire(outline.stamp);
    if (outline.deleted) {
      noted.add_deleted(dataset);
      (*noted.mutable_authorities())[dataset] = outline.authority;
      continue;
    }
    (*noted.mutable_described())[dataset] = outline.version;
    (*noted.mutable_name_checksums())[dataset] = outline.name_checksum;
    if (outline.fills != 0) (*noted.mutable_fills())[dataset] = outline.fills;
    if (outline.times_digest != 0) (*noted.mutable_times_digests())[dataset] = outline.times_digest;
  }
  return noted;
}

wire::DatasetNote DatasetNotes::read(DatasetId dataset) {
  const std::lock_guard lock(mutex_);
  wire::DatasetNote note;
  const NoteState state = load_note(disk_, name_of(dataset), note);
  if (state == NoteState::sound) return note;
  if (state == NoteState::unreadable) throw Fault(FaultKind::unavailable, "disk_failed", "the note cannot be read");
  throw Fault(FaultKind::not_found, "absent", "the holder has no good note of that dataset");
}

}  // namespace dlvr
