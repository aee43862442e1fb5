#include "gateway/access/write_grants.h"

#include <spdlog/spdlog.h>

#include "common/base/hash.h"
#include "common/net/grant.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

constexpr Duration kGrantReuse = std::chrono::minutes(1);
constexpr Duration kAnswerPatience = std::chrono::seconds(1);

uint64_t writer_id(const std::string& token_hash) { return checksum(std::as_bytes(std::span(token_hash))); }

}  // namespace

WriteGrants::WriteGrants(Context& context) : context_(context) {
  context.node.fleet().on_connect([this](const FleetMember& member) { spawn(context_.node.loop(), tell(member.id)); });
  context.catalog.on_edition([this] {
    const wire::Writers now = writers();
    if (now.lost_size() != told_.lost_size() || now.revoked_holders_size() != told_.revoked_holders_size()) {
      spawn(context_.node.loop(), tell_holders());
    }
  });
}

wire::Writers WriteGrants::writers() {
  const Directory& directory = context_.catalog.directory();
  if (std::exchange(revoked_edition_, directory.edition) != directory.edition) {
    revoked_.Clear();
    for (const auto& [name, holder] : directory.holders) {
      if (holder.revoked()) revoked_.add_revoked_holders(name);
    }
  }
  wire::Writers writers = revoked_;
  for (const std::string& hash : directory.lost_tokens) writers.add_lost(writer_id(hash));
  return writers;
}

std::string WriteGrants::grant(const TimestepKey& timestep, const Permit& permit) {
  permit.require();
  if (Clock::now() >= grants_expire_) {
    grants_.clear();
    grants_expire_ = Clock::now() + kGrantReuse;
  }
  std::string& grant = grants_[{timestep, permit.hash()}];
  if (!grant.empty()) return grant;
  wire::StorageGrant payload;
  *payload.mutable_of() = to_wire(timestep);
  payload.set_right(wire::StorageGrant::PUT);
  payload.set_writer(writer_id(permit.hash()));
  return grant = sign_grant(context_.node.endpoint().credentials(), payload, Context::kGrantLifetime + kGrantReuse);
}

Async<> WriteGrants::tell_holders() {
  told_ = writers();
  std::vector<HolderId> holders;
  for (const FleetMember* member : context_.node.fleet().members()) holders.push_back(member->id);
  const std::function tell_one = [&](size_t n) { return tell(holders[n]); };
  co_await for_each_index(holders.size(), holders.size(), tell_one);
}

// One way, so that the list still reaches a holder that has stalled. One whose connection breaks is told again.
Async<> WriteGrants::tell(HolderId holder) {
  const FleetMember* member = context_.node.fleet().find(holder);
  if (member == nullptr || !member->connection) co_return;
  const ConnectionPtr connection = member->connection;
  connection->send(writers());
  if (member->liveness != Liveness::live) co_return;
  try {
    const wire::Ping after_the_list;
    co_await connection->call<wire::Ping>(after_the_list, Lane::control, kAnswerPatience);
  } catch (const Fault& fault) {
    spdlog::debug("telling a holder of the writers: {}", fault.what());
  }
}

}  // namespace dlvr
