#include "gateway/access/record_copies.h"

#include <spdlog/spdlog.h>

#include "common/base/hash.h"
#include "common/net/cipher.h"
#include "common/protocol/evidence.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kKeepers = 5;
constexpr Duration kTurn = 500ms, kSpreadPatience = 1s, kCallTimeout = 30s, kRetryPause = 5s;
constexpr Duration kSignatureLifetime = 24h * 3650;

uint64_t checksum_of(const std::string& copy) { return checksum(std::as_bytes(std::span(copy))); }

}  // namespace

RecordCopies::RecordCopies(Context& context, CatalogMemory& memory)
    : context_(context), memory_(memory), grants_(context.node.endpoint()) {
  context.node.fleet().on_connect([this](const FleetMember& member) { learnt_.erase(member.id); });
  spawn(context.node.loop(), run());
}

// The first that is up in each group.
std::set<HolderId> RecordCopies::keepers() const {
  std::set<HolderId> keepers;
  std::set<int> groups;
  for (const auto& [id, member] : context_.roster.members()) {
    if (keepers.size() < kKeepers && !member.has_failed() && !member.draining && groups.insert(member.group).second)
      keepers.insert(id);
  }
  return keepers;
}

// Empty while there is nothing to keep. It is enciphered, since a holder could report any hash that it knew as lost.
const std::string& RecordCopies::own_copy() {
  record::SeenRecords records = memory_.records();
  records.clear_recovered_revision();
  if (records.tokens().empty()) records.Clear();
  if (std::exchange(content_, records.SerializeAsString()) != content_) {
    const std::string grant = sign_grant(context_.node.endpoint().credentials(), records, kSignatureLifetime);
    copy_ = content_.empty() ? "" : encipher(context_.catalog.directory().secret, grant);
  }
  return copy_;
}

Async<> RecordCopies::spread() {
  if (!memory_.has_reminded()) co_return;
  const std::set<HolderId> holders = keepers();
  const uint64_t wanted = checksum_of(own_copy());
  const auto lacks_it = [&](HolderId holder) { return !learnt_.contains(holder) || learnt_.at(holder) != wanted; };
  const Time deadline = Clock::now() + kSpreadPatience;
  while (Clock::now() < deadline && std::ranges::any_of(holders, lacks_it)) {
    for (const HolderId holder : holders) start_update(holder, true);
    co_await updated_.wait(deadline);
  }
}

void RecordCopies::start_update(HolderId holder, bool is_keeper) {
  const auto learnt = learnt_.find(holder);
  if (learnt != learnt_.end() && (!is_keeper || learnt->second == checksum_of(own_copy()))) return;
  if (updating_.insert(holder).second) spawn(context_.node.loop(), update(holder, is_keeper));
}

Async<> RecordCopies::update(HolderId holder, bool is_keeper) {
  wire::TradeRecordCopy request;
  if (is_keeper && learnt_.contains(holder)) {
    request.set_replaces(learnt_.at(holder));
    request.set_copy(own_copy());
  }
  Duration pause{};
  try {
    const auto reply = co_await context_.roster.call<wire::RecordCopy>(holder, request, Lane::bulk, kCallTimeout);
    if (reply.message.copy() != request.copy()) co_await learn(reply.message.copy());
    learnt_[holder] = checksum_of(reply.message.copy());
  } catch (const Fault& fault) {
    spdlog::debug("trading the copy of tokens and drains: {}", fault.what());
    pause = kRetryPause;
  }
  co_await sleep_for(pause);
  updating_.erase(holder);
  updated_.notify_all();
}

// A holder can be stolen, so only a gateway's signature counts.
Async<> RecordCopies::learn(std::string copy) {
  record::SeenRecords records;
  try {
    records = grants_.open<record::SeenRecords>(decipher(context_.catalog.directory().secret, copy));
  } catch (const Fault&) {
    co_return;
  }
  co_await memory_.learn(std::move(records));
}

// Every gateway reads every holder's copy once. The director keeps them up to date.
Async<> RecordCopies::run() {
  while (true) {
    co_await sleep_for(kTurn);
    if (!memory_.has_reminded()) continue;
    const std::set<HolderId> holders = context_.directs() ? keepers() : std::set<HolderId>();
    for (const auto& [id, member] : context_.roster.members()) {
      if (member.is_live()) start_update(id, holders.contains(id));
    }
  }
}

}  // namespace dlvr
