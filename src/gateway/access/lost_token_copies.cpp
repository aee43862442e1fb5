#include "gateway/access/lost_token_copies.h"

#include <spdlog/spdlog.h>

#include "gateway/access/holder_quorum.h"
#include "gateway/access/lease.h"
#include "gateway/access/revoking.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 30s, kRetryPause = 5s, kLookAgain = 1min;
constexpr Duration kSpreadPatience = 1s, kHearingPatience = 3s, kEditPause = 300ms;
constexpr int kHashesForEachCall = 200;

}  // namespace

LostTokenCopies::LostTokenCopies(Context& context, const Session& session) : context_(context), session_(session) {
  context.catalog.on_edition([this] { follow_directory(); });
  context.node.fleet().on_connect(
      [this](const FleetMember& member) { spawn(context_.node.loop(), keep_told(member.id, member.connection)); });
  spawn(context.node.loop(), keep_revoking_again());
}

void LostTokenCopies::follow_directory() {
  const size_t before = known_.size();
  for (const std::string& hash : context_.catalog.directory().lost_tokens) {
    if (!known_.insert(hash).second) continue;
    in_order_.push_back(hash);
    digest_ += digest_of_lost_token(hash);
  }
  if (known_.size() == before) return;
  grew_at_ = Clock::now();
  grew_.notify_all();
}

// The back-up's sessions stay on record until most holders have been in touch for a whole term of the lease. One of
// 0.2.0 has no sessions, so there only the mark shows the restore.
bool LostTokenCopies::may_have_missed_some() const {
  const auto is_restored = [this](const auto& entry) { return entry.second.catalog() != session_.catalog_id(); };
  const Directory& directory = context_.catalog.directory();
  return (directory.forgetful_revision != 0 || std::ranges::any_of(directory.sessions, is_restored)) &&
         !is_half_of(session_.present_holders(), heard_);
}

Async<> LostTokenCopies::require_heard() {
  for (const Time deadline = Clock::now() + kHearingPatience; may_have_missed_some();) {
    if (Clock::now() >= deadline) {
      throw Fault(FaultKind::unavailable, kCutOff, "after a restore, half of the holders must say what was revoked");
    }
    co_await answered_.wait(deadline);
  }
}

Async<> LostTokenCopies::spread() {
  const Time deadline = grew_at_ + kSpreadPatience;
  const auto is_awaited = [this, wanted = in_order_.size()](const auto& entry) {
    return entry.second < wanted && context_.node.fleet().is_live(entry.first);
  };
  while (Clock::now() < deadline && std::ranges::any_of(told_, is_awaited)) co_await answered_.wait(deadline);
}

// Gives those that the holder has, beyond `told_`.
Async<std::set<std::string>> LostTokenCopies::ask(HolderId holder, ConnectionPtr connection) {
  wire::AskLostTokens question;
  question.set_digest(digest_);
  const size_t asked = in_order_.size();
  const auto reply = co_await connection->call<wire::LostTokens>(question, Lane::control, kCallTimeout);
  const Directory& directory = context_.catalog.directory();
  for (const std::string& hash : reply.message.hashes()) {
    if (!directory.users.contains(hash) && !directory.has_admin_token(hash)) continue;
    if (reported_.insert(hash).second) context_.catalog.changed().notify_all();
  }
  told_[holder] = reply.message.are_the_same() ? asked : 0;
  heard_.insert(holder);
  answered_.notify_all();
  co_return std::set<std::string>(reply.message.hashes().begin(), reply.message.hashes().end());
}

Async<> LostTokenCopies::keep_told(HolderId holder, ConnectionPtr connection) {
  std::optional<std::set<std::string>> had;
  told_[holder] = 0;
  while (connection->is_open()) {
    try {
      if (!had) had = co_await ask(holder, connection);
      size_t next = told_.at(holder);
      if (next == in_order_.size()) {
        had->clear();
        co_await grew_.wait(Clock::now() + kLookAgain);
        continue;
      }
      wire::KeepLostTokens request;
      for (; next < in_order_.size() && request.hashes_size() < kHashesForEachCall; ++next) {
        if (!had->contains(in_order_[next])) request.add_hashes(in_order_[next]);
      }
      if (!request.hashes().empty()) co_await connection->call<wire::LostTokens>(request, Lane::control, kCallTimeout);
      told_.at(holder) = next;
      answered_.notify_all();
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("telling a holder of lost tokens: {}", fault.what());
    }
    co_await sleep_for(kRetryPause);
  }
}

void LostTokenCopies::plan_revoking_again(const Directory& directory, Txn& txn) const {
  for (const std::string& hash : reported_) {
    if (txn.puts.size() + txn.deletes.size() < kMaxTxnOperations / 2) revoke_token_again(directory, hash, txn);
  }
}

Async<> LostTokenCopies::keep_revoking_again() {
  Catalog& catalog = context_.catalog;
  const auto is_on_record = [&](const std::string& hash) { return catalog.directory().lost_tokens.contains(hash); };
  const std::function plan = [this](const Directory& directory, Txn& txn) { plan_revoking_again(directory, txn); };
  while (true) {
    while (std::ranges::all_of(reported_, is_on_record)) co_await catalog.changed().wait();
    try {
      co_await catalog.edit(plan);
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("revoking a token again: {}", fault.what());
    }
    co_await sleep_for(kEditPause);
  }
}

}  // namespace dlvr
