#include "gateway/access/session.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/secret.h"
#include "common/node/catalog_terms.h"
#include "gateway/access/holder_quorum.h"
#include "gateway/access/revoking.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 250ms, kAskingTurn = 2s;
constexpr size_t kMostRemovedAtOnce = 16;

std::string new_id() { return fmt::format("{:016x}", random_id()); }

bool is_ending(const Directory& directory, const std::string& id) {
  return std::ranges::any_of(directory.revocations,
                             [&](const auto& entry) { return std::ranges::count(entry.second.ends(), id) > 0; });
}

wire::Gateways gateways_of(const Directory& directory, const std::string& own_address) {
  std::set<std::pair<std::string, std::string>> places;
  for (const auto& [id, session] : directory.sessions) {
    if (!session.address().empty()) places.emplace(session.gateway(), session.address());
  }
  wire::Gateways gateways;
  gateways.set_own_address(own_address);
  for (const auto& [name, address] : places) {
    wire::Place& place = *gateways.add_gateways();
    place.set_name(name);
    place.set_address(address);
  }
  return gateways;
}

template <class Test>
void end_sessions(const Directory& directory, Txn& txn, Test is_doubtful) {
  record::Revocation revocation;
  for (const auto& [id, session] : directory.sessions) {
    if (is_doubtful(id, session) && !is_ending(directory, id)) revocation.add_ends(id);
  }
  if (!revocation.ends().empty()) put_revocation("session/" + revocation.ends(0), revocation, txn);
}

}  // namespace

Session::Session(Context& context, CatalogMemory& memory)
    : context_(context),
      memory_(memory),
      identity_(context.node),
      admin_hash_(admin_token_hash(context.node.config())),
      id_(new_id()) {
  context.catalog.on_edition([this] { follow_directory(); });
  spawn(context.node.loop(), keep());
  spawn(context.node.loop(), keep_asking_who_lives());
}

std::vector<Witnesses> Session::possible_witnesses() const {
  if (!is_on_record()) return {};
  std::vector<Witnesses> lists(in_doubt_.begin(), in_doubt_.end());
  lists.push_back(witnesses_of(context_.catalog.directory().sessions.at(id_)));
  return lists;
}

Witnesses Session::present_holders() const {
  const Time grace_began = context_.catalog.current_at() - context_.repair_grace();
  Witnesses holders;
  for (const auto& [id, member] : context_.roster.members()) {
    if (!member.draining && !member.has_failed_since(grace_began)) holders.insert(id);
  }
  return holders;
}

void Session::follow_directory() {
  const Directory& directory = context_.catalog.directory();
  if (directory.edition != doubt_edition_) in_doubt_.clear();
  if (has_begun_ && !directory.gateway_urls.contains(context_.node.config().name)) is_retired_ = true;
  for (const auto& [key, revocation] : directory.revocations) heed(revocation);
  context_.node.fleet().set_gateways(gateways_of(directory, context_.node.config().advertise));
  if (directory.sessions.contains(id_)) {
    has_begun_ = is_on_record_ = true;
  } else if (is_on_record_) {
    begin_anew();
  }
}

void Session::learn(const record::Revocation& revocation) {
  heed(revocation);
  if (revocation.catalog() == catalog_id_) return;
  spdlog::warn("other gateways follow another catalog, so this one serves only if it reaches its own");
  begin_anew();
}

void Session::heed(const record::Revocation& revocation) {
  if (std::ranges::count(revocation.ends(), id_) == 0) return;
  if (revocation.has_gateway()) is_retired_ = true;
  const BootTime last_read = is_on_record_ ? context_.catalog.current_at_boot_time() : BootTime();
  begin_anew();
  last_read_on_record_ = last_read;
}

void Session::begin_anew() {
  id_ = new_id();
  is_on_record_ = false;
  last_read_on_record_ = {};
}

Async<> Session::keep() {
  Catalog& catalog = context_.catalog;
  const std::vector<KeyRange> anything = {{keys::kBeacon}};
  const std::function edit = [this](const Directory& directory, Txn& txn) { plan(directory, txn); };
  while (true) {
    if (has_begun()) roll_call_.follow(catalog.directory(), present_holders(), Clock::now());
    if (has_begun_ && (!catalog.is_up() || is_as_wanted())) {
      co_await catalog.changed().wait(Clock::now() + kTick);
      continue;
    }
    try {
      if (!has_begun_) {
        const Snapshot snapshot = co_await catalog.etcd().read(anything);
        catalog_id_ = snapshot.cluster;
        co_await memory_.remind(catalog_id_);
        context_.has_reminded_catalog = true;
      }
      const Time began = Clock::now();
      co_await catalog.edit(edit);
      roll_call_.note_held(began);
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("recording this gateway: {}", fault.what());
    }
    co_await sleep_for(kTick);
  }
}

// A gateway that cannot follow, because it lacks the catalog, renews its lease with its witnesses.
Async<> Session::keep_asking_who_lives() {
  const auto answered = [this](HolderId /*holder*/, const wire::RecentRevocations& answer) {
    for (const std::string& id : answer.renewing()) roll_call_.note_alive(id, fillable_holders(), Clock::now());
  };
  while (true) {
    co_await sleep_for(kAskingTurn);
    if (has_begun()) trade_revocations(context_, roll_call_.holders_to_ask(), {}, RollCall::kDelay, answered);
  }
}

// The director fills a holder that has been up for the grace period. This looks ahead by the time that it takes to end
// a session.
Witnesses Session::fillable_holders() const {
  const Time grace_began = Clock::now() + 2 * RollCall::kDelay - context_.repair_grace();
  Witnesses holders;
  for (const auto& [id, member] : context_.roster.members()) {
    if (!member.draining && member.has_been_up_since(grace_began)) holders.insert(id);
  }
  return holders;
}

bool Session::is_roll_call_due() const { return has_begun() && roll_call_.is_due(Clock::now()); }

bool Session::is_from_this_place(const record::Session& session) const {
  return identity_.has_had(session) && session.catalog() == catalog_id_;
}

bool Session::is_as_wanted() const {
  const auto& sessions = context_.catalog.directory().sessions;
  if (is_retired_) {
    return std::ranges::none_of(sessions, [this](const auto& entry) { return is_from_this_place(entry.second); });
  }
  return is_on_record_ && in_doubt_.empty() && !is_roll_call_due() &&
         witnesses_of(sessions.at(id_)) == present_holders();
}

void Session::plan(const Directory& directory, Txn& txn) {
  for (const auto& [id, session] : directory.sessions) {
    if (!is_from_this_place(session) || (id == id_ && !is_retired_)) continue;
    if (txn.deletes.size() < kMostRemovedAtOnce) txn.deletes.push_back({keys::kSessions + id});
  }
  if (is_retired_) return;
  if (!has_begun_) plan_start(directory, txn);

  const Witnesses witnesses = present_holders();
  const Witnesses before = is_on_record_ ? witnesses_of(directory.sessions.at(id_)) : Witnesses();
  if (is_roll_call_due()) plan_roll_call(directory, txn);
  if (is_on_record_ && in_doubt_.empty() && witnesses == before) return;
  record::Session session;
  session.set_gateway(context_.node.config().name);
  session.set_address(context_.node.config().advertise);
  session.set_catalog(catalog_id_);
  session.mutable_witnesses()->Add(witnesses.begin(), witnesses.end());
  session.mutable_marks()->Add(identity_.marks().begin(), identity_.marks().end());
  txn.puts.push_back({keys::kSessions + id_, session.SerializeAsString()});
  in_doubt_.insert(witnesses);
  doubt_edition_ = directory.edition;
}

// Whatever ran under this name elsewhere, or before a restore, may be running still.
void Session::plan_start(const Directory& directory, Txn& txn) const {
  const NodeConfig& config = context_.node.config();
  const auto known = directory.gateway_urls.find(config.name);
  if (known == directory.gateway_urls.end() || known->second != config.gateway.url) {
    txn.puts.push_back({keys::kGateways + config.name, config.gateway.url});
  }
  end_sessions(directory, txn, [&](const std::string& /*id*/, const record::Session& session) {
    return session.catalog() != catalog_id_ || (session.gateway() == config.name && !identity_.has_had(session));
  });
  record_admin_token(directory, config.name, admin_hash_, txn);
}

void Session::plan_roll_call(const Directory& directory, Txn& txn) const {
  const Witnesses present = present_holders();
  Witnesses up;
  for (const HolderId id : present) {
    if (!context_.roster.find(id)->has_failed()) up.insert(id);
  }
  end_sessions(directory, txn, [&](const std::string& id, const record::Session& session) {
    if (is_from_this_place(session) || !roll_call_.is_due(id, Clock::now())) return false;
    const Witnesses listed = witnesses_of(session);
    return !std::ranges::includes(present, listed) || !std::ranges::includes(listed, up);
  });
}

}  // namespace dlvr
