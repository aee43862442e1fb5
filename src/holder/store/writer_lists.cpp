#include "holder/store/writer_lists.h"

#include <algorithm>

namespace dlvr {

constexpr Duration kGatewayPatience = std::chrono::seconds(10);

WriterLists::WriterLists(Endpoint& endpoint) {
  endpoint.router().on<wire::Writers>(Role::gateway, [this, &endpoint](Incoming<wire::Writers> list) {
    // A lost gateway's list holds until there is news, and no longer: a rebuilt catalog counts its editions anew.
    std::erase_if(lists_, [](const auto& entry) { return !entry.first->is_open(); });
    for (const std::string& name : list.message.revoked_holders()) endpoint.revoke_holder(name);
    lists_[list.from] = std::move(list.message);
    for (const auto& [loader, grant] : loaders_) {
      if (is_void(grant)) loader->close();
    }
    told_.notify_all();
  });
}

bool WriterLists::is_void(const wire::StorageGrant& grant) const {
  return std::ranges::any_of(lists_, [&](const auto& entry) {
    return entry.second.edition() >= grant.edition() && std::ranges::count(entry.second.ids(), grant.writer()) == 0;
  });
}

Async<> WriterLists::require_unrevoked(ConnectionPtr bearer, wire::StorageGrant grant) {
  if (!grant.has_writer() && bearer->peer().role != Role::holder) co_return;
  if (lists_.empty()) co_await told_.wait(Clock::now() + kGatewayPatience);
  if (lists_.empty()) throw Fault(FaultKind::unavailable, "no_gateway", "no gateway has reached this holder yet");
  if (!bearer->is_open()) throw Fault(FaultKind::unavailable, "connection_lost", "the caller is gone, or revoked");
  if (!grant.has_writer()) co_return;
  if (is_void(grant)) throw Fault(FaultKind::forbidden, "bad_grant", "the grant's token has been revoked");
  if (loaders_.insert_or_assign(bearer, grant).second) bearer->on_close([this, bearer] { loaders_.erase(bearer); });
}

}  // namespace dlvr
