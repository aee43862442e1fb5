#include "holder/store/writer_lists.h"

#include <algorithm>

namespace dlvr {

constexpr Duration kGatewayPatience = std::chrono::seconds(10);

WriterLists::WriterLists(Router& router) {
  router.on<wire::Writers>(Role::gateway, [this](Incoming<wire::Writers> list) {
    // A lost gateway's list holds until there is news, and no longer: a rebuilt catalog counts its editions anew.
    std::erase_if(lists_, [](const auto& entry) { return !entry.first->is_open(); });
    lists_[list.from] = std::move(list.message);
    told_.notify_all();
  });
}

Async<> WriterLists::require_writer(wire::StorageGrant grant) {
  if (!grant.has_writer()) co_return;
  if (lists_.empty()) co_await told_.wait(Clock::now() + kGatewayPatience);
  if (lists_.empty()) throw Fault(FaultKind::unavailable, "no_gateway", "no gateway has reached this holder yet");
  for (const auto& [gateway, list] : lists_) {
    if (list.edition() >= grant.edition() && std::ranges::count(list.ids(), grant.writer()) == 0) {
      throw Fault(FaultKind::forbidden, "bad_grant", "the grant's token has been revoked");
    }
  }
}

}  // namespace dlvr
