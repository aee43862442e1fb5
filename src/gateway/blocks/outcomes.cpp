#include "gateway/blocks/outcomes.h"

#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/protocol/copy.h"

namespace dlvr {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(5);

template <class Reply, class Request>
Async<> tell(Context& context, const std::map<HolderId, Request>& by_holder) {
  const std::vector<std::pair<HolderId, Request>> calls(by_holder.begin(), by_holder.end());
  const std::function tell_one = [&](size_t i) -> Async<> {
    try {
      co_await context.roster.call<Reply>(calls[i].first, calls[i].second, Lane::control, kTimeout);
    } catch (const Fault& fault) {
      spdlog::debug("telling a holder how an upload has ended: {}", fault.what());
    }
  };
  if (!calls.empty()) co_await for_each_index(calls.size(), calls.size(), tell_one);
}

}  // namespace

Async<> give_receipts(Context& context, TimestepKey timestep, std::vector<BlockChange> uploads) {
  std::map<HolderId, wire::KeepReceipts> by_holder;
  for (const BlockChange& upload : uploads) {
    for (const HolderId holder : upload.replicas) {
      if (upload.replicas != upload.from && is_saved(upload.from) && is_home(upload.from, holder)) continue;  // A move.
      wire::KeepReceipts& request = by_holder[holder];
      add_key(upload.summary ? *request.mutable_first() : *request.mutable_again(),
              {timestep, upload.block, upload.fingerprint});
    }
  }
  co_await tell<wire::ReceiptsKept>(context, by_holder);
}

Async<> mark_superseded(Context& context, TimestepKey timestep, std::vector<BlockChange> uploads) {
  std::map<HolderId, wire::SetAside> by_holder;
  for (const BlockChange& upload : uploads) {
    for (const HolderId holder : upload.replicas) {
      by_holder[holder].set_refused(true);
      add_key(*by_holder[holder].mutable_superseded(), {timestep, upload.block, upload.fingerprint});
    }
  }
  co_await tell<wire::CopiesSetAside>(context, by_holder);
}

Async<> mark_withdrawn(Context& context, std::map<HolderId, std::vector<BlockKey>> copies) {
  std::map<HolderId, wire::SetAside> by_holder;
  for (const auto& [holder, keys] : copies) {
    for (const BlockKey& key : keys) {
      if (standing_of(context.catalog.replica().find(key.of), holder, key) == CopyStanding::unsaved)
        add_key(*by_holder[holder].mutable_withdrawn(), key);
    }
  }
  co_await tell<wire::CopiesSetAside>(context, by_holder);
}

}  // namespace dlvr
