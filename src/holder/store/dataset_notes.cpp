#include "holder/store/dataset_notes.h"

#include <fmt/format.h>

#include "common/base/fault.h"
#include "common/base/hash.h"
#include "common/protocol/edits.h"
#include "holder/store/note_file.h"

namespace dlvr {
namespace {

std::string name_of(DatasetId dataset) { return fmt::format("{:016x}{}", dataset, DatasetNotes::kSuffix); }

bool is_final_deletion(const wire::DatasetNote& note) { return note.deleted() && !note.only_hides(); }

bool overrules(const wire::DatasetNote& note, uint64_t deletion) {
  return std::ranges::count(note.overruled(), deletion) > 0;
}

bool describes_better(const wire::DatasetNote& told, const wire::DatasetNote& own) {
  const std::pair theirs(told.version(), from_wire(told.edits())), ours(own.version(), from_wire(own.edits()));
  return theirs > ours || (theirs == ours && (told.fills() > own.fills() || told.name() != own.name()));
}

// The deletions and the generation in the note that results.
wire::DatasetNote decisions_of(const wire::DatasetNote& own, const wire::DatasetNote& told) {
  wire::DatasetNote note;
  std::set<uint64_t> overruled(own.overruled().begin(), own.overruled().end());
  overruled.insert(told.overruled().begin(), told.overruled().end());
  note.mutable_overruled()->Add(overruled.begin(), overruled.end());
  note.set_generation(told.generation() != 0 ? told.generation() : own.generation());
  if (told.deleted() || (own.deleted() && !overrules(told, own.deletion()))) {
    const wire::DatasetNote& latest = told.deleted() ? told : own;
    note.set_deleted(true);
    note.set_deletion(latest.deletion());
    note.set_only_hides(latest.only_hides() || overruled.contains(latest.deletion()));
  }
  return note;
}

}  // namespace

DatasetNotes::Outline DatasetNotes::outline_of(wire::DatasetNote note) {
  const bool has_record = !note.record().empty();
  std::string().swap(*note.mutable_record());
  note.DiscardUnknownFields();  // Earlier releases signed deletions.
  return {std::move(note), has_record};
}

void DatasetNotes::merge(const wire::DatasetNote& told, bool is_outdated) {
  const auto found = outlines_.find(told.id());
  const Outline own = found == outlines_.end() ? Outline() : found->second;
  const wire::DatasetNote decisions = decisions_of(own.note, told);
  const bool takes_record = !is_final_deletion(decisions) && !told.record().empty() &&
                            (!own.has_record || is_outdated || describes_better(told, own.note));
  if (!takes_record && decisions.SerializeAsString() == decisions_of({}, own.note).SerializeAsString()) return;
  wire::DatasetNote note;
  if (takes_record) {
    note = told;
  } else if (own.has_record && !is_final_deletion(decisions)) {
    const NoteState state = load_note(disk_, name_of(told.id()), note);
    if (state == NoteState::unreadable) throw Fault(FaultKind::unavailable, "disk_failed", "a note cannot be read");
    if (state != NoteState::sound) {
      note.Clear();
      has_met_damage_ = true;
    }
  }
  note.set_id(told.id());
  note.set_generation(decisions.generation());
  note.set_deleted(decisions.deleted());
  note.set_deletion(decisions.deletion());
  note.set_only_hides(decisions.only_hides());
  *note.mutable_overruled() = decisions.overruled();
  write_note(disk_, name_of(told.id()), note);
  outlines_[told.id()] = outline_of(std::move(note));
  unread_.erase(told.id());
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

wire::NotedDatasets DatasetNotes::keep(const wire::KeepDatasetNotes& request, const std::set<DatasetId>& outdated) {
  const std::lock_guard lock(mutex_);
  load_unread();
  for (const wire::DatasetNote& note : request.notes()) {
    if (!unread_.contains(note.id()) || request.is_sound()) merge(note, outdated.contains(note.id()));
  }
  wire::NotedDatasets noted;
  noted.mutable_unreadable()->Add(unread_.begin(), unread_.end());
  for (const auto& [dataset, outline] : outlines_) {
    const wire::DatasetNote& note = outline.note;
    if (note.deleted()) (*noted.mutable_deletions())[dataset] = note.deletion();
    if (is_final_deletion(note)) noted.add_deleted(dataset);
    if (!note.overruled().empty()) *(*noted.mutable_overruled())[dataset].mutable_ids() = note.overruled();
    if (!outline.has_record) continue;
    (*noted.mutable_described())[dataset] = note.version();
    (*noted.mutable_name_checksums())[dataset] = checksum(std::as_bytes(std::span(note.name())));
    if (const uint64_t edits = from_wire(note.edits())) (*noted.mutable_edits())[dataset] = edits;
    if (note.generation() != 0) (*noted.mutable_generations())[dataset] = note.generation();
    if (note.fills() != 0) (*noted.mutable_fills())[dataset] = note.fills();
    if (note.times_digest() != 0) (*noted.mutable_times_digests())[dataset] = note.times_digest();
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
