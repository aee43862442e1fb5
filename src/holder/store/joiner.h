#pragma once

#include <functional>

#include "common/node/node.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// Tells some gateway where this holder is. It does so at each start, and again whenever the catalog may have forgotten
// it: when a gateway says so, or when none has been heard for a while.
class Joiner {
 public:
  // `speed` gives wire::Load's usual_speed, or 0 until that is measured. Joining waits for it.
  Joiner(Node& node, std::function<float()> speed);

 private:
  Async<> run();
  Async<bool> try_join(std::string gateway);

  Node& node_;
  std::function<float()> speed_;
  bool must_join_ = false;
  std::string refusal_;  // One that lasts until the operator acts.
};

}  // namespace dlvr
