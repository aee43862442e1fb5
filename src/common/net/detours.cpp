#include "common/net/detours.h"

#include "common/base/fault.h"
#include "common/base/hash.h"

namespace dlvr {
namespace {

constexpr Duration kReuse = std::chrono::milliseconds(100);
// Frames need the gateway's link, so it relays only for those that holders cannot take on.
constexpr size_t kHoldersForEachRelay = 4;

wire::Place place_of(const FleetMember& member) {
  wire::Place place;
  place.set_name(member.name);
  place.set_address(member.address);
  return place;
}

}  // namespace

Detours::Detours(Endpoint& endpoint, Fleet& fleet, std::string address) : fleet_(fleet) {
  here_.set_name(endpoint.identity().name);
  here_.set_address(std::move(address));
  endpoint.router().serve<wire::Summon, wire::Summon>(
      Role::holder, [this](Incoming<wire::Summon> in) -> Async<Parcel<wire::Summon>> {
        const FleetMember* host = fleet_.find(*in.from);
        if (!host || !host->is_dialable) throw Fault(FaultKind::unavailable, "not_dialable", "nobody can call you");
        summon_to(place_of(*host), in.message);
        co_return Parcel<wire::Summon>();
      });
}

std::optional<wire::Detour> Detours::to(HolderId holder) {
  const FleetMember* member = fleet_.find(holder);
  if (!member || member->is_dialable) return std::nullopt;
  return detour_to(*member);
}

std::optional<wire::Detour> Detours::with_last_resort(HolderId holder) {
  return fleet_.is_live(holder) ? detour_to(*fleet_.find(holder)) : to(holder);
}

const wire::Detour& Detours::detour_to(const FleetMember& member) {
  const FleetMember* relay = relay_for(member.id);
  const auto [entry, is_new] = made_.try_emplace({member.id, member.is_dialable});
  wire::Detour& detour = entry->second;
  if (!is_new) return detour;
  wire::DetourTerms terms;
  terms.set_holder(member.id);
  detour.set_gateway(here_.name());
  detour.set_gateway_address(here_.address());
  detour.set_ticket(make_ticket(tickets_.key(), {}, terms));
  *detour.mutable_relay() = relay && !member.is_dialable ? place_of(*relay) : here_;
  detour.set_is_last_resort(member.is_dialable);
  return detour;
}

const FleetMember* Detours::relay_for(HolderId holder) {
  if (Clock::now() >= stale_at_) {
    stale_at_ = Clock::now() + kReuse;
    made_.clear();
    relays_ = fleet_.members();
    std::erase_if(relays_, [](const FleetMember* member) { return member->liveness != Liveness::live; });
    const size_t callers = std::erase_if(relays_, [](const FleetMember* member) { return !member->is_dialable; });
    relays_.resize(std::max({relays_.size(), callers / kHoldersForEachRelay, size_t{1}}));
  }
  return relays_[scramble(holder) % relays_.size()];
}

void Detours::summon_to(const wire::Place& host, const wire::Summon& request) const {
  wire::DetourTerms terms;
  tickets_.open(request.ticket(), {}, terms);
  wire::Meeting meeting;
  *meeting.mutable_host() = host;
  meeting.set_host_is_gateway(&host == &here_);
  meeting.set_id(request.meeting());
  fleet_.connection(terms.holder())->send(meeting);
  fleet_.doubt_port(terms.holder());
}

}  // namespace dlvr
