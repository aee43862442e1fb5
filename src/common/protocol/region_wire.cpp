#include "common/protocol/region_wire.h"

#include <algorithm>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

// In one message. A corner may take one byte on the wire, and takes 40 in memory.
constexpr size_t kMostRegions = 4 << 20;

void add_runs(std::span<const RegionKey> regions, google::protobuf::RepeatedPtrField<wire::RegionRun>& runs) {
  std::vector<RegionKey> sorted(regions.begin(), regions.end());
  std::ranges::sort(sorted);
  const RegionKey* last = nullptr;
  for (const RegionKey& region : sorted) {
    if (last == nullptr || last->of != region.of || last->finest != region.finest || last->content != region.content) {
      wire::RegionRun& run = *runs.Add();
      run.set_dataset(region.of.dataset);
      run.set_timestep(region.of.timestep);
      run.set_finest(region.finest);
      run.set_content(region.content);
    }
    runs.rbegin()->add_corners(region.corner);
    if (region.is_bundle()) runs.rbegin()->mutable_bits()->push_back(region.bits);
    last = &region;
  }
}

}  // namespace

wire::Regions announcement_of(std::span<const RegionKey> added, std::span<const RegionKey> removed) {
  wire::Regions message;
  add_runs(added, *message.mutable_added());
  add_runs(removed, *message.mutable_removed());
  return message;
}

wire::KnownRegions known_regions(const RegionDigests& digests) {
  wire::KnownRegions known;
  known.mutable_digests()->Add(digests.begin(), digests.end());
  return known;
}

wire::Regions answer_to(const wire::KnownRegions& known, std::vector<RegionKey> held) {
  require_wire(known.digests_size() == kRegionBuckets, "list of digests");
  RegionDigests digests{};
  for (const RegionKey& region : held) digests[bucket_of(region.of)] += digest_term(region);
  RegionBuckets are_known;
  for (size_t n = 0; n < kRegionBuckets; ++n) are_known[n] = digests[n] == known.digests(static_cast<int>(n));
  std::erase_if(held, [&](const RegionKey& region) { return are_known[bucket_of(region.of)]; });
  wire::Regions answer = announcement_of(held);
  answer.set_known_buckets(are_known.to_ullong());
  return answer;
}

std::vector<RegionKey> from_wire(const google::protobuf::RepeatedPtrField<wire::RegionRun>& runs) {
  size_t count = 0;
  for (const wire::RegionRun& run : runs) count += run.corners_size();
  require_wire(count <= kMostRegions, "list of regions");
  std::vector<RegionKey> keys;
  keys.reserve(count);
  for (const wire::RegionRun& run : runs) {
    require_wire(run.finest() >= 0 && run.finest() <= kCoarsest, "region");
    RegionKey key{{run.dataset(), run.timestep()}, static_cast<Level>(run.finest()), 0, run.content()};
    require_wire(std::ssize(run.bits()) == (key.is_bundle() ? run.corners_size() : 0), "list of bits");
    for (int n = 0; n < run.corners_size(); ++n) {
      key.corner = run.corners(n);
      if (key.is_bundle()) key.bits = static_cast<int8_t>(run.bits()[n]);
      keys.push_back(key);
    }
  }
  if (!std::ranges::is_sorted(keys)) std::ranges::sort(keys);
  return keys;
}

}  // namespace dlvr
