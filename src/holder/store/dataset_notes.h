#pragma once

#include <map>
#include <mutex>

#include "common/protocol/evidence.pb.h"
#include "common/volume/keys.h"
#include "holder/store/disk.h"

namespace dlvr {

// A holder's copy of each dataset's description, or of the fact that it was deleted. Thread-safe.
class DatasetNotes {
 public:
  static constexpr std::string_view kSuffix = ".dataset";

  // Leaves out damaged files, so that a gateway sends those notes again.
  explicit DatasetNotes(Disk& disk);

  // A deletion, a higher version, or the same with more fills or under another name replaces a description. Only a
  // request to revive replaces a deletion.
  wire::NotedDatasets keep(const wire::KeepDatasetNotes& request);

  // Throws a not_found Fault if it has no good note.
  wire::DatasetNote read(DatasetId dataset);

 private:
  struct Outline {
    uint32_t rank = 0;  // The note's version, or the highest of all for a deletion.
    uint32_t fills = 0;
    uint64_t times_digest = 0, name_checksum = 0;
  };
  static Outline outline_of(const wire::DatasetNote& note);

  Disk& disk_;
  std::mutex mutex_;
  std::map<DatasetId, Outline> outlines_;
};

}  // namespace dlvr
