// A whole level as it is stored and sent: an index, and then its tiles' sections. See docs/internals/tiles.md.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "common/volume/geometry.h"

namespace dlvr {

// Noise grows a little when it is coded, and a buffer that has to grow is in memory twice.
constexpr size_t ample_coded_bytes(size_t float_bytes) { return float_bytes + float_bytes / 4; }

// Appends the coded level, and returns the checksum of its floats.
// It calls `on_read` once it needs the values no more, before `out` grows, and `pace` after each tile.
uint64_t encode_level(const IndexBox& box, std::span<const float> values, std::string& out,
                      const std::function<void()>& on_read = {}, const std::function<void()>& pace = {});

// Throws a Fault, "bad_checksum", unless the index and every tile match their checksums.
void check_level(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded);

// About a millisecond's work. The two below call `pace` after each piece of so many voxels, or layer of tiles.
constexpr int64_t kPacedVoxels = 1 << 18;

// Throws the same, and also unless the floats match theirs.
void decode_level(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded, std::span<float> values,
                  const std::function<void()>& pace = {});

// Throws the same unless the index has the true range of each tile of these floats. Tiles are skipped by their ranges.
void check_ranges(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded,
                  std::span<const float> values, const std::function<void()>& pace = {});

}  // namespace dlvr
