#include "gateway/access/revocation_copies.h"

#include <spdlog/spdlog.h>

#include "catalog/records/recovering.h"
#include "gateway/access/keepers.h"
#include "gateway/access/most_holders.h"
#include "gateway/access/revoking.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 30s, kRetryPause = 5s, kLookAgain = 1min;
constexpr Duration kSpreadPatience = 1s, kHearingPatience = 3s, kEditPause = 300ms;
constexpr Duration kSignatureLifetime = 24h * 3650;
constexpr size_t kCopiesForEachCall = 200;

}  // namespace

RevocationCopies::RevocationCopies(Context& context, const Session& session)
    : context_(context), session_(session), grants_(context.node.endpoint(), GrantChecker::Of::proofs) {
  context.catalog.on_edition([this] { follow_directory(); });
  context.node.fleet().on_connect(
      [this](const FleetMember& member) { spawn(context_.node.loop(), keep_told(member.id, member.connection)); });
  spawn(context.node.loop(), keep_correcting_catalog());
}

void RevocationCopies::follow_directory() {
  if (may_be_foreign(context_.catalog.directory())) return;
  const size_t before = in_order_.size();
  for (const std::string& hash : context_.catalog.directory().lost_tokens) {
    if (!tokens_.insert(hash).second) continue;
    in_order_.push_back({hash});
    digest_ += digest_of_lost_token(hash);
  }
  for (const auto& [name, holder] : context_.catalog.directory().holders) {
    if (!holder.revoked() && !holder.drained()) continue;
    const Leaver leaver = !holder.revoked()  ? Leaver::draining_again
                          : holder.drained() ? Leaver::drained
                                             : Leaver::distrusted;
    if (holders_.contains(name) && holders_.at(name) >= leaver) continue;
    holders_[name] = leaver;
    record::Revocation revocation;
    revocation.set_holder(name);
    revocation.set_drained(holder.drained());
    in_order_.push_back(
        {"", name, sign_grant(context_.node.endpoint().credentials(), revocation, kSignatureLifetime), leaver});
  }
  if (in_order_.size() == before) return;
  grew_at_ = Clock::now();
  grew_.notify_all();
}

bool RevocationCopies::has_heard_enough() const {
  if (had_heard_enough_ || !context_.catalog.directory().recovering) return true;
  const Directory& directory = context_.catalog.directory();
  // This gateway's disk shows no loss, so a power cut at night need not keep users waiting for the morning.
  const auto is_steady = [](const auto& entry) { return !entry.second.draining && !entry.second.is_part_time(); };
  const bool spares_sleepers =
      !directory.is_lost && !context_.is_blank && std::ranges::any_of(context_.roster.members(), is_steady);
  std::vector<Keeper> holders;
  bool have_all_answered = true;
  for (const auto& [id, member] : context_.roster.members()) {
    const bool has_answered = heard_.contains(id) || with_gaps_.contains(id);
    const bool is_spared =
        is_written_off(directory, id) || (spares_sleepers && member.is_part_time() && member.has_failed());
    if (member.draining || (is_spared && !has_answered)) continue;
    holders.push_back({member.group, member.is_part_time() ? Keeper::awake : Keeper::steady, heard_.contains(id)});
    have_all_answered &= has_answered;
  }
  return !holders.empty() && (have_all_answered || meets_all_keepers(holders));
}

Async<> RevocationCopies::require_heard(const char* reason, Time due, bool three_will_do) {
  if (context_.roster.members().empty()) co_return;  // No call can reach a voxel.
  for (const Time deadline = std::min(due, Clock::now() + kHearingPatience); !has_heard_enough();) {
    if (three_will_do && heard_.size() >= kCopies) co_return;
    if (Clock::now() >= deadline) {
      throw Fault(FaultKind::unavailable, reason,
                  "the catalog may have gone back, and too few holders have said what was revoked: start them, or "
                  "write them off with `dlvr recover --write-off NAMES`");
    }
    co_await answered_.wait(std::min(deadline, Clock::now() + kEditPause));  // A holder may fail instead.
  }
  had_heard_enough_ = true;
}

Async<> RevocationCopies::spread() {
  const Time deadline = grew_at_ + kSpreadPatience;
  const auto is_awaited = [this](const auto& entry) {
    return entry.second->kept < in_order_.size() && context_.node.fleet().is_live(entry.first);
  };
  while (Clock::now() < deadline && std::ranges::any_of(told_, is_awaited)) co_await answered_.wait(deadline);
}

Async<> RevocationCopies::spread_to_most() {
  const std::function keepers = [this, count = in_order_.size()] {
    std::set<HolderId> holders;
    for (const auto& [id, told] : told_) {
      if (told->kept >= count) holders.insert(id);
    }
    return holders;
  };
  co_await spread();
  if (!in_order_.empty()) co_await require_kept_by_most(context_, session_, keepers);
}

bool RevocationCopies::are_kept() const {
  const Witnesses present = session_.present_holders();
  std::set<HolderId> acknowledged;
  std::set<int> groups;
  for (const auto& [id, told] : told_) {
    if (!present.contains(id) || told->kept < in_order_.size() || !context_.node.fleet().is_live(id)) continue;
    acknowledged.insert(id);
    groups.insert(context_.roster.find(id)->group);
  }
  return is_majority_of(present, acknowledged) && groups.size() >= kCopies;
}

// A name is no secret, so only a gateway's signature proves it. One of another authority proves nothing.
void RevocationCopies::learn_of_holder(const std::string& signed_revocation) {
  try {
    const auto revocation = grants_.open<record::Revocation>(signed_revocation);
    if (!revocation.has_holder() || !reported_holders_.emplace(revocation.holder(), revocation.drained()).second)
      return;
    if (!revocation.drained()) context_.node.endpoint().revoke_holder(revocation.holder());
    context_.catalog.changed().notify_all();
  } catch (const Fault& fault) {
    spdlog::debug("a holder's note of a revoked holder: {}", fault.what());
  }
}

Async<> RevocationCopies::ask(HolderId holder, Told& told) {
  wire::AskLostTokens question;
  question.set_digest(digest_);
  const size_t asked = in_order_.size();
  const auto reply = co_await told.connection->call<wire::LostTokens>(question, Lane::control, kCallTimeout);
  for (const std::string& hash : reply.message.hashes()) {
    if (!is_in_force(hash)) continue;
    if (reported_tokens_.insert(hash).second) context_.catalog.changed().notify_all();
  }
  const std::set<std::string> distrusted(reply.message.distrusted().begin(), reply.message.distrusted().end());
  for (const auto& [name, revocation] : reply.message.revoked_holders()) {
    const Leaver noted = distrusted.contains(name) ? Leaver::distrusted : Leaver::drained;
    if (!holders_.contains(name) || holders_.at(name) < noted) learn_of_holder(revocation);
  }
  if (reply.message.are_the_same()) told.tokens_had = asked;
  const bool had_enough = has_heard_enough();
  with_gaps_.erase(holder);
  (reply.message.has_gaps() ? with_gaps_ : heard_).insert(holder);
  // Users are let in from now on, and these holders may know of a deletion too.
  if (!had_enough && has_heard_enough()) context_.begin_hearing_deletions();
  answered_.notify_all();
}

// No call waits for an earlier one, or a slow or full disk would put off the end of a grant.
Async<> RevocationCopies::keep_told(HolderId holder, ConnectionPtr connection) {
  const auto told = told_[holder] = std::make_shared<Told>(connection);
  for (bool is_first = true; connection->is_open();) {
    try {
      if (is_first) co_await ask(holder, *told);
      if (told->open_calls == 0) told->sent = told->kept;
      while (std::exchange(is_first, false) || told->sent < in_order_.size()) {
        const size_t end = std::min(told->sent + kCopiesForEachCall, in_order_.size());
        ++told->open_calls;
        spawn(context_.node.loop(), tell(told, std::exchange(told->sent, end), end));
      }
    } catch (const Fault& fault) {
      spdlog::debug("asking a holder for lost tokens: {}", fault.what());
    }
    const bool may_learn_more = with_gaps_.contains(holder) && context_.catalog.directory().recovering;
    const size_t known = in_order_.size();
    co_await grew_.wait(Clock::now() + (is_first || may_learn_more || told->kept < known ? kRetryPause : kLookAgain));
    is_first |= may_learn_more && in_order_.size() == known;
  }
}

Async<> RevocationCopies::tell(std::shared_ptr<Told> told, size_t begin, size_t end) {
  wire::KeepLostTokens request;
  request.set_has_more(end < in_order_.size());
  for (size_t n = begin; n < end; ++n) {
    const Copy& copy = in_order_[n];
    // Holders go on each connection, so that the signatures are renewed with the certificates.
    if (copy.holder.empty()) {
      if (n >= told->tokens_had) request.add_hashes(copy.token_hash);
    } else if (copy.leaver != holders_.at(copy.holder)) {
      continue;  // A later copy says more.
    } else if (copy.leaver == Leaver::draining_again) {
      request.add_draining_again(copy.holder);
    } else {
      (*request.mutable_revoked_holders())[copy.holder] = copy.signed_revocation;
      if (copy.leaver == Leaver::drained) request.add_drained(copy.holder);
    }
  }
  try {
    co_await told->connection->call<wire::LostTokens>(request, Lane::control, kCallTimeout);
    if (told->kept == begin) told->kept = end;
    answered_.notify_all();
  } catch (const Fault& fault) {
    spdlog::debug("telling a holder of lost tokens: {}", fault.what());
  }
  --told->open_calls;
}

// No holder is told the hash of such a token, so none can make up its loss.
bool RevocationCopies::is_in_force(const std::string& hash) const {
  const Directory& directory = context_.catalog.directory();
  return hash == session_.admin_hash() ? !directory.lost_tokens.contains(hash) : directory.users.contains(hash);
}

bool RevocationCopies::has_catalog_forgotten_token() const {
  return std::ranges::any_of(reported_tokens_, [this](const std::string& hash) { return is_in_force(hash); });
}

// A replica that only lags has caught up by the time that the plan sees it.
Async<> RevocationCopies::keep_correcting_catalog() {
  Catalog& catalog = context_.catalog;
  const auto is_revoked = [&](const auto& report) {
    return remembers_revocation(catalog.directory(), report.first, report.second);
  };
  const std::function plan = [this](const Directory& directory, Txn& txn) {
    if (has_catalog_forgotten_token()) {
      spdlog::warn("the catalog has forgotten that a token was revoked, so it has gone back in time");
      plan_loss(txn);
      if (const std::string& admin = session_.admin_hash(); is_lost(admin) && is_in_force(admin))
        put_revocation("admin/" + admin, remove_token(admin, txn), txn);
    }
    for (const auto& [name, was_drained] : reported_holders_) {
      if (revoke_holder_again(directory, name, was_drained, txn)) return;
    }
  };
  while (true) {
    while (!has_catalog_forgotten_token() && std::ranges::all_of(reported_holders_, is_revoked)) {
      co_await catalog.changed().wait();
    }
    try {
      co_await catalog.edit(plan);
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("repeating a revocation: {}", fault.what());
    }
    co_await sleep_for(kEditPause);
  }
}

}  // namespace dlvr
