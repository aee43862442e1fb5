// A holder's announcements of its regions. Those of one set share all but their corner, so they travel as runs.
#pragma once

#include <span>
#include <vector>

#include "common/protocol/status.pb.h"
#include "common/volume/region_digests.h"

namespace dlvr {

wire::Regions announcement_of(std::span<const RegionKey> added, std::span<const RegionKey> removed = {});

wire::KnownRegions known_regions(const RegionDigests& digests);
// From a holder that has these. Throws a Fault on a wrong number of digests.
wire::Regions answer_to(const wire::KnownRegions& known, std::vector<RegionKey> held);

// Sorted. Throws a Fault on a run that makes no sense.
std::vector<RegionKey> from_wire(const google::protobuf::RepeatedPtrField<wire::RegionRun>& runs);

}  // namespace dlvr
