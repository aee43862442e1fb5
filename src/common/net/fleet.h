#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/fault.h"
#include "common/base/ids.h"
#include "common/net/endpoint.h"
#include "common/protocol/report_wire.h"

namespace dlvr {

class RegionMap;

// Holders send wire::Load at least this often, and first thing on a new connection.
constexpr Duration kHeartbeat = std::chrono::milliseconds(280);

enum class Liveness : uint8_t {
  live,    // Connected, and heard from lately.
  quiet,   // Avoid it, but do not blame it yet: silent for 0.7 s, or a new member that is still being dialled.
  failed,  // Its connection broke or was refused, or it has been silent for 2 s.
};

struct FleetMember {
  HolderId id = 0;
  std::string name, group, address;
  Liveness liveness = Liveness::quiet;
  Time since;                // When `liveness` last changed.
  ConnectionPtr connection;  // Null while there is none. A quiet or failed member may still have one.
  wire::Load load;           // The latest speeds and link, and no more. All zero before the first.
  bool is_dialable = true;   // Unless it has called or was doubted, and no dial has reached it since.
  bool is_leaving = false;   // It will finish what it has accepted, and then stop.
  Duration round_trip{};     // Measured on the control lane, leaving out passing queues.

  // It is new, and there is no knowing yet whether it is up.
  bool is_being_dialled() const { return !connection && liveness != Liveness::failed; }
};

// Bounds the rate of dials while many holders are away. One that is back calls, and does not wait for this.
Duration redial_pause(size_t absent);

// For a holder whose name another process is running under.
Fault name_in_use(const FleetMember& other);

// A gateway's connections to all holders. It dials each, and takes the connection that a holder offers if its own
// does not come about. Silence counts against a holder only while the gateway hears other holders,
// and all its threads run, so a gateway that was itself paused or cut off blames nobody for it. Fleet handles
// all that holders send unasked.
class Fleet {
 public:
  explicit Fleet(Endpoint& endpoint);
  ~Fleet();

  // Adds a member, or changes its address. Repeating it is harmless.
  void set_member(HolderId id, const std::string& name, const std::string& group, const std::string& address);

  // Holders are told, so that they can call those too.
  void set_gateways(wire::Gateways gateways);

  // Whether each member so far has told its load and answered a ping, or has failed. Once true it stays so, so first
  // ask it when the catalog has been read.
  bool has_met_all();

  // Null for a stranger. A pointer holds for as long as the fleet.
  const FleetMember* find(HolderId id) const;
  // The member whose present connection this is.
  const FleetMember* find(const Connection& connection) const;
  // In order of id.
  std::vector<const FleetMember*> members() const;

  // Who has which regions. On each new connection, a member announces what differs from this.
  const std::shared_ptr<RegionMap>& regions() const;

  // The gateway's own link is overfull. A sound holder's packets may then be lost again and again, so one that is
  // silent meanwhile has longer before it counts as failed.
  void note_congestion();

  // Somebody could not dial this connected member. It is not dialable until a new dial has reached it.
  void doubt_port(HolderId id);

  bool is_live(HolderId id) const;
  // Throws an unavailable Fault, "holder_down", for a stranger or a failed or unconnected member.
  ConnectionPtr connection(HolderId id) const;

  // Each adds an observer.
  using Observer = std::function<void(const FleetMember&)>;
  // A new connection, before its first message. The holder may have restarted, with any disk.
  void on_connect(Observer observer);
  // The connection is gone, and with it all that was asked over it.
  void on_disconnect(Observer observer);
  // `liveness` has changed, or the member is new, or has turned out to be dialable, or is leaving.
  void on_liveness(Observer observer);
  // Sets the one taker of heartbeats and reports.
  void on_news(std::function<void(const FleetMember&, HolderNews&)> taker);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
