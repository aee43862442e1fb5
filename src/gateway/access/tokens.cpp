#include "gateway/access/tokens.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/secret.h"
#include "common/net/result_by.h"
#include "common/node/token_hash.h"
#include "gateway/access/revoking.h"
#include "gateway/access/timely_edit.h"

namespace dlvr {
namespace {

constexpr Duration kAdminPatience = std::chrono::milliseconds(100);
// A frame is refused within 200 ms. A catalog that answers sooner than the first is spared a roll call.
constexpr Duration kRollCallAfter = std::chrono::milliseconds(20), kSilencePatience = std::chrono::milliseconds(130);

std::optional<std::string> hash_for(const std::map<std::string, User>& users, const std::string& name) {
  for (const auto& [hash, user] : users) {
    if (user.name == name) return hash;
  }
  return std::nullopt;
}

Async<Freshness> catch_up_for_frame(Catalog& catalog, std::string hash, FindDeadline deadline) {
  const Time began = Clock::now();
  const auto can_tell = [&] { return catalog.current_at() >= began || catalog.directory().users.contains(hash); };
  std::ignore = co_await catalog.try_catch_up(kRollCallAfter);
  if (can_tell()) co_return Freshness::current;
  const bool is_silent = co_await catalog.etcd().is_majority_silent(began + kSilencePatience);
  if (can_tell()) co_return Freshness::current;
  if (is_silent) co_return Freshness::from_memory;
  const std::function catch_up = [&catalog](size_t) { return catalog.catch_up_unless_down(); };
  const Time due = co_await deadline();
  const std::optional<Freshness> freshness = co_await result_by(due, catch_up);
  co_return can_tell() ? Freshness::current : freshness.value_or(Freshness::from_memory);
}

// Another gateway may just have made the token, so a 401 from memory could be false.
Async<> look_up(Catalog& catalog, std::string hash, CallKind kind, FindDeadline deadline) {
  Async<Freshness> catching_up =
      kind == CallKind::frame ? catch_up_for_frame(catalog, hash, deadline) : catalog.catch_up_unless_down();
  const Freshness freshness = co_await std::move(catching_up);
  if (freshness == Freshness::current || catalog.directory().users.contains(hash)) co_return;
  throw Fault(FaultKind::unavailable, "catalog_down",
              "this gateway does not know the token, and the catalog is not answering whether it is new: check the "
              "token, and ask again");
}

}  // namespace

Tokens::Tokens(Context& context, const Lease& lease, Revocations& revocations, RevocationCopies& copies)
    : catalog_(context.catalog),
      lease_(lease),
      revocations_(revocations),
      admin_hash_(context.node.config().gateway.admin_token_file.empty() ? "" : lease.session().admin_hash()),
      copies_(copies) {
  catalog_.on_edition([this] { log_void_tokens(); });
}

void Tokens::log_void_tokens() {
  const Directory& directory = catalog_.directory();
  if (std::exchange(logged_voiding_, directory.tokens_void_revision) == directory.tokens_void_revision) return;
  for (const auto& [hash, user] : directory.void_users) {
    spdlog::warn("a token is void, since the catalog was restored or has gone back: `dlvr token create {} --rights {}`",
                 user.name, to_string(user.rights));
  }
}

Async<Permit> Tokens::authenticate(std::string token, CallKind kind, FindDeadline deadline) {
  const std::string hash = hash_of_token(token);
  Time due = Time::max();
  if (kind == CallKind::frame && (!lease_.is_valid() || catalog_.directory().recovering)) due = co_await deadline();
  if (hash == admin_hash_) {
    // It needs no lease, so that the admin can see what is wrong. But it waits for news that can be had.
    if (!lease_.is_valid()) std::ignore = co_await catalog_.try_catch_up(kAdminPatience);
    const Permit permit = Permit::of_admin(hash, &catalog_);
    const bool needs_holders = kind == CallKind::change || (kind != CallKind::rescue && catalog_.directory().is_lost);
    // While a recovery awaits the holders it refuses every read of data, and only it can tell the admin why.
    const bool shows_nothing = kind != CallKind::change && awaits_holders(catalog_.directory());
    if (!permit.is_revoked() && needs_holders) co_await copies_.require_heard("too_few_holders", due, shows_nothing);
    if (!permit.is_revoked() && !copies_.is_lost(hash)) co_return permit;
    throw Fault(FaultKind::unauthenticated, "bad_token", "this admin token has been replaced, and cannot be put back");
  }
  co_await lease_.require(due);
  const bool is_known = catalog_.directory().users.contains(hash) || catalog_.directory().lost_tokens.contains(hash);
  if (!is_known && !token.empty()) {
    co_await look_up(catalog_, hash, kind, deadline);
    co_await lease_.require(due);
  }
  if (catalog_.directory().users.contains(hash)) co_await copies_.require_heard(kCutOff, due);
  if (catalog_.directory().void_users.contains(hash)) {
    throw Fault(FaultKind::unauthenticated, "bad_token",
                "this token is void, since the cluster's catalog was restored or has gone back: ask for a new one");
  }
  const auto found = catalog_.directory().users.find(hash);
  if (found == catalog_.directory().users.end() || copies_.is_lost(hash)) {
    throw Fault(FaultKind::unauthenticated, "bad_token", "the token is missing, unknown or revoked");
  }
  co_return Permit(found->second, hash, &catalog_);
}

Async<std::string> Tokens::create(User user, Permit permit) {
  validate_name(user.name);
  const std::string token = fmt::format("dlvr_{:016x}{:016x}{:016x}", random_id(), random_id(), random_id());
  record::Token record;
  record.set_user(user.name);
  record.set_rights(to_string(user.rights));
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const std::optional<std::string> existing = hash_for(directory.users, user.name);
    if (existing == hash_of_token(token)) return;
    permit.require();
    if (existing) throw Fault(FaultKind::conflict, "user_exists", user.name + " has a token already: revoke it first");
    permit.require_for(keys::kTokens + hash_of_token(token), directory);
    txn.puts.push_back({keys::kTokens + hash_of_token(token), record.SerializeAsString()});
    if (const auto former = hash_for(directory.void_users, user.name)) remove_token(*former, txn, user.name);
  };
  co_await edit_in_time(catalog_, plan);
  co_return token;
}

Async<> Tokens::revoke(std::string user, Permit permit) {
  co_await catalog_.catch_up();
  std::optional<std::string> hash = hash_for(catalog_.directory().users, user);
  if (!hash) hash = hash_for(catalog_.directory().void_users, user);
  const std::optional<Revision> as_of = permit.terms().as_of;
  if (hash && !as_of && catalog_.directory().former_users.contains(user)) {
    throw Fault(FaultKind::bad_input, "unpinned",
                fmt::format("{} has had an earlier token, so say which is meant: add ?as_of={} for the present one",
                            user, catalog_.directory().edition));
  }
  // The repeat of an unsettled call settles it, though the user may have a new token by now.
  const bool is_repeat = hash && as_of > 0 && catalog_.directory().last_change_of(keys::kTokens + *hash) > as_of;
  const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) -> std::optional<record::Revocation> {
    if (!hash || is_repeat || !(directory.users.contains(*hash) || directory.void_users.contains(*hash)))
      return std::nullopt;
    permit.require_for(keys::kTokens + *hash, directory);
    return remove_token(*hash, txn, user);
  };
  co_await revocations_.withdraw("user/" + user, plan);
  co_await copies_.spread_to_most();
  if (is_repeat) throw Outdated(catalog_.directory().edition);
  if (!hash) throw Fault(FaultKind::not_found, "no_such_user", "there is no token for that user");
}

std::vector<User> Tokens::users() const {
  std::vector<User> users;
  for (const auto& [hash, user] : catalog_.directory().users) users.push_back(user);
  std::ranges::sort(users, {}, &User::name);
  return users;
}

}  // namespace dlvr
