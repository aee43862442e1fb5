// The promises that a manifest can be held to without any voxels.
#pragma once

#include <set>

#include "protocol/frame.h"
#include "verify/violation.h"

namespace dlvr {

// Each block is in the grid and listed once, and scores never rise. The other checks need this to have passed.
void check_listing(const Manifest& manifest, BlockId block_count, Violations& found);

// The manifest describes the request that was sent.
void check_echo(const Manifest& manifest, const FrameRequest& sent, Violations& found);

// Events name listed blocks, and times within the `age_ms` from sending the request to getting the frame.
// They name only `holders`, unless that is empty.
void check_events(const Manifest& manifest, const std::set<std::string>& holders, double age_ms, Violations& found);

// A block that is coarser than a later one has an event that excuses it. Returns how many blocks needed theirs.
size_t check_order_rule(const Manifest& manifest, Violations& found);

// Two frames of one view list the same blocks with the same scores.
void check_same_ranking(const Manifest& one, const Manifest& other, Violations& found);

}  // namespace dlvr
