#include "gateway/api/reduction_route.h"

#include "gateway/api/caller.h"
#include "gateway/reduce/reduction_hooks.h"
#include "gateway/reduce/request.h"

namespace dlvr {
namespace {

constexpr Duration kProgressPeriod = std::chrono::milliseconds(250);

// Large results of holders are paced as reads are.
Async<std::shared_ptr<const void>> room_for_result(BlockTraffic& traffic, std::string user, size_t bytes,
                                                   std::function<bool()> is_wanted) {
  const std::function require_wanted = [&is_wanted] {
    if (!is_wanted()) throw Fault(FaultKind::unavailable, "stopped", "the result is no longer wanted");
  };
  require_wanted();
  BlockTraffic::Transfer transfer = co_await traffic.begin(std::move(user), bytes, Time::max());
  co_await transfer.wait_to_read(require_wanted);
  FairShare::Share turn = co_await transfer.turn_with_holders();
  require_wanted();
  co_return std::make_shared<std::pair<BlockTraffic::Transfer, FairShare::Share>>(std::move(transfer), std::move(turn));
}

}  // namespace

Async<Answer> post_reduction(Call& call) {
  ApiContext& api = call.api;
  const Tally share = api.quotas.open_stream(call.permit.token_hash());
  const auto parse = [&] { return ReductionRequest(parse_json(call.body, "the request")); };
  const ReductionRequest request = co_await call.off_loop(parse);

  Time progress_due = call.arrived + kProgressPeriod;
  ReductionHooks hooks;
  hooks.tick = [&](double done) -> Async<> {
    call.require_wanted();
    if (!request.wants_progress || Clock::now() < progress_due) co_return;
    progress_due = Clock::now() + kProgressPeriod;
    const Json progress = {{"status", "running"}, {"done", done}};
    co_await call.send_line(dump(progress) + '\n');
  };
  hooks.send = [&](std::string line) -> Async<> {
    co_await api.keeper.require_lease();
    co_await api.keeper.confirm(call.permit);
    const size_t bytes = line.size() > kLargeLineBytes ? 0 : line.size();
    const Quotas::Charge charge = api.quotas.count_call(call.permit.token_hash(), bytes, Clock::now());
    co_await call.send_line(std::move(line));
    if (charge.read_on_at > Clock::now()) co_await sleep_for(charge.read_on_at - Clock::now());
  };
  hooks.room = std::bind_front(room_for_result, std::ref(api.blocks), call.sharer());

  FairShare::Share turn;
  while (!(turn = co_await api.blocks.turn_to_reduce(call.sharer(), Clock::now() + kProgressPeriod)))
    co_await hooks.tick(0);
  std::string last = co_await api.keeper.reduce(request, hooks);
  if (last.size() > kLargeLineBytes) co_await hooks.send(std::exchange(last, {}));
  co_await api.keeper.confirm(call.permit);
  co_return Answer{200, std::move(last)};
}

}  // namespace dlvr
