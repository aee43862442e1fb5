#include "holder/store/writer_lists.h"

namespace dlvr {

constexpr Duration kGatewayPatience = std::chrono::seconds(10);

void WriterLists::learn(const wire::KeepLostTokens& list) {
  for (const std::string& name : list.draining_again()) drained_.erase(name);
  drained_.insert(list.drained().begin(), list.drained().end());
  endpoint_.keep_out(drained_);
  for (const auto& [name, revocation] : list.revoked_holders()) {
    if (std::ranges::count(list.drained(), name) == 0) endpoint_.revoke_holder(name);
  }
  for (const auto& [loader, grant] : loaders_) {
    if (is_void(grant)) loader->close();
  }
  if (list.has_more()) return;
  was_told_ = true;
  told_.notify_all();
}

Async<> WriterLists::require_unrevoked(ConnectionPtr bearer, wire::StorageGrant grant) {
  if (!grant.has_writer() && bearer->peer().role != Role::holder) co_return;
  if (!was_told_) co_await told_.wait(Clock::now() + kGatewayPatience);
  if (!was_told_) throw Fault(FaultKind::unavailable, "no_gateway", "no gateway has reached this holder yet");
  if (!bearer->is_open()) throw Fault(FaultKind::unavailable, "connection_lost", "the caller is gone, or revoked");
  if (!grant.has_writer()) co_return;
  if (is_void(grant)) throw Fault(FaultKind::forbidden, "bad_grant", "the grant's token has been revoked");
  bearer->belongs_to(std::to_string(grant.writer()));
  if (loaders_.insert_or_assign(bearer, grant).second) bearer->on_close([this, bearer] { loaders_.erase(bearer); });
}

}  // namespace dlvr
