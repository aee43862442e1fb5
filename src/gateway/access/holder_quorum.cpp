#include "gateway/access/holder_quorum.h"

#include <spdlog/spdlog.h>

namespace dlvr {
namespace {

struct Poll {
  bool is_decided() const { return counted >= needed || counted + open < needed; }

  wire::TradeRevocations request;
  Duration timeout;
  std::function<bool(const wire::RecentRevocations&)> counts;
  size_t needed = 0, open = 0, counted = 0;
  Signal answered;
};

Async<> ask(Roster& roster, HolderId holder, std::shared_ptr<Poll> poll) {
  try {
    const auto reply =
        co_await roster.call<wire::RecentRevocations>(holder, poll->request, Lane::control, poll->timeout);
    if (!poll->is_decided()) poll->counted += poll->counts(reply.message);
  } catch (const Fault& fault) {
    spdlog::debug("trading recalls: {}", fault.what());
  }
  --poll->open;
  poll->answered.notify_all();
}

}  // namespace

Async<bool> ask_holder_quorum(Context& context, wire::TradeRevocations request, Quorum quorum, Duration timeout,
                              std::function<bool(const wire::RecentRevocations&)> counts) {
  // Without the catalog, the set stays as it was. Otherwise the near side of a partition would become all of it.
  const Time grace_began = context.catalog.current_at() - context.repair_grace();
  std::vector<HolderId> holder_quorum;
  for (const auto& [id, member] : context.roster.members()) {
    if (!member.draining && !member.has_failed_since(grace_began)) holder_quorum.push_back(id);
  }
  const size_t needed = quorum == Quorum::half ? (holder_quorum.size() + 1) / 2 : holder_quorum.size() / 2 + 1;
  const auto poll = std::make_shared<Poll>(std::move(request), timeout, std::move(counts), std::max<size_t>(needed, 1),
                                           holder_quorum.size());
  for (const HolderId id : holder_quorum) spawn(context.node.loop(), ask(context.roster, id, poll));
  while (!poll->is_decided()) co_await poll->answered.wait();
  co_return poll->counted >= poll->needed;
}

}  // namespace dlvr
