#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "common/protocol/evidence.pb.h"
#include "common/volume/keys.h"
#include "holder/store/disk.h"

namespace dlvr {

// A holder's copy of each dataset's description, and of what it knows about its deletion. Thread-safe.
class DatasetNotes {
 public:
  static constexpr std::string_view kSuffix = ".dataset";

  // Leaves out damaged files, so that a gateway sends those notes again.
  // Those that have a file, whether or not it can be read.
  static std::vector<DatasetId> list(Disk& disk);

  explicit DatasetNotes(Disk& disk);

  // Whether it has left one out since this was last asked.
  bool take_damage() { return has_met_damage_.exchange(false); }

  // A description gives way to one that is ahead of it, or to a final deletion that is not known to be overruled. A
  // deletion gives way to another, or to being overruled. Tries the unreadable notes again. The descriptions of
  // `outdated` give way to any.
  wire::NotedDatasets keep(const wire::KeepDatasetNotes& request, const std::set<DatasetId>& outdated = {});

  // Throws a not_found Fault if it has no good note.
  wire::DatasetNote read(DatasetId dataset);

 private:
  struct Outline {
    wire::DatasetNote note;  // Without its record.
    bool has_record = false;
  };
  static Outline outline_of(wire::DatasetNote note);
  void merge(const wire::DatasetNote& told, bool is_outdated);
  void load_unread();

  Disk& disk_;
  std::mutex mutex_;
  std::map<DatasetId, Outline> outlines_;
  std::set<DatasetId> unread_;
  std::atomic<bool> has_met_damage_ = false;
};

}  // namespace dlvr
