#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "common/net/concurrency.h"

namespace dlvr {

// Shares out something of which there is a limited amount, such as memory or threads. Each user's claims are granted in
// order, and the user who holds least goes first. A claim larger than the capacity is granted once nothing is held.
class FairShare {
  struct State;

 public:
  // Gives its amount back when it is destroyed.
  using Share = std::shared_ptr<const void>;
  // Whether a user who holds some already may go up to `held`, which would leave `left` for others.
  using MayGrow = std::function<bool(size_t held, size_t left)>;

  FairShare(std::function<size_t()> capacity, MayGrow may_grow);
  ~FairShare();

  // Null if the deadline passes first.
  Async<Share> take(std::string user, size_t amount, Time deadline = Time::max());

  size_t held() const;
  bool others_wait(const std::string& user) const;

 private:
  // Shared, because a stopped loop destroys its coroutines, and their shares, after this.
  std::shared_ptr<State> state_;
};

}  // namespace dlvr
