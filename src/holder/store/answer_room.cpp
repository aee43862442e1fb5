#include "holder/store/answer_room.h"

namespace dlvr {

constexpr size_t kSmallAnswerBytes = 1 << 20;
constexpr Duration kLookAgain = std::chrono::seconds(1), kLongestStall = std::chrono::seconds(5);

Async<std::shared_ptr<void>> AnswerRoom::take(ConnectionPtr caller, size_t bytes) {
  if (!is_bounded_ || bytes <= kSmallAnswerBytes) co_return nullptr;
  const auto loop = co_await asio::this_coro::executor;
  std::shared_ptr<void> room = co_await memory_.take(bytes);
  spawn(loop, watch(std::move(caller), room));
  co_return room;
}

Async<> AnswerRoom::watch(ConnectionPtr caller, std::weak_ptr<void> room) {
  Time moved = Clock::now();
  for (size_t before = 0; !room.expired();) {
    const size_t unsent =
        caller->unsent_bytes(Lane::control) + caller->unsent_bytes(Lane::bulk) + caller->unsent_bytes(Lane::background);
    if (std::exchange(before, unsent) > unsent || unsent == 0) moved = Clock::now();
    if (memory_.is_waited_for() && Clock::now() > std::max(moved, caller->last_heard()) + kLongestStall)
      caller->close();
    co_await sleep_for(kLookAgain);
  }
}

}  // namespace dlvr
