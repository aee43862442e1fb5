#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "common/protocol/evidence.pb.h"
#include "common/protocol/stamp.h"
#include "common/volume/keys.h"
#include "holder/store/disk.h"

namespace dlvr {

// A holder's copy of each dataset's description, or of the fact that it was deleted. Thread-safe.
class DatasetNotes {
 public:
  static constexpr std::string_view kSuffix = ".dataset";

  // Leaves out damaged files, so that a gateway sends those notes again.
  // Those that have a file, whether or not it can be read.
  static std::vector<DatasetId> list(Disk& disk);

  explicit DatasetNotes(Disk& disk);

  // Whether it has left one out since this was last asked.
  bool take_damage() { return has_met_damage_.exchange(false); }

  // A description gives way to one that is behind it in nothing, or to a deletion that covers its stamp. A deletion
  // gives way to any stamp that it does not cover. Tries the unreadable notes again.
  wire::NotedDatasets keep(const wire::KeepDatasetNotes& request);

  // Throws a not_found Fault if it has no good note.
  wire::DatasetNote read(DatasetId dataset);

 private:
  struct Outline {
    bool gives_way_to(const Outline& other) const;

    bool deleted = false;
    uint32_t version = 0, fills = 0;
    DatasetStamp stamp;
    uint64_t times_digest = 0, name_checksum = 0, authority = 0;
  };
  static Outline outline_of(const wire::DatasetNote& note);
  void load_unread();

  Disk& disk_;
  std::mutex mutex_;
  std::map<DatasetId, Outline> outlines_;
  std::set<DatasetId> unread_;
  std::atomic<bool> has_met_damage_ = false;
};

}  // namespace dlvr
