#include "gateway/api/reduction_route.h"

#include "gateway/api/caller.h"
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

Async<> tell_progress(Call& call, std::shared_ptr<Time> due, double done) {
  call.require_wanted();
  if (Clock::now() < *due) co_return;
  *due = Clock::now() + kProgressPeriod;
  const Json progress = {{"status", "running"}, {"done", done}};
  co_await call.send_line(dump(progress) + '\n');
}

}  // namespace

ReductionHooks hooks_for(Call& call, bool wants_progress) {
  const auto due = std::make_shared<Time>(wants_progress ? call.arrived + kProgressPeriod : Time::max());
  return {.tick = std::bind_front(tell_progress, std::ref(call), due),
          .room = std::bind_front(room_for_result, std::ref(call.api.blocks), call.sharer())};
}

Async<FairShare::Share> turn_to_reduce(Call& call, const ReductionHooks& hooks) {
  FairShare::Share turn;
  while (!(turn = co_await call.api.blocks.turn_to_reduce(call.sharer(), Clock::now() + kProgressPeriod)))
    co_await hooks.tick(0);
  co_return turn;
}

Async<Answer> post_reduction(Call& call) {
  ApiContext& api = call.api;
  const Tally share = api.quotas.open_stream(call.permit.token_hash());
  const auto parse = [&] { return ReductionRequest(parse_json(call.body, "the request")); };
  const ReductionRequest request = co_await call.off_loop(parse);

  ReductionHooks hooks = hooks_for(call, request.wants_progress);
  hooks.send = [&](std::string line) -> Async<> {
    co_await api.data.require_lease();
    co_await api.data.confirm(call.permit);
    const size_t bytes = line.size() > kLargeLineBytes ? 0 : line.size();
    const Quotas::Charge charge = api.quotas.count_call(call.permit.token_hash(), bytes, Clock::now());
    co_await call.send_line(std::move(line));
    if (charge.read_on_at > Clock::now()) co_await sleep_for(charge.read_on_at - Clock::now());
  };
  const FairShare::Share turn = co_await turn_to_reduce(call, hooks);
  std::string last = co_await api.data.reduce(request, hooks);
  if (last.size() > kLargeLineBytes) co_await hooks.send(std::exchange(last, {}));
  co_return Answer{200, std::move(last)};
}

}  // namespace dlvr
