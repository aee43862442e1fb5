#pragma once

#include <functional>

#include "common/net/async.h"

namespace dlvr {

// Runs work(0) to work(count - 1) on the caller's loop, starting them in order, at most `width` at a time. After an
// exception it starts no more, waits for those that are running, and throws the first.
Async<> for_each_index(size_t count, size_t width, std::function<Async<>(size_t)> work);

}  // namespace dlvr
