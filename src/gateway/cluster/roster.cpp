#include "gateway/cluster/roster.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/net/address.h"
#include "common/protocol/convert.h"
#include "common/protocol/evidence.pb.h"
#include "common/protocol/net.pb.h"
#include "gateway/placement/region_sets.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAnswerTimeout = 10s;
constexpr Duration kDialPatience = 3s, kDirectoryPatience = 5s, kFirstDialsBegin = 300ms;
constexpr Duration kReturnPatience = 2s;  // A holder that is back may not have been dialled again yet.
constexpr Duration kRoomPollInterval = 20s;
constexpr Duration kRoomRecheckInterval = 500ms;
constexpr Duration kReplacedPollInterval = 500ms;
constexpr Duration kRefusalMemory = 10s;  // A holder that is refused tries each gateway in turn.
constexpr size_t kMaxAddressLength = 300;

int64_t now_unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

bool is_measured(double speed) { return std::isfinite(speed) && speed > 0; }

// Two holders with one name would take each other's place in turn.
Async<> require_no_namesake(Roster& roster, HolderId holder, uint64_t run, uint64_t own_run) {
  wire::Ping ping;
  ping.set_run(own_run);
  try {
    const auto reply = co_await roster.call<wire::Ping>(holder, ping, Lane::control, kDialPatience);
    if (reply.message.run() == run) co_return;
  } catch (const Fault&) {
    co_return;
  }
  throw name_in_use(*roster.find(holder)->link);
}

enum class Folder { own, foreign, unknown };

// A folder that names no authority is told by its datasets. Holders note them all, deleted ones too, and ids are
// random. So it has one in common with any catalog of its own cluster, unless that has lost some.
Folder folder_of(const wire::Join& join, const std::string& name, const Directory& directory) {
  if (directory.adopted.contains(name)) return Folder::own;
  if (join.other_authority() != 0)
    return directory.authorities.contains(join.other_authority()) ? Folder::own : Folder::foreign;
  const auto is_ours = [&](DatasetId id) { return directory.deleted.contains(id) || directory.find(id); };
  if (join.unvouched_datasets().empty() || std::ranges::any_of(join.unvouched_datasets(), is_ours)) return Folder::own;
  const auto known = directory.holders.find(name);
  const bool may_be_forgotten = directory.is_lost || (directory.datasets.empty() && directory.deleted.empty()) ||
                                (known != directory.holders.end() && was_written_off(directory, known->second.id()));
  return may_be_forgotten ? Folder::unknown : Folder::foreign;
}

// Only the operator's list has named it.
bool has_never_joined(const record::Holder& holder) { return holder.group().empty(); }

}  // namespace

Fault too_few_holders() {
  return {FaultKind::unavailable, "too_few_holders", "there are not three healthy holders with room in three groups"};
}

double Roster::Member::speed() const {
  if (is_measured(link->load.usual_speed())) return link->load.usual_speed();
  return is_measured(joining_speed) ? joining_speed : 1;
}

bool Roster::Member::is_part_time() const { return attendance.is_part_time(now_unix_ms()); }

Duration Roster::Member::grace(const GracePeriods& periods) const { return attendance.grace(now_unix_ms(), periods); }

Roster::Roster(Node& node, Catalog& catalog) : node_(node), catalog_(catalog) {
  // Until the members are known, no call of theirs is of any use.
  node.endpoint().hold_callers(kDirectoryPatience);
  catalog.on_edition([this, is_first = true]() mutable {
    if (std::exchange(is_first, false)) node_.endpoint().hold_callers(kFirstDialsBegin);
    follow_directory();
  });
  const auto wake = [this](const FleetMember& member) {
    changed_.notify_all();
    for (auto [at, end] = callers_.equal_range(member.id); at != end; ++at) at->second->notify_all();
  };
  node.fleet().on_liveness([this](const FleetMember& link) {
    const auto found = members_.find(link.id);
    if (found == members_.end()) return;
    Member& member = found->second;
    if (std::exchange(member.had_failed, member.has_failed()) == member.has_failed()) return;
    member.failure_changed = link.since;
    if (!member.has_failed()) spawn(node_.loop(), ask_room(link.id));  // It may be back with another disk.
  });
  node.fleet().on_liveness(wake);
  node.fleet().on_connect(wake);
  node.fleet().on_connect([this](const FleetMember& link) {
    members_.at(link.id).was_met = true;
    spawn(node_.loop(), ask_room(link.id));
  });
  node.fleet().on_disconnect([this](const FleetMember& link) { members_.at(link.id).run = {}; });
  node.router().serve<wire::Join, wire::Joined>(Role::holder,
                                                [this](auto request) { return join(std::move(request)); });
  node.router().serve<wire::LocateHolder, wire::Source>(
      Role::holder, [this](Incoming<wire::LocateHolder> call) -> Async<Parcel<wire::Source>> {
        const Member* member = call.message.holder() <= UINT16_MAX ? find(call.message.holder()) : nullptr;
        if (!member || member->revoked || !member->is_live())
          throw Fault(FaultKind::unavailable, "not_live", "that holder is not live");
        Parcel<wire::Source> reply{source(member->id())};
        co_return reply;
      });
  spawn(node.loop(), poll_rooms());
  spawn(node.loop(), send_holders_to_new_catalog());
}

void Roster::follow_directory() {
  std::set<std::string> kept_out;
  for (const auto& [name, record] : catalog_.directory().holders) {
    if (is_kept_out(catalog_.directory(), record.id())) kept_out.insert(name);
    if (record.revoked()) node_.endpoint().revoke_holder(name);
    const auto id = static_cast<HolderId>(record.id());
    node_.fleet().set_member(id, name, record.group(), record.address());
    Member& member = members_[id];
    member.link = node_.fleet().find(id);
    member.group = group_numbers_.try_emplace(record.group(), group_numbers_.size()).first->second;
    member.draining = record.draining();
    member.revoked = record.revoked();
    member.released = is_released(record);
    member.newcomer = record.newcomer();
    member.joining_speed = record.speed();
    member.attendance = Attendance(record);
  }
  node_.endpoint().keep_out(std::move(kept_out));
  std::erase_if(unadopted_, [this](const auto& entry) { return catalog_.directory().adopted.contains(entry.first); });
}

const Roster::Member* Roster::find(HolderId id) const {
  const auto found = members_.find(id);
  return found == members_.end() ? nullptr : &found->second;
}

wire::Source Roster::source(HolderId id) const {
  wire::Source source;
  source.set_name(members_.at(id).link->name);
  source.set_address(members_.at(id).link->address);
  if (auto detour = node_.detours().with_last_resort(id)) *source.mutable_detour() = std::move(*detour);
  return source;
}

PlacementWeights Roster::weights() const {
  double holders = 0, speed = 0, told = 0, cache_bytes = 0, data_bytes = 0;
  for (const auto& [id, member] : members_) {
    if (member.draining) continue;
    ++holders;
    speed += member.speed();
    told += member.cache_bytes.has_value();
    cache_bytes += static_cast<double>(member.cache_bytes.value_or(0));
  }
  for (const auto& [name, dataset] : catalog_.directory().datasets) {
    const auto first = catalog_.replica().trees().find({dataset->id, 0});
    const PackedTree tree =
        first == catalog_.replica().trees().end() ? dataset->description.geometry : first->second.tree;
    data_bytes += static_cast<double>(timestep_bytes(tree)) * dataset->description.timesteps;
  }
  if (told == 0) return {1, 0, 0};
  return {speed / holders, data_bytes, cache_bytes * holders / told};
}

std::vector<Candidate> Roster::candidates(uint64_t bytes) const {
  const PlacementWeights weight = weights();
  std::vector<Candidate> candidates;
  for (const auto& [id, member] : members_) {
    const uint64_t room_bytes = member.room_bytes.value_or(UINT64_MAX);
    if (member.has_failed() || member.draining || room_bytes < bytes) continue;
    candidates.push_back(
        {id, member.group, weight.of(member.speed()), static_cast<double>(room_bytes) / bytes, member.is_part_time()});
  }
  return candidates;
}

Async<std::vector<Candidate>> Roster::await_candidates(uint64_t bytes) {
  const Time deadline = Clock::now() + kReturnPatience;
  while (true) {
    std::vector<Candidate> found = candidates(bytes);
    if (spans_three_groups(found)) co_return found;
    if (Clock::now() >= deadline) throw too_few_holders();
    recheck_room(bytes);
    co_await changed_.wait(std::min(deadline, Clock::now() + kRoomRecheckInterval));
  }
}

void Roster::recheck_room(uint64_t bytes) {
  const Time now = Clock::now();
  for (auto& [id, member] : members_) {
    if (member.room_bytes.value_or(UINT64_MAX) >= bytes || now < member.room_rechecked + kRoomRecheckInterval) continue;
    member.room_rechecked = now;
    spawn(node_.loop(), ask_room(id));
  }
}

Async<> Roster::while_up(HolderId id, Exchange exchange, Duration timeout) {
  struct Call {
    bool ended = false;
    std::exception_ptr failure;
    Signal changed;

    static Async<> run(std::shared_ptr<Call> call, Exchange exchange, ConnectionPtr connection) {
      try {
        co_await exchange(connection);
      } catch (const Fault&) {
        call->failure = std::current_exception();
      }
      call->ended = true;
      call->changed.notify_all();
    }
  };
  const Member* member = find(id);
  if (member == nullptr) throw Fault(FaultKind::unavailable, "holder_down", "that holder is not known here yet");
  const auto call = std::make_shared<Call>();
  const auto caller = callers_.emplace(id, &call->changed);
  const Time dial_deadline = Clock::now() + std::min(timeout, kDialPatience);
  while (!member->link->connection && !member->has_failed() && Clock::now() < dial_deadline) {
    co_await call->changed.wait(dial_deadline);
  }
  if (member->link->connection && !member->has_failed()) {
    spawn(node_.loop(), Call::run(call, std::move(exchange), member->link->connection));
    while (!call->ended && !member->has_failed()) co_await call->changed.wait();
  }
  callers_.erase(caller);
  if (!call->ended) throw Fault(FaultKind::unavailable, "holder_down", "holder " + member->link->name + " is down");
  if (call->failure) std::rethrow_exception(call->failure);
}

Async<std::set<BlockId>> Roster::lacking(HolderId id, BlockTree tree, wire::BlockSet blocks) {
  wire::ConfirmBlocks request;
  *request.mutable_geometry() = to_wire(tree);
  *request.mutable_blocks() = blocks;
  try {
    const auto reply = co_await call<wire::Lacking>(id, std::move(request), Lane::control, kAnswerTimeout);
    co_return std::set<BlockId>(reply.message.blocks().begin(), reply.message.blocks().end());
  } catch (const Fault&) {
    co_return std::set<BlockId>(blocks.blocks().begin(), blocks.blocks().end());
  }
}

Async<wire::Inventory> Roster::take_inventory(HolderId id, wire::TakeInventory request) {
  const Lane lane = request.list().empty() ? Lane::control : Lane::bulk;
  const ConnectionPtr asked = find(id) ? find(id)->link->connection : nullptr;
  auto reply = co_await call<wire::Inventory>(id, std::move(request), lane, kAnswerTimeout);
  Member& member = members_.at(id);
  if (asked && asked == member.link->connection) {
    member.run.boot_id = reply.message.stamp().boot_id();
    note_losses(id, reply.message.losses());
  }
  member.room_bytes = reply.message.room_bytes();
  member.cache_bytes = reply.message.cache_bytes();
  member.region_bytes = reply.message.region_bytes();
  member.part_bytes = reply.message.part_bytes();
  member.dataset_bytes = {reply.message.dataset_bytes().begin(), reply.message.dataset_bytes().end()};
  member.used_bytes = reply.message.block_bytes() + reply.message.region_bytes();
  co_return std::move(reply.message);
}

Async<> Roster::ask_room(HolderId id) {
  wire::TakeInventory request;
  request.set_only_bytes(true);
  try {
    co_await take_inventory(id, request);
  } catch (const Fault&) {
    co_return;  // The next poll asks again.
  }
}

Async<> Roster::poll_rooms() {
  for (size_t turn = 0;; ++turn) {
    co_await sleep_for(kRoomPollInterval / std::max<int64_t>(std::ssize(members_), kCopies));
    if (!members_.empty()) spawn(node_.loop(), ask_room(turn % members_.size()));
  }
}

// A holder joins again by itself only when no gateway has it connected, and this one still does.
Async<> Roster::send_holders_to_new_catalog() {
  while (!catalog_.was_replaced()) co_await sleep_for(kReplacedPollInterval);
  for (const auto& [id, member] : members_) {
    if (member.link->connection) member.link->connection->send(wire::JoinAgain());
  }
  node_.fleet().on_connect([this](const FleetMember& member) {
    if (catalog_.was_replaced()) member.connection->send(wire::JoinAgain());
  });
}

Async<Parcel<wire::Joined>> Roster::join(Incoming<wire::Join> request) {
  const Identity peer = request.from->peer();
  std::string address = request.message.address();
  if (address.empty()) address = HostPort{request.from->peer_host(), 0}.to_string();
  require_wire(address.size() <= kMaxAddressLength, "address");
  HostPort::parse(address);
  bool is_current = false;
  const auto is_recorded = [&] {
    const auto found = catalog_.directory().holders.find(peer.name);
    if (found == catalog_.directory().holders.end() || has_never_joined(found->second)) return false;
    if (found->second.group() != peer.group) {
      throw Fault(FaultKind::conflict, "other_group", "a holder cannot change its group: give it a new name");
    }
    return found->second.address() == address && found->second.part_time() == request.message.part_time() &&
           (!is_current || found->second.certificate_expires_s() == peer.expires_s);
  };
  const std::function plan = [this](const Directory& directory, Txn& txn) { record_joins(directory, txn); };
  co_await require_own_folder(request.message, peer.name);
  const Freshness freshness = co_await catalog_.try_catch_up();
  is_current = freshness == Freshness::current;  // A holder that is on record may return without the catalog.
  if (catalog_.was_replaced()) throw Etcd::restored();
  if (!is_recorded() && catalog_.directory().holders.contains(peer.name)) {
    co_await require_no_namesake(*this, catalog_.directory().holders.at(peer.name).id(), request.message.run(),
                                 node_.endpoint().run());
  }
  while (!is_recorded()) {
    if (members_.size() + joining_.size() >= UINT16_MAX) {
      throw Fault(FaultKind::over_limit, "too_many_holders", "the catalog has no holder ids left");
    }
    record::Holder& joining = joining_[peer.name];
    joining.set_group(peer.group);
    joining.set_address(address);
    joining.set_speed(request.message.speed());
    joining.set_certificate_expires_s(peer.expires_s);
    joining.set_part_time(request.message.part_time());
    try {
      co_await catalog_.edit(plan);
    } catch (const Fault&) {
      joining_.erase(peer.name);  // Or another holder's join would record it, when it may be out of date.
      throw;
    }
  }
  joining_.erase(peer.name);
  const std::function end_adoption = [&](const Directory&, Txn& txn) {
    txn.deletes.push_back({keys::kAdopted + peer.name});
  };
  if (catalog_.directory().adopted.contains(peer.name)) co_await catalog_.edit(end_adoption);
  Parcel<wire::Joined> joined;
  co_return joined;
}

Async<> Roster::require_own_folder(const wire::Join& join, const std::string& name) {
  if (folder_of(join, name, catalog_.directory()) != Folder::own) co_await catalog_.catch_up();
  const Folder folder = folder_of(join, name, catalog_.directory());
  unadopted_.erase(name);
  if (folder == Folder::own) co_return;
  if (folder == Folder::foreign) {
    spdlog::warn("holder {} is refused, since its folder has the data of another cluster", name);
    unadopted_[name] = Time::max();  // It exits, and does not ask again.
    throw Fault(FaultKind::conflict, "other_cluster", "its folder has the data of another cluster");
  }
  unadopted_[name] = Clock::now();
  throw Fault(FaultKind::conflict, "not_adopted",
              "nothing shows that its folder is this cluster's. If it is, run `dlvr recover --adopt " + name + "`");
}

std::vector<std::string> Roster::unadopted() const {
  std::vector<std::string> names;
  const Directory& directory = catalog_.directory();
  const auto is_awaited = [&](const std::string& name) {
    if (!directory.recovering || !directory.holders.contains(name)) return false;
    const Member& member = members_.at(directory.holders.at(name).id());
    return member.has_failed() && !member.released && !is_listed(directory, member.id()) &&
           !is_written_off(directory, member.id());
  };
  for (const auto& [name, refused_at] : unadopted_) {
    if (refused_at == Time::max() ? is_awaited(name) : Clock::now() < refused_at + kRefusalMemory)
      names.push_back(name);
  }
  return names;
}

void Roster::record_joins(const Directory& directory, Txn& txn) {
  size_t next_id = directory.holders.size();
  for (auto [name, record] : joining_) {
    const auto known = directory.holders.find(name);
    if (known == directory.holders.end()) {
      record.set_id(next_id++);
      record.set_newcomer(!directory.datasets.empty());
    } else if ((known->second.group() == record.group() || has_never_joined(known->second)) &&
               (known->second.address() != record.address() || known->second.part_time() != record.part_time() ||
                known->second.certificate_expires_s() != record.certificate_expires_s())) {
      const record::Holder changed = std::exchange(record, known->second);
      record.MergeFrom(changed);
      record.set_part_time(changed.part_time());
    } else {
      continue;
    }
    txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
    if (txn.puts.size() == kMaxTxnOperations - 2) return;
  }
}

}  // namespace dlvr
