// What a reduction needs of the call that it answers.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/net/async.h"

namespace dlvr {

// Waits until so many bytes may come from a holder. Hold the result while they are in memory. It may be called after
// the call has ended, and throws a Fault if `is_wanted` has become false.
using RoomForResult = std::function<Async<std::shared_ptr<const void>>(size_t bytes, std::function<bool()> is_wanted)>;

struct ReductionHooks {
  // Gets the share of the work that is done, several times a second. It throws to end the work.
  std::function<Async<>(double)> tick;
  // Gets each line of the answer but the last.
  std::function<Async<>(std::string)> send;
  RoomForResult room;
};

}  // namespace dlvr
