#include "gateway/blocks/superseded.h"

#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/protocol/copy.h"

namespace dlvr {

constexpr Duration kMarkTimeout = std::chrono::seconds(5);

Async<> mark_superseded(Context& context, TimestepKey timestep, std::vector<BlockChange> uploads) {
  std::map<HolderId, wire::SetAside> by_holder;
  for (const BlockChange& upload : uploads) {
    for (const HolderId holder : upload.replicas) {
      by_holder[holder].set_refused(true);
      add_key(*by_holder[holder].mutable_superseded(), {timestep, upload.block, upload.fingerprint});
    }
  }
  const std::vector<std::pair<HolderId, wire::SetAside>> calls(by_holder.begin(), by_holder.end());
  const std::function tell = [&](size_t i) -> Async<> {
    try {
      co_await context.roster.call<wire::CopiesSetAside>(calls[i].first, calls[i].second, Lane::control, kMarkTimeout);
    } catch (const Fault& fault) {
      spdlog::debug("setting aside a refused upload: {}", fault.what());
    }
  };
  if (!calls.empty()) co_await for_each_index(calls.size(), calls.size(), tell);
}

}  // namespace dlvr
