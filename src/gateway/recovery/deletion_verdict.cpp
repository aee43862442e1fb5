#include "gateway/recovery/deletion_verdict.h"

#include <set>

#include "image/score/timestep.h"

namespace dlvr {

DeletionVerdict judge_deletion(std::span<const DeletionWitness> witnesses, const DatasetStamp& stamp) {
  size_t aware = 0;
  std::set<int> unaware_groups;
  for (const DeletionWitness& witness : witnesses) {
    if (!witness.stamp || !witness.stamp->covers(stamp)) {
      unaware_groups.insert(witness.group);
    } else if (witness.is_signed) {
      return DeletionVerdict::holds;
    } else {
      ++aware;
    }
  }
  if (aware == 0) return DeletionVerdict::outlived;
  // A new site voids signatures. Releases up to 0.4.0 made none, nor stamps, but an upload needed three unaware groups.
  return aware >= kCopies && unaware_groups.size() < kCopies ? DeletionVerdict::holds : DeletionVerdict::unproven;
}

DatasetStamp proven_stamp(std::span<const DeletionWitness> witnesses, const DatasetStamp& stamp) {
  std::optional<DatasetStamp> proven;
  for (const DeletionWitness& witness : witnesses) {
    if (!witness.stamp || !witness.stamp->covers(stamp)) continue;
    if (!proven) proven = *witness.stamp;
    proven->intersect(*witness.stamp);
  }
  return proven.value_or(stamp);
}

}  // namespace dlvr
