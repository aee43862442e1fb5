// A summary of one holder's regions, by which it and a gateway find what the gateway has missed.
#pragma once

#include <array>
#include <bitset>

#include "common/volume/keys.h"

namespace dlvr {

// A new timestep then costs a 64th of the holder's list.
constexpr size_t kRegionBuckets = 64;

// For each bucket, the wrapping sum of its regions' terms.
using RegionDigests = std::array<uint64_t, kRegionBuckets>;
using RegionBuckets = std::bitset<kRegionBuckets>;

constexpr size_t bucket_of(const TimestepKey& of) { return (of.dataset + of.timestep) % kRegionBuckets; }

constexpr uint64_t digest_term(const RegionKey& region) {
  const uint64_t set = scramble(region.of.dataset + scramble(region.content + region.of.timestep));
  return scramble(set + (uint64_t{region.corner} << 16 | region.finest << 8 | static_cast<uint8_t>(region.bits)));
}

}  // namespace dlvr
