// One direction of a gateway's link. Its connections share it evenly, so a small message passes other flows' megabytes.
#pragma once

#include <unordered_map>

#include "tools/sim/timeline.h"

namespace dlvr {

class FairLink {
 public:
  FairLink(Timeline& timeline, double bytes_per_s) : timeline_(timeline), bytes_per_s_(bytes_per_s) {}

  double bytes_per_s() const { return bytes_per_s_; }

  // `flow` is any address that names the connection. Its messages keep their order.
  void carry(const void* flow, double bytes, std::function<void()> through);

 private:
  struct Chunk {
    double bytes = 0;
    std::function<void()> through;  // Of a message's last chunk.
  };

  void serve();

  Timeline& timeline_;
  const double bytes_per_s_;
  // Fair queueing counts time in the bytes that a flow has had.
  std::multimap<double, Chunk> waiting_;
  std::unordered_map<const void*, double> flow_ends_;
  double served_ = 0;
  bool busy_ = false;
};

}  // namespace dlvr
