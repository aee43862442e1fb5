#include "gateway/repair/drain_checks.h"

namespace dlvr {

Async<DrainProgress> DrainChecks::answer(std::string holder, Async<DrainProgress> check) {
  const auto loop = co_await asio::this_coro::executor;
  const auto [entry, is_new] = running_.try_emplace(holder, std::make_shared<Check>());
  const std::shared_ptr<Check> running = entry->second;
  if (is_new) {
    asio::co_spawn(loop, std::move(check), [=, this](const std::exception_ptr& failure, DrainProgress progress) {
      running->progress = std::move(progress);
      running->failure = failure;
      running->ended.notify_all();
      running_.erase(holder);
    });
  }
  if (!running->progress) co_await running->ended.wait(Clock::now() + patience_);
  if (running->failure) std::rethrow_exception(running->failure);
  if (running->progress) co_return *running->progress;
  co_return DrainProgress{.remark = "still checking, since the catalog or a holder is slow"};
}

}  // namespace dlvr
