#include "keeper/region_orders.h"

#include "net/grant.h"
#include "protocol/convert.h"
#include "store/copy.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGrantLifetime = 2h;

// Long, because holders put frames first. A holder that dies fails the call at once.
Duration patience_for(uint64_t bytes) { return from_seconds(60 + bytes / 200e3); }

// Lists the live ones, the asker first and then the fastest.
void add_sources(const Fleet& fleet, std::span<const HolderId> ids, HolderId asker,
                 google::protobuf::RepeatedPtrField<wire::Source>& sources) {
  std::vector<const FleetMember*> members;
  for (const HolderId id : ids) {
    const FleetMember* member = fleet.find(id);
    if (member && member->liveness != Liveness::failed) members.push_back(member);
  }
  if (members.empty()) throw Fault(FaultKind::unavailable, "no_source", "no holder of its data is up");
  std::ranges::sort(members, std::greater(), [&](const FleetMember* member) {
    return std::tuple(member->id == asker, member->liveness == Liveness::live, member->load.speed());
  });
  for (const FleetMember* member : members) {
    wire::Source& source = *sources.Add();
    source.set_name(member->name);
    source.set_address(member->address);
  }
}

}  // namespace

void RegionOrders::dispatch() {
  for (const RegionOrder& order : queue_.start()) spawn(node_.loop(), run(order));
}

void RegionOrders::drop(HolderId holder, const std::vector<RegionKey>& regions) {
  wire::DropData request;
  for (const RegionKey& region : regions) *request.add_regions() = to_wire(region);
  if (node_.fleet().is_live(holder)) spawn(node_.loop(), send_drop(holder, std::move(request)));
}

Async<> RegionOrders::run(RegionOrder order) {
  bool made = true;
  try {
    co_await carry_out(order);
  } catch (const Fault& fault) {
    made = false;
    on_failure_(order, fault);
  }
  queue_.finish(order, made);
  dispatch();
}

Async<> RegionOrders::carry_out(RegionOrder order) {
  const Ledger* ledger = catalog_.replica().find(order.region.of);
  if (!ledger || !ledger->is_complete()) throw Fault(FaultKind::not_found, "no_source", "its dataset is gone");
  const ConnectionPtr target = node_.fleet().connection(order.target);
  const Geometry& geometry = ledger->geometry();
  const Duration patience =
      patience_for(stored_bytes(geometry, blocks_of(geometry, order.region), order.region.finest));
  if (order.source) {
    const wire::CopyRegion request = copy_request(order, *ledger);
    co_await target->call<wire::Stored>(request, Lane::bulk, patience);
  } else {
    const wire::BuildRegion request = build_request(order, *ledger);
    co_await target->call<wire::Stored>(request, Lane::bulk, patience);
  }
}

Async<> RegionOrders::send_drop(HolderId holder, wire::DropData request) {
  const ConnectionPtr connection = node_.fleet().connection(holder);
  co_await connection->call<wire::Stored>(request, Lane::bulk, patience_for(0));
}

wire::BuildRegion RegionOrders::build_request(const RegionOrder& order, const Ledger& ledger) {
  wire::BuildRegion request;
  *request.mutable_region() = to_wire(order.region);
  *request.mutable_geometry() = to_wire(ledger.geometry());
  request.set_grant(grant(order.region.of));
  const IndexBox blocks = blocks_of(ledger.geometry(), order.region);
  std::map<Homes, wire::SourcedBlocks*> parts;
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const BlockId block = ledger.geometry().block_id(blocks.at(n));
    const Homes& homes = ledger.homes()[block];
    wire::SourcedBlocks*& part = parts[homes];
    if (!part) {
      part = request.add_parts();
      add_sources(node_.fleet(), homes, order.target, *part->mutable_sources());
    }
    add_key(*part->mutable_blocks(), ledger.key_of(block));
  }
  return request;
}

wire::CopyRegion RegionOrders::copy_request(const RegionOrder& order, const Ledger& ledger) {
  wire::CopyRegion request;
  *request.mutable_region() = to_wire(order.region);
  *request.mutable_geometry() = to_wire(ledger.geometry());
  request.set_grant(grant(order.region.of));
  add_sources(node_.fleet(), {&*order.source, 1}, order.target, *request.mutable_sources());
  return request;
}

const std::string& RegionOrders::grant(const TimestepKey& of) {
  const Time now = Clock::now();
  std::erase_if(grants_, [&](const auto& entry) { return entry.second.renew_at < now; });
  if (!grants_.contains(of)) {
    wire::StorageGrant payload;
    *payload.mutable_of() = to_wire(of);
    payload.set_right(wire::StorageGrant::READ);
    grants_[of] = {sign_grant(node_.endpoint().credentials(), payload, kGrantLifetime), now + kGrantLifetime / 2};
  }
  return grants_[of].bytes;
}

}  // namespace dlvr
