#pragma once

#include <functional>

#include "common/protocol/dataset.h"
#include "common/protocol/json.h"
#include "tools/formats/volume_file.h"

namespace dlvr {

// Files that make up consecutive timesteps. Only the timesteps in use are open, however many there are.
struct Series {
  Dataset found;                   // What the files say. It has times only if they all state theirs.
  std::vector<std::string> known;  // Those of "origin" and "spacing" that are no defaults.
  std::string axes;                // How they are taken, for people to read.
  std::function<std::unique_ptr<VolumeSource>(size_t)> open;
};

// Checks every file, since a saved block cannot be taken back: each can be read, has the first one's shape, position,
// field and units, and fits float32. If all state their times, they are put in that order.
// `stated` is what the user says of the dataset. Its "times" tie each file to its place in the list, and its "field"
// says that whatever names the files have mean the same.
Series open_series(const std::vector<std::filesystem::path>& paths, const ReadOptions& options, unsigned threads,
                   const Json& stated = Json::object());

}  // namespace dlvr
