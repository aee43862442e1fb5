#include "holder/store/dataset_notes.h"

#include <fmt/format.h>

#include "common/base/fault.h"
#include "common/base/hash.h"
#include "holder/store/note_file.h"

namespace dlvr {
namespace {

std::string name_of(DatasetId dataset) { return fmt::format("{:016x}{}", dataset, DatasetNotes::kSuffix); }

constexpr uint32_t kDeletion = UINT32_MAX;

}  // namespace

DatasetNotes::Outline DatasetNotes::outline_of(const wire::DatasetNote& note) {
  return {note.deleted() ? kDeletion : note.version(), note.fills(), note.times_digest(),
          checksum(std::as_bytes(std::span(note.name())))};
}

DatasetNotes::DatasetNotes(Disk& disk) : disk_(disk) {
  for (const std::string& name : disk.list()) {
    wire::DatasetNote note;
    if (name.ends_with(kSuffix) && read_note(disk, name, note) && name == name_of(note.id())) {
      outlines_[note.id()] = outline_of(note);
    }
  }
}

wire::NotedDatasets DatasetNotes::keep(const wire::KeepDatasetNotes& request) {
  const std::lock_guard lock(mutex_);
  for (const wire::DatasetNote& note : request.notes()) {
    const Outline outline = outline_of(note);
    if (const auto found = outlines_.find(note.id()); found != outlines_.end()) {
      const Outline& known = found->second;
      const bool is_renamed = outline.rank == known.rank && outline.name_checksum != known.name_checksum;
      const bool is_newer = std::pair(outline.rank, outline.fills) > std::pair(known.rank, known.fills);
      if (!is_newer && !is_renamed && !(request.revive() && known.rank == kDeletion)) continue;
    }
    write_note(disk_, name_of(note.id()), note);
    outlines_[note.id()] = outline;
  }
  wire::NotedDatasets noted;
  for (const auto& [dataset, outline] : outlines_) {
    if (outline.rank == kDeletion) {
      noted.add_deleted(dataset);
      continue;
    }
    (*noted.mutable_described())[dataset] = outline.rank;
    (*noted.mutable_name_checksums())[dataset] = outline.name_checksum;
    if (outline.fills != 0) (*noted.mutable_fills())[dataset] = outline.fills;
    if (outline.times_digest != 0) (*noted.mutable_times_digests())[dataset] = outline.times_digest;
  }
  return noted;
}

wire::DatasetNote DatasetNotes::read(DatasetId dataset) {
  const std::lock_guard lock(mutex_);
  wire::DatasetNote note;
  if (read_note(disk_, name_of(dataset), note)) return note;
  throw Fault(FaultKind::not_found, "absent", "the holder has no good note of that dataset");
}

}  // namespace dlvr
