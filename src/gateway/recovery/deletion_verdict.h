// Whether to repeat a deletion that holders know of, and the catalog does not. No I/O. See journal/generations.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace dlvr {

// A holder that may have blocks of the dataset, whether or not it has answered.
struct DeletionWitness {
  int group = 0;
  std::optional<uint64_t> covers;  // The stamp in its note of the deletion.
  bool is_signed = false;          // That note has a gateway's signature, which still holds.
};

enum class DeletionVerdict {
  holds,
  outlived,  // The dataset was edited or loaded into by a catalog that had forgotten it.
  unproven,  // Holders could have made it up.
};

// `stamp` is the dataset's highest, in the catalog or on any holder.
DeletionVerdict judge_deletion(std::span<const DeletionWitness> witnesses, uint64_t stamp);

}  // namespace dlvr
