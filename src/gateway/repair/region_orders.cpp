#include "gateway/repair/region_orders.h"

#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/volume/bundles.h"

namespace dlvr {
namespace {

constexpr int kRestsForEachSearch = 9;  // So that searching the queue takes at most a tenth of the loop.
constexpr Duration kLongestRest = std::chrono::milliseconds(50);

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

std::vector<BlockId> blocks_in(const Geometry& geometry, const RegionKey& region) {
  if (region.is_bundle()) return Bundles(geometry).blocks_in(region.corner);
  const IndexBox box = blocks_of(geometry, region);
  std::vector<BlockId> blocks(box.count());
  for (int64_t n = 0; n < box.count(); ++n) blocks[n] = geometry.block_id(box.at(n));
  return blocks;
}

// As floats.
uint64_t bytes_of(const Geometry& geometry, const RegionKey& region) {
  if (!region.is_bundle()) return stored_bytes(geometry, blocks_of(geometry, region), region.finest);
  return blocks_in(geometry, region).size() * stored_bytes(geometry, IndexBox::of({0, 0, 0})) / 8;
}

}  // namespace

RegionOrders::RegionOrders(Context& context, int part_copies,
                           std::function<void(const RegionOrder&, const Fault&)> on_failure)
    : context_(context), part_copies_(part_copies), on_failure_(std::move(on_failure)) {
  spawn(context.node.loop(), keep_dispatching());
}

void RegionOrders::dispatch() {
  must_dispatch_ = true;
  changed_.notify_all();
}

Async<> RegionOrders::keep_dispatching() {
  while (true) {
    while (!std::exchange(must_dispatch_, false)) co_await changed_.wait();
    TimeSlice slice;
    const Time began = Clock::now();
    const std::vector<RegionOrder> orders = queue_.start();
    const Duration rest = std::min(kLongestRest, kRestsForEachSearch * (Clock::now() - began));
    for (const RegionOrder& order : orders) {
      co_await slice.yield_if_spent();
      spawn(context_.node.loop(), run(order));
    }
    co_await sleep_for(rest);
  }
}

Async<> RegionOrders::drop(RegionSetKey set, std::vector<std::pair<BlockId, HolderId>> copies, Duration notice) {
  TimeSlice slice;
  for (auto copy = copies.begin(); copy != copies.end();) {
    const HolderId holder = copy->second;
    wire::DropData request;
    request.set_notice_s(to_seconds(notice));
    for (; copy != copies.end() && copy->second == holder; ++copy)
      *request.add_regions() = to_wire(set.region(copy->first));
    if (context_.node.fleet().is_live(holder)) spawn(context_.node.loop(), send_drop(holder, std::move(request)));
    co_await slice.yield_if_spent();
  }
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
  const BlockTable* block_table = context_.catalog.replica().find(order.region.of);
  if (!block_table || !block_table->is_complete() || block_table->content() != order.region.content) {
    throw Fault(FaultKind::not_found, "no_source", "its timestep is gone");
  }
  const Geometry& geometry = block_table->geometry();
  // Twice, so that the target has time to give up on one source and try another.
  const Duration timeout = 2 * transfer_time(bytes_of(geometry, order.region));
  if (order.source) {
    wire::CopyRegion request = copy_request(order, *block_table);
    co_await context_.roster.call<wire::Stored>(order.target, std::move(request), Lane::bulk, timeout);
  } else {
    wire::BuildRegion request = build_request(order, *block_table);
    co_await context_.roster.call<wire::Stored>(order.target, std::move(request), Lane::bulk, timeout);
  }
}

Async<> RegionOrders::send_drop(HolderId holder, wire::DropData request) {
  co_await context_.roster.call<wire::Stored>(holder, std::move(request), Lane::bulk, transfer_time(0));
}

wire::BuildRegion RegionOrders::build_request(const RegionOrder& order, const BlockTable& block_table) {
  wire::BuildRegion request;
  *request.mutable_region() = to_wire(order.region);
  *request.mutable_geometry() = to_wire(block_table.geometry());
  request.set_grant(context_.grant(order.region.of, wire::StorageGrant::READ));
  request.set_copies(part_copies_);
  std::set<HolderId> dialled{order.target};
  std::map<Replicas, wire::SourcedBlocks*> parts;
  for (const BlockId block : blocks_in(block_table.geometry(), order.region)) {
    const Replicas& replicas = block_table.replicas()[block];
    wire::SourcedBlocks*& part = parts[replicas];
    if (!part) {
      part = request.add_parts();
      add_sources(context_.roster, replicas, dialled, *part->mutable_sources());
    }
    add_key(*part->mutable_blocks(), block_table.key_of(block));
  }
  return request;
}

wire::CopyRegion RegionOrders::copy_request(const RegionOrder& order, const BlockTable& block_table) {
  wire::CopyRegion request;
  *request.mutable_region() = to_wire(order.region);
  *request.mutable_geometry() = to_wire(block_table.geometry());
  request.set_grant(context_.grant(order.region.of, wire::StorageGrant::READ));
  *request.add_sources() = context_.roster.source(*order.source);
  return request;
}

}  // namespace dlvr
