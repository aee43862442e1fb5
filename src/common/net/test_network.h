// For tests: endpoints of one cluster, on one loop.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <list>

#include "common/base/fault.h"
#include "common/net/authority.h"
#include "common/net/endpoint.h"

namespace dlvr {

class TestNetwork : public testing::Test {
 protected:
  static constexpr Duration kPatience = std::chrono::seconds(60);
  static constexpr Roles kEveryone{Role::anonymous, Role::holder, Role::gateway};

  Endpoint& add(const Credentials& credentials, LinkSettings link = {}) {
    return endpoints_.emplace_back(loop_, credentials, link);
  }
  Endpoint& add(const Identity& identity, LinkSettings link = {}) { return add(authority_.issue(identity), link); }

  template <class T>
  T run(Async<T> work) {
    return run_until_done(loop_, std::move(work));
  }

  void run_until(const std::function<bool()>& done) {
    loop_.restart();
    for (const Time give_up = Clock::now() + kPatience; !done(); loop_.run_one_for(std::chrono::milliseconds(10))) {
      ASSERT_LT(Clock::now(), give_up);
    }
  }

  ConnectionPtr connect(Endpoint& from, Endpoint& to) {
    return run(from.dial(to.listen("127.0.0.1:0", kEveryone), to.identity().role, to.identity().name, kPatience));
  }

  // The reason of the Fault that `work` throws.
  static std::string reason_of(const std::function<void()>& work) {
    try {
      work();
    } catch (const Fault& fault) {
      return fault.reason;
    }
    return "no fault";
  }

  asio::io_context loop_;
  Authority authority_ = Authority::create("test");
  std::list<Endpoint> endpoints_;
};

}  // namespace dlvr
