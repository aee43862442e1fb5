#pragma once

#include <set>

#include "common/net/endpoint.h"

namespace dlvr {

// Tells the connected loaders that this holder is taking blocks. With many of them, one may wait unread for minutes,
// and could not otherwise tell that from a stall. A holder whose disk hangs falls silent, once its memory for puts is
// full.
class LoaderPulse {
 public:
  explicit LoaderPulse(Endpoint& endpoint, Duration period = std::chrono::seconds(4));

  void note_stored() { stored_at_ = Clock::now(); }

 private:
  Async<> run(Duration period);

  std::set<ConnectionPtr> loaders_;
  Time stored_at_;
};

}  // namespace dlvr
