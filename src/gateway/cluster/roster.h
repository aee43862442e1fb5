#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "catalog/records/catalog.h"
#include "common/node/node.h"
#include "common/protocol/storage.pb.h"
#include "gateway/cluster/holder_run.h"
#include "gateway/placement/attendance.h"
#include "gateway/placement/placement.h"
#include "gateway/placement/weights.h"

namespace dlvr {

// Whether no recovery waits for it: it may have been destroyed.
inline bool is_released(const record::Holder& holder) {
  return holder.revoked() || (holder.draining() && !holder.emptying());
}

// Whether the catalog had forgotten the end of its drain. It is shut out again once it has nothing that is needed.
inline bool is_draining_again(const record::Holder& holder) { return holder.drained() && !holder.revoked(); }

// Whether it has left, and no block is short of a copy for that.
inline bool is_replaced(const record::Holder& holder) {
  return holder.revoked() && (holder.drained() || holder.replaced());
}

// The holders, as the catalog records them and as this gateway finds them. Feeds the Fleet, and answers joins.
class Roster {
 public:
  struct Member {
    const FleetMember* link = nullptr;  // Its id, name, group, address, liveness and load.
    int group = 0;                      // Numbers the groups, on this gateway only.
    bool draining = false, revoked = false, released = false, newcomer = false;
    double joining_speed = 0;
    Attendance attendance;
    std::optional<uint64_t> room_bytes;         // For blocks, which may push regions out. Unknown until it has told.
    uint64_t used_bytes = 0, region_bytes = 0;  // The first includes the second.
    uint64_t part_bytes = 0;                    // The regions' bytes include these.
    std::map<DatasetId, uint64_t> dataset_bytes;
    std::optional<uint64_t> cache_bytes;
    HolderRun run;  // As it has told on its present connection. Until then, it is none that a holder can have.
    Time room_rechecked;
    Time stored_at;  // When it last stored a put of this gateway's.
    bool was_met = false, had_failed = false;
    Time failure_changed = Clock::now();  // When has_failed() last did.

    HolderId id() const { return link->id; }
    bool is_live() const { return link->liveness == Liveness::live; }
    bool has_failed() const { return link->liveness == Liveness::failed; }
    bool has_failed_since(Time time) const { return has_failed() && failure_changed < time; }
    bool has_been_up_since(Time time) const { return !has_failed() && failure_changed < time; }
    bool is_part_time() const;
    // How long it may be absent before its copies are made again.
    Duration grace(const GracePeriods& periods) const;
    // Its usual speed. Positive.
    double speed() const;
  };

  Roster(Node& node, Catalog& catalog);

  const std::map<HolderId, Member>& members() const { return members_; }
  const Member* find(HolderId id) const;
  wire::Source source(HolderId id) const;

  // Those that were refused lately, since only the operator can tell whether their folders are this cluster's.
  std::vector<std::string> unadopted() const;

  PlacementWeights weights() const;

  // Those that have not failed, are not draining, and have room for `bytes`. Their room is counted in such units, and
  // their speed is their weight.
  std::vector<Candidate> candidates(uint64_t bytes) const;
  // The same, but they span three groups. Waits a moment for that, and then throws too_few_holders().
  Async<std::vector<Candidate>> await_candidates(uint64_t bytes);
  // Asks those again that last had no room for `bytes`, since another gateway may have had them drop blocks.
  void recheck_room(uint64_t bytes);
  void note_stored(HolderId id, uint64_t room_bytes) {
    members_.at(id).stored_at = Clock::now();
    note_room(id, room_bytes);
  }
  void note_room(HolderId id, uint64_t room_bytes) { members_.at(id).room_bytes = room_bytes; }

  // A notice can overtake an inventory.
  void note_losses(HolderId id, uint64_t losses) {
    members_.at(id).run.losses = std::max(members_.at(id).run.losses, losses);
  }

  // Is notified when a holder connects, or its liveness changes.
  Signal& changed() { return changed_; }

  // Connection::call on a holder, or on the bulk lane Connection::transfer. Waits for one that is still being dialled,
  // and gives up as soon as it has failed.
  template <class Reply, class Request>
  Async<Parcel<Reply>> call(HolderId id, Request request, Lane lane, Duration timeout, Attachment attachment = {},
                            std::stop_token stop = {}) {
    const auto reply = std::make_shared<Parcel<Reply>>();
    const auto owned = std::make_shared<const Request>(std::move(request));
    const Exchange exchange = [reply, owned, lane, timeout, attachment, stop](ConnectionPtr connection) -> Async<> {
      if (lane == Lane::bulk) {
        *reply = co_await connection->transfer<Reply>(*owned, timeout, attachment, stop);
      } else {
        *reply = co_await connection->call<Reply>(*owned, lane, timeout, attachment);
      }
    };
    co_await while_up(id, exchange, timeout);
    co_return std::move(*reply);
  }

  // The same for Connection::fetch.
  template <class Reply, class Request>
  Async<Parcel<Reply>> fetch(HolderId id, Request request, Duration patience) {
    const auto reply = std::make_shared<Parcel<Reply>>();
    const auto owned = std::make_shared<const Request>(std::move(request));
    const Exchange exchange = [reply, owned, patience](ConnectionPtr connection) -> Async<> {
      *reply = co_await connection->fetch<Reply>(*owned, patience);
    };
    co_await while_up(id, exchange, patience);
    co_return std::move(*reply);
  }

  // Which of these blocks the holder does not have, synced. All of them, if it does not answer.
  Async<std::set<BlockId>> lacking(HolderId id, BlockTree tree, wire::BlockSet blocks);

  // Also notes the holder's room and run.
  Async<wire::Inventory> take_inventory(HolderId id, wire::TakeInventory request);

 private:
  using Exchange = std::function<Async<>(ConnectionPtr)>;

  Async<> while_up(HolderId id, Exchange exchange, Duration timeout);
  void follow_directory();
  Async<Parcel<wire::Joined>> join(Incoming<wire::Join> request);
  Async<> require_own_folder(const wire::Join& join, const std::string& name);
  void record_joins(const Directory& directory, Txn& txn);
  Async<> ask_room(HolderId id);
  Async<> poll_rooms();
  Async<> send_holders_to_new_catalog();

  Node& node_;
  Catalog& catalog_;
  std::map<HolderId, Member> members_;
  std::map<std::string, int> group_numbers_;
  std::map<std::string, record::Holder> joining_;  // By name. One transaction records many.
  std::map<std::string, Time> unadopted_;          // When each was last refused.
  std::multimap<HolderId, Signal*> callers_;
  Signal changed_;
};

// The Fault for an upload that has nowhere to go.
Fault too_few_holders();

}  // namespace dlvr
