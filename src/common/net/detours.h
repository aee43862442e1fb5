#pragma once

#include <map>
#include <optional>

#include "common/net/fleet.h"
#include "common/net/ticket.h"

namespace dlvr {

// A gateway's part in reaching the holders that it could not dial: it names a relay for each, and summons it for
// whoever shows the ticket. That gives no more than an open port would, and lasts as long as this process. See relay.h.
class Detours {
 public:
  // `address` is where others reach this gateway.
  Detours(Endpoint& endpoint, Fleet& fleet, std::string address);

  // Nothing for a holder that can be dialled.
  std::optional<wire::Detour> to(HolderId holder);
  // The same, but a live one that can be dialled gets a last resort through this gateway. A firewall may have closed
  // its port since, or only to others.
  std::optional<wire::Detour> with_last_resort(HolderId holder);

  // To a meeting at this gateway. Throws a Fault for a bad ticket, or a holder that is down.
  void summon(const wire::Summon& request) const { summon_to(here_, request); }

 private:
  void summon_to(const wire::Place& host, const wire::Summon& request) const;
  const wire::Detour& detour_to(const FleetMember& member);
  const FleetMember* relay_for(HolderId holder);

  Fleet& fleet_;
  wire::Place here_;
  TicketChecker tickets_;
  // Both hold for a moment, since one order may name thousands of sources.
  std::vector<const FleetMember*> relays_;                  // Null stands for this gateway.
  std::map<std::pair<HolderId, bool>, wire::Detour> made_;  // Also by whether it is dialable.
  Time stale_at_;
};

}  // namespace dlvr
