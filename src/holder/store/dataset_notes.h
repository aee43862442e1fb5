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

  // A deletion or a higher version replaces a description. Nothing else replaces anything.
  wire::NotedDatasets keep(const wire::KeepDatasetNotes& request);

  // Throws a not_found Fault if it has no good note.
  wire::DatasetNote read(DatasetId dataset);

 private:
  Disk& disk_;
  std::mutex mutex_;
  std::map<DatasetId, uint32_t> ranks_;  // Each note's version, or the highest of all for a deletion.
};

}  // namespace dlvr
