#include "gateway/api/deadline.h"

#include "gateway/api/caller.h"

namespace dlvr {

constexpr Duration kLookAgain = std::chrono::milliseconds(250);

Deadline::Deadline() : due_(began_ + kLongestCall - kLookAgain) {}

std::shared_ptr<const void> Deadline::pause() {
  if (pauses_++ == 0) paused_at_ = Clock::now();
  return {this, [self = shared_from_this()](const void*) {
            if (--self->pauses_ == 0) self->due_ += Clock::now() - self->paused_at_;
          }};
}

Async<> Deadline::run(Caller& caller, Async<> work) {
  struct Outcome {
    std::optional<std::exception_ptr> failure;
    Signal came;
  };
  const auto outcome = std::make_shared<Outcome>();
  const auto loop = co_await asio::this_coro::executor;
  asio::co_spawn(loop, std::move(work), [outcome](const std::exception_ptr& failure) {
    outcome->failure = failure;
    outcome->came.notify_all();
  });
  while (!outcome->failure) {
    const Time now = Clock::now();
    // A client that has only finished sending looks the same, so this asks only after a long wait.
    const bool has_left = now > began_ + kSlowBlockPatience && caller.has_hung_up();
    if (has_left || (pauses_ > 0 ? paused_at_ : now) >= due_) {
      stop_.request_stop();
      throw Fault(FaultKind::unavailable, has_left ? "hung_up" : "catalog_busy",
                  has_left ? "the caller has closed its connection" : "the cluster did not answer in time");
    }
    co_await outcome->came.wait(now + kLookAgain);
  }
  if (*outcome->failure) std::rethrow_exception(*outcome->failure);
}

}  // namespace dlvr
