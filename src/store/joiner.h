#pragma once

#include <functional>

#include "node/node.h"
#include "protocol/storage.pb.h"

namespace dlvr {

// Tells some gateway where this holder is: at each start, and again whenever no gateway has it connected, as after the
// catalog was restored from an old back-up.
class Joiner {
 public:
  // `speed` gives wire::Load's usual_speed, or 0 until that is measured. Joining waits for it.
  Joiner(Node& node, std::function<float()> speed);

 private:
  Async<> run();
  Async<bool> try_join(std::string gateway);

  Node& node_;
  std::function<float()> speed_;
  int gateways_connected_ = 0;
};

}  // namespace dlvr
