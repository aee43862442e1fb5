#include "gateway/access/revocations.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/net/time_slice.h"
#include "gateway/access/holder_quorum.h"
#include "gateway/access/lease.h"
#include "gateway/access/revoking.h"
#include "gateway/access/timely_edit.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 300ms;  // Gateways that are well have all answered before the holders are troubled.
constexpr Duration kLeasesRunOut = Lease::kTerm * 102 / 100;  // Even on a clock that is 2% slow.
constexpr Duration kSettlePatience = 3 * Lease::kTerm;
constexpr Duration kSignatureLifetime = 24h * 3650;
constexpr size_t kMostSpreadAtOnce = 128, kMostChangesAtOnce = 32;

bool has_heard(const std::string& session, const record::Revocation& revocation) {
  return std::ranges::count(revocation.heard_by(), session) > 0;
}

bool all_have_heard(const Directory& directory, const record::Revocation& revocation) {
  return std::ranges::all_of(directory.sessions, [&](const auto& entry) { return has_heard(entry.first, revocation); });
}

// False if it had been said, or cannot be.
bool acknowledge(const Session& session, record::Revocation& revocation) {
  const bool is_ended_by_it = std::ranges::count(revocation.ends(), session.id()) > 0;
  if (!session.is_on_record() || is_ended_by_it || has_heard(session.id(), revocation)) return false;
  revocation.add_heard_by(session.id());
  return true;
}

std::string prefix_of(const std::string& subject) { return subject + "/"; }

Fault unsettled(const Directory& directory, const std::string& subject) {
  const record::Revocation& revocation = directory.revocations.lower_bound(prefix_of(subject))->second;
  std::set<std::string> running, silent;
  for (const auto& [id, session] : directory.sessions) {
    if (has_heard(id, revocation)) running.insert(session.gateway());
  }
  for (const auto& [id, session] : directory.sessions) {
    if (!has_heard(id, revocation))
      silent.insert((running.contains(session.gateway()) ? "an earlier run of " : "") + session.gateway());
  }
  return {FaultKind::unavailable, "unsettled",
          fmt::format(
              "{} has been removed from the catalog, but a gateway ({}) has not confirmed that, and too few holders "
              "are up to tell it: start them, and try again. If you know that it has ended, say so with "
              "`dlvr retire --write-off NAME`",
              subject, fmt::join(silent, ", "))};
}

}  // namespace

Revocations::Revocations(Context& context, const Session& session) : context_(context), session_(session) {
  context.node.fleet().on_connect([this](const FleetMember& member) { greet(member.id); });
  context.catalog.on_edition([this] {
    if (greeting_ || !session_.is_on_record()) return;
    record::Revocation nothing;
    nothing.set_id(session_.catalog_id());
    greeting_ = sign(nothing);
    const auto greet_one = [this](const FleetMember* member) -> Async<> { co_return greet(member->id); };
    spawn_each(context_.node.loop(), context_.node.fleet().members(), greet_one);
  });
  spawn(context.node.loop(), keep_settling());
  spawn(context.node.loop(), keep_spreading());
}

Async<> Revocations::withdraw(std::string subject, Plan plan) {
  const std::function with_revocation = [&](const Directory& directory, Txn& txn) {
    std::optional<record::Revocation> revocation = plan(directory, txn);
    if (!revocation) return;
    acknowledge(session_, *revocation);
    if (!all_have_heard(directory, *revocation)) put_revocation(subject, *revocation, txn);
  };
  co_await edit_in_time(context_.catalog, with_revocation);
  co_await settled(subject);
}

bool Revocations::is_pending(const std::string& subject) const {
  const auto& revocations = context_.catalog.directory().revocations;
  const auto first = revocations.lower_bound(prefix_of(subject));
  return first != revocations.end() && first->first.starts_with(prefix_of(subject));
}

Async<> Revocations::settled(std::string subject) {
  const Time deadline = Clock::now() + kSettlePatience;
  while (is_pending(subject)) {
    if (Clock::now() >= deadline) {
      throw unsettled(context_.catalog.directory(), subject);
    }
    co_await context_.catalog.changed().wait(deadline);
  }
}

void Revocations::plan_settling(const Directory& directory, Txn& txn) const {
  std::set<std::string> ended;
  for (auto [key, revocation] : directory.revocations) {
    const bool is_news = acknowledge(session_, revocation);
    const auto pending = pending_.find(key);
    if (all_have_heard(directory, revocation) || (pending != pending_.end() && pending->second.has_been_kept)) {
      txn.deletes.push_back({keys::kRevocations + key});
      ended.insert(revocation.ends().begin(), revocation.ends().end());
    } else if (is_news) {
      txn.puts.push_back({keys::kRevocations + key, revocation.SerializeAsString()});
    }
    if (txn.puts.size() + txn.deletes.size() + ended.size() >= kMostChangesAtOnce) break;
  }
  for (const std::string& id : ended) txn.deletes.push_back({keys::kSessions + id});
}

Async<> Revocations::keep_settling() {
  Catalog& catalog = context_.catalog;
  const std::function plan = [this](const Directory& directory, Txn& txn) { plan_settling(directory, txn); };
  while (true) {
    Txn wanted;
    plan_settling(catalog.directory(), wanted);
    if (wanted.puts.empty() && wanted.deletes.empty()) {
      co_await catalog.changed().wait();
      continue;
    }
    try {
      co_await catalog.edit(plan);
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("settling a revocation: {}", fault.what());
    }
    co_await sleep_for(kTurn);
  }
}

// Rounds run side by side, so that a holder that has stalled delays none.
Async<> Revocations::keep_spreading() {
  Catalog& catalog = context_.catalog;
  while (true) {
    while (catalog.directory().revocations.empty()) co_await catalog.changed().wait();
    co_await sleep_for(kTurn);
    const auto& revocations = catalog.directory().revocations;
    std::erase_if(pending_, [&](const auto& entry) { return !revocations.contains(entry.first); });
    if (!catalog.is_up() || session_.catalog_id() == 0) continue;
    for (const auto& [key, revocation] : revocations) {
      if (pending_.size() < kMostSpreadAtOnce && !pending_.contains(key)) pending_[key].post = sign(revocation);
    }
    spread();
  }
}

// One list for each session that has not heard. Those from before a restore may have had any, and there may be others
// that are on no record, so the holders of today stand in.
std::vector<Witnesses> Revocations::witnesses_for(const record::Revocation& revocation) const {
  std::vector<Witnesses> lists;
  for (const auto& [id, session] : context_.catalog.directory().sessions) {
    if (has_heard(id, revocation)) continue;
    lists.push_back(session.catalog() == session_.catalog_id() ? witnesses_of(session) : session_.present_holders());
  }
  return lists;
}

// Only the answers of one round count together: then a majority has had the revocation during one and the same term.
// A session that begins or changes later has read the revocation in the catalog first.
void Revocations::spread() {
  struct Post {
    std::string key;
    std::vector<Witnesses> lists;
    std::set<HolderId> acknowledged;
  };
  const auto settle_if_kept = [this](const Post& post) {
    const auto is_majority = [&](const Witnesses& list) { return is_majority_of(list, post.acknowledged); };
    const auto pending = pending_.find(post.key);
    if (pending == pending_.end() || pending->second.has_been_kept) return;
    if (Clock::now() < pending->second.since + kLeasesRunOut || !std::ranges::all_of(post.lists, is_majority)) return;
    pending->second.has_been_kept = true;
    context_.catalog.changed().notify_all();
  };

  const auto posts = std::make_shared<std::vector<Post>>();
  wire::TradeRevocations request;
  Witnesses asked;
  for (const auto& [key, pending] : pending_) {
    Post& post = posts->emplace_back(key, witnesses_for(context_.catalog.directory().revocations.at(key)));
    std::erase(post.lists, Witnesses());  // With none, only the catalog can renew a lease.
    for (const Witnesses& list : post.lists) asked.insert(list.begin(), list.end());
    *request.add_post() = pending.post;
    settle_if_kept(post);
  }
  const auto answered = [posts, settle_if_kept, began = Clock::now()](HolderId holder,
                                                                      const wire::RecentRevocations& answer) {
    const double needed_s = to_seconds(Clock::now() - began + kLeasesRunOut);
    for (int n = 0; n < std::min<int64_t>(answer.each_kept_for_s_size(), std::ssize(*posts)); ++n) {
      if (!(answer.each_kept_for_s(n) > needed_s)) continue;
      (*posts)[n].acknowledged.insert(holder);
      settle_if_kept((*posts)[n]);
    }
  };
  trade_revocations(context_, asked, std::move(request), Lease::kTerm, answered);
}

wire::SignedRevocation Revocations::sign(record::Revocation revocation) const {
  revocation.clear_heard_by();
  revocation.set_catalog(session_.catalog_id());
  wire::SignedRevocation post;
  post.set_id(revocation.id());
  post.set_grant(sign_grant(context_.node.endpoint().credentials(), revocation, kSignatureLifetime));
  return post;
}

// A revocation of nothing. It stops a gateway of an earlier catalog, of which this one may have no record at all.
void Revocations::greet(HolderId holder) {
  if (!greeting_ || !context_.catalog.is_up()) return;
  wire::TradeRevocations request;
  *request.add_post() = *greeting_;
  trade_revocations(context_, {holder}, std::move(request), Lease::kTerm, [](HolderId, const auto&) {});
}

}  // namespace dlvr
