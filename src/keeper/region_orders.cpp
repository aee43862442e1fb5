#include "keeper/region_orders.h"

#include "protocol/convert.h"
#include "store/copy.h"

namespace dlvr {
namespace {

// Lists those that are up, the fastest first. Those in `dialled` come before them, since each new connection costs the
// asker a handshake; the first one is added to it.
void add_sources(const Roster& roster, std::span<const HolderId> ids, std::set<HolderId>& dialled,
                 google::protobuf::RepeatedPtrField<wire::Source>& sources) {
  std::vector<const Roster::Member*> members;
  for (const HolderId id : ids) {
    const Roster::Member* member = roster.find(id);
    if (member && !member->has_failed()) members.push_back(member);
  }
  if (members.empty()) throw Fault(FaultKind::unavailable, "no_source", "no holder of its data is up");
  std::ranges::sort(members, std::greater(), [&](const Roster::Member* member) {
    return std::tuple(member->is_live(), dialled.contains(member->id()), member->speed());
  });
  dialled.insert(members.front()->id());
  for (const Roster::Member* member : members) *sources.Add() = roster.source(member->id());
}

}  // namespace

void RegionOrders::dispatch() {
  for (const RegionOrder& order : queue_.start()) spawn(context_.node.loop(), run(order));
}

void RegionOrders::drop(HolderId holder, const std::vector<RegionKey>& regions, Duration notice) {
  wire::DropData request;
  request.set_notice_s(to_seconds(notice));
  for (const RegionKey& region : regions) *request.add_regions() = to_wire(region);
  if (context_.node.fleet().is_live(holder)) spawn(context_.node.loop(), send_drop(holder, std::move(request)));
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
  const Ledger* ledger = context_.catalog.replica().find(order.region.of);
  if (!ledger || !ledger->is_complete() || ledger->content() != order.region.content) {
    throw Fault(FaultKind::not_found, "no_source", "its timestep is gone");
  }
  const Geometry& geometry = ledger->geometry();
  // Twice, so that the target has time to give up on one source and try another.
  const Duration timeout =
      2 * transfer_time(stored_bytes(geometry, blocks_of(geometry, order.region), order.region.finest));
  if (order.source) {
    wire::CopyRegion request = copy_request(order, *ledger);
    co_await context_.roster.call<wire::Stored>(order.target, std::move(request), Lane::bulk, timeout);
  } else {
    wire::BuildRegion request = build_request(order, *ledger);
    co_await context_.roster.call<wire::Stored>(order.target, std::move(request), Lane::bulk, timeout);
  }
}

Async<> RegionOrders::send_drop(HolderId holder, wire::DropData request) {
  co_await context_.roster.call<wire::Stored>(holder, std::move(request), Lane::bulk, transfer_time(0));
}

wire::BuildRegion RegionOrders::build_request(const RegionOrder& order, const Ledger& ledger) {
  wire::BuildRegion request;
  *request.mutable_region() = to_wire(order.region);
  *request.mutable_geometry() = to_wire(ledger.geometry());
  request.set_grant(context_.grant(order.region.of, wire::StorageGrant::READ));
  const IndexBox blocks = blocks_of(ledger.geometry(), order.region);
  std::set<HolderId> dialled{order.target};
  std::map<Homes, wire::SourcedBlocks*> parts;
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const BlockId block = ledger.geometry().block_id(blocks.at(n));
    const Homes& homes = ledger.homes()[block];
    wire::SourcedBlocks*& part = parts[homes];
    if (!part) {
      part = request.add_parts();
      add_sources(context_.roster, homes, dialled, *part->mutable_sources());
    }
    add_key(*part->mutable_blocks(), ledger.key_of(block));
  }
  return request;
}

wire::CopyRegion RegionOrders::copy_request(const RegionOrder& order, const Ledger& ledger) {
  wire::CopyRegion request;
  *request.mutable_region() = to_wire(order.region);
  *request.mutable_geometry() = to_wire(ledger.geometry());
  request.set_grant(context_.grant(order.region.of, wire::StorageGrant::READ));
  *request.add_sources() = context_.roster.source(*order.source);
  return request;
}

}  // namespace dlvr
