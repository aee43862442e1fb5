#include "gateway/access/holder_quorum.h"

#include <spdlog/spdlog.h>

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

size_t count_in(const Witnesses& witnesses, const std::set<HolderId>& holders) {
  return std::ranges::count_if(holders, [&](HolderId holder) { return witnesses.contains(holder); });
}

}  // namespace

bool is_half_of(const Witnesses& witnesses, const std::set<HolderId>& holders) {
  return !witnesses.empty() && 2 * holders.size() >= witnesses.size() &&
         2 * count_in(witnesses, holders) >= witnesses.size();
}

bool is_majority_of(const Witnesses& witnesses, const std::set<HolderId>& holders) {
  return 2 * count_in(witnesses, holders) > witnesses.size();
}

void trade_revocations(Context& context, const std::set<HolderId>& holders, wire::TradeRevocations request,
                       Duration timeout, std::function<void(HolderId, const wire::RecentRevocations&)> answered) {
  const auto poll = std::make_shared<const Poll>(std::move(request), timeout, std::move(answered));
  for (const HolderId id : holders) spawn(context.node.loop(), ask(context.roster, id, poll));
}

}  // namespace dlvr
