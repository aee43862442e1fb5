#include "gateway/access/admin_probation.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 50ms, kRetryPause = 1s, kPatience = 3s, kCallTimeout = 30s;

}  // namespace

AdminProbation::AdminProbation(Context& context, const Session& session, const LostTokenCopies& copies,
                               std::string hash)
    : context_(context), session_(session), copies_(copies), hash_(std::move(hash)) {
  if (!hash_.empty()) spawn(context.node.loop(), keep_trying());
}

// A catalog with no origin is one that 0.2.0 founded, or its back-up.
bool AdminProbation::has_ended() const {
  const Directory& directory = context_.catalog.directory();
  return directory.origin.empty() || directory.cleared_admin_token == hash_ || directory.lost_tokens.contains(hash_) ||
         copies_.is_lost(hash_);
}

Async<> AdminProbation::require_ended() const {
  for (const Time deadline = Clock::now() + kPatience; !has_ended(); co_await sleep_for(kTick)) {
    if (Clock::now() < deadline) continue;
    throw Fault(FaultKind::unavailable, "too_few_holders",
                "this admin token is new to the catalog, and works once half of the holders have said that it was not "
                "replaced: start them. If they are gone for good, write a new token and restart this gateway");
  }
}

// A holder with an empty disk names nobody, but no cluster has saved anything with fewer than three.
bool AdminProbation::have_enough_answered() const {
  const Witnesses present = session_.present_holders();
  const auto is_forgotten = [this](const auto& entry) {
    return !entry.second && !context_.catalog.directory().holders.contains(entry.first);
  };
  const size_t all = present.size() + std::ranges::count_if(is_draining_, is_forgotten);
  const size_t answers = std::ranges::count_if(answered_, [&](HolderId id) { return present.contains(id); });
  return 2 * answers >= std::max<size_t>(all, kCopies);
}

Async<> AdminProbation::ask_for_list(HolderId holder) {
  const wire::ReadHolderList request;
  try {
    const auto reply = co_await context_.roster.call<wire::HolderList>(holder, request, Lane::control, kCallTimeout);
    for (const wire::HolderList::Holder& other : reply.message.holders())
      is_draining_[other.name()] |= other.draining();
    answered_.insert(holder);
    co_return;
  } catch (const Fault& fault) {
    spdlog::debug("reading a holder's list of holders: {}", fault.what());
  }
  co_await sleep_for(kRetryPause);
  asked_.erase(holder);
}

Async<> AdminProbation::keep_trying() {
  const std::function clear = [this](const Directory& /*directory*/, Txn& txn) {
    if (!has_ended()) txn.puts.push_back({keys::kAdminCleared, hash_});
  };
  for (; !session_.has_begun() || !has_ended(); co_await sleep_for(kTick)) {
    if (!session_.has_begun()) continue;
    for (const HolderId holder : copies_.heard()) {
      if (asked_.insert(holder).second) spawn(context_.node.loop(), ask_for_list(holder));
    }
    try {
      if (have_enough_answered()) co_await context_.catalog.edit(clear);
    } catch (const Fault& fault) {
      spdlog::debug("clearing the admin token: {}", fault.what());
    }
  }
}

}  // namespace dlvr
