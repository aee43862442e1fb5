// Whether to repeat a deletion that holders know of, and the catalog does not. No I/O. See journal/generations.md.
#pragma once

#include <optional>
#include <span>

#include "common/protocol/stamp.h"

namespace dlvr {

// A holder that may have blocks of the dataset, whether or not it has answered.
struct DeletionWitness {
  int group = 0;
  std::optional<DatasetStamp> stamp;  // In its note of the deletion.
  bool is_signed = false;             // That note has a gateway's signature, which still holds.
};

enum class DeletionVerdict {
  holds,
  outlived,  // The dataset was edited or loaded into by a catalog that had forgotten it.
  unproven,  // Holders could have made it up.
};

// `stamp` has all the dataset's edits, in the catalog or on any holder.
DeletionVerdict judge_deletion(std::span<const DeletionWitness> witnesses, const DatasetStamp& stamp);

// What to record of a deletion that holds: only what every note that covers `stamp` claims, and hence its proof too.
DatasetStamp proven_stamp(std::span<const DeletionWitness> witnesses, const DatasetStamp& stamp);

}  // namespace dlvr
