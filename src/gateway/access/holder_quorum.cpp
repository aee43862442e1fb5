#include "gateway/access/holder_quorum.h"

#include <spdlog/spdlog.h>

#include "common/net/time_slice.h"

namespace dlvr {
namespace {

struct Poll {
  wire::TradeRevocations request;
  Duration timeout;
  std::function<void(HolderId, const wire::RecentRevocations&)> answered;
};

Async<> ask(Roster& roster, HolderId holder, std::shared_ptr<const Poll> poll) {
  try {
    const auto reply =
        co_await roster.call<wire::RecentRevocations>(holder, poll->request, Lane::control, poll->timeout);
    poll->answered(holder, reply.message);
  } catch (const Fault& fault) {
    spdlog::debug("trading revocations: {}", fault.what());
  }
}

}  // namespace

void trade_revocations(Context& context, Witnesses holders, wire::TradeRevocations request, Duration timeout,
                       std::function<void(HolderId, const wire::RecentRevocations&)> answered) {
  const auto poll = std::make_shared<const Poll>(std::move(request), timeout, std::move(answered));
  spawn_each(context.node.loop(), std::move(holders),
             [&context, poll](HolderId id) { return ask(context.roster, id, poll); });
}

}  // namespace dlvr
