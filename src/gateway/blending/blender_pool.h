#pragma once

#include <map>

#include "common/node/node.h"
#include "common/protocol/blend.pb.h"
#include "gateway/plan/fleet_model.h"

namespace dlvr {

// The few fast holders that a gateway on a narrow link may ask to blend. All holders keep connections to them, which
// take a while to make, so the pool changes seldom.
class BlenderPool {
 public:
  BlenderPool(Node& node, const FleetModel& model);

  // Those that are ready and would be through with `bytes` soonest, as many as a frame should have. Perhaps none.
  std::vector<HolderId> choose(double bytes) const;
  void book(HolderId blender, double bytes) {
    if (members_.contains(blender)) members_[blender].booked_bytes += bytes;
  }

  // What it can take in and blend, as measured. 0 if it is down, silent or much slower than usual.
  double bytes_per_s(HolderId blender) const;

 private:
  struct Member {
    size_t peers = 0;
    double booked_bytes = 0;
  };

  bool is_ready(const Member& member) const;
  size_t ready_count() const;
  Async<> keep_reviewing();
  void review();

  Node& node_;
  const FleetModel& model_;
  std::map<HolderId, Member> members_;
  wire::Blenders announced_;
  size_t live_holders_ = 0;
};

}  // namespace dlvr
