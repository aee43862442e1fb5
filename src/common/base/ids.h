#pragma once

#include <cstdint>

namespace dlvr {

// Random, and never used again, so that a re-created dataset cannot meet the old one's blocks.
using DatasetId = uint64_t;

using BlockId = uint32_t;

// Names the content of a block. Racing uploads of one block differ in it.
using Fingerprint = uint64_t;

// The small number that the catalog gives a holder when it first joins. Dense, and never used again.
using HolderId = uint16_t;

// 0 is the finest.
using Level = int8_t;
constexpr int kLevels = 4;
constexpr Level kCoarsest = kLevels - 1;
constexpr Level kMissing = -1;

constexpr int kCopies = 3;

}  // namespace dlvr
