// The promises that a manifest can be held to without any voxels.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/protocol/frame.h"
#include "tools/source/leaf_tree.h"
#include "tools/verify/violation.h"

namespace dlvr {

// What is known of the cluster that drew a frame. Each part may be left empty.
struct KnownHolders {
  std::map<std::string, std::string> groups;                                         // By each holder's name.
  std::function<std::set<std::string>(uint32_t timestep, BlockId)> live_holders_of;  // As they are now.
  // Whether a holder may have been out at any time between these, which count from the request's sending.
  std::function<bool(const std::string& holder, double from_ms, double to_ms)> may_have_failed;
};

// Each block is in the grid and listed once, whole or in parts, and scores never rise. The other checks need this to
// have passed.
void check_listing(const Manifest& manifest, BlockId block_count, Violations& found);

// Only blocks of 32 or more are listed in parts, and no part lies outside the volume.
void check_parts(const Manifest& manifest, const LeafTree& tree, Violations& found);

// The bits resolve the transfer function. Nothing is rounded under surfaces, or in a final frame that needs every bit.
void check_bits(const Manifest& manifest, Violations& found);

// The manifest describes the request that was sent.
void check_echo(const Manifest& manifest, const FrameRequest& sent, Violations& found);

// There are enough rays, in the picture's shape, and a final frame has all of them if its request says so.
void check_rays(const Manifest& manifest, Violations& found);

// Events name listed blocks and parts, and times within the `age_ms` from sending the request to getting the frame.
// They name only holders of the cluster, and blame none that was well. Unsent work names the block's own holders.
void check_events(const Manifest& manifest, const KnownHolders& holders, double age_ms, Violations& found);

// A block or part that is coarser than a later one has an event that excuses it. Returns how many needed theirs.
size_t check_order_rule(const Manifest& manifest, Violations& found, const KnownHolders& holders = {});

// Two frames of one view list the same blocks and parts with the same scores.
void check_same_ranking(const Manifest& one, const Manifest& other, Violations& found);

}  // namespace dlvr
