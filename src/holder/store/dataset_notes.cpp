#include "holder/store/dataset_notes.h"

#include <fmt/format.h>

#include "common/base/fault.h"
#include "holder/store/note_file.h"

namespace dlvr {
namespace {

std::string name_of(DatasetId dataset) { return fmt::format("{:016x}{}", dataset, DatasetNotes::kSuffix); }

constexpr uint32_t kDeletion = UINT32_MAX;

uint32_t rank_of(const wire::DatasetNote& note) { return note.deleted() ? kDeletion : note.version(); }

}  // namespace

DatasetNotes::DatasetNotes(Disk& disk) : disk_(disk) {
  for (const std::string& name : disk.list()) {
    wire::DatasetNote note;
    if (name.ends_with(kSuffix) && read_note(disk, name, note) && name == name_of(note.id())) {
      ranks_[note.id()] = rank_of(note);
    }
  }
}

wire::NotedDatasets DatasetNotes::keep(const wire::KeepDatasetNotes& request) {
  const std::lock_guard lock(mutex_);
  for (const wire::DatasetNote& note : request.notes()) {
    const auto known = ranks_.find(note.id());
    if (known != ranks_.end() && known->second >= rank_of(note)) continue;
    write_note(disk_, name_of(note.id()), note);
    ranks_[note.id()] = rank_of(note);
  }
  wire::NotedDatasets noted;
  for (const auto& [dataset, rank] : ranks_) {
    if (rank == kDeletion) {
      noted.add_deleted(dataset);
    } else {
      (*noted.mutable_described())[dataset] = rank;
    }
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
