#include "stand_in_holder.h"

#include "common/base/secret.h"
#include "common/net/fleet.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/edits.h"
#include "common/protocol/holder_names.h"
#include "common/protocol/lost_tokens.pb.h"
#include "common/protocol/region_wire.h"
#include "common/reduction/columns.h"
#include "common/reduction/totals.h"

namespace dlvr {
namespace {

constexpr uint64_t kRoomBytes = uint64_t{4} << 40;
constexpr double kSpeed = 1e7, kLinkBytesPerSecond = 12.5e6;
constexpr Duration kCopyTime = std::chrono::seconds(5);  // 64 MB over that link.

// Each block has one voxel in each of a tenth of the bins, or in each column.
std::string made_up_totals(const wire::Reduction& reduction, const wire::Reduced& answer) {
  std::string columns;
  Totals totals(reduction);
  for (const uint64_t block : answer.done()) {
    for (size_t bin = block % std::min<size_t>(totals.size(), 10); bin < totals.size(); bin += 10)
      totals.add(bin, {1, 0.1, 0.1, 0.1, 1, 1});
    if (!reduction.has_columns()) continue;
    const IndexBox voxels = box_of(reduction, 0).part_in(from_wire(reduction.geometry()), block).voxels;
    const std::vector<double> sums(face_of(voxels, reduction.columns().along()).count(), 1);
    const size_t places = picture_of(reduction).count() - sums.size() + 1;
    const PixelRun run{static_cast<uint32_t>(block * sums.size() % places), static_cast<uint32_t>(sums.size())};
    columns.append(reinterpret_cast<const char*>(&run), sizeof run);
    columns.append(reinterpret_cast<const char*>(sums.data()), sizeof(double) * sums.size());
  }
  return reduction.has_columns() ? columns : totals.packed();
}

}  // namespace

template <class Request, class Answer>
void StandInHolder::serve(Answer answer, Duration work) {
  using Reply = std::invoke_result_t<Answer, const Request&>;
  endpoint_.router().serve<Request, Reply>(Role::gateway, [answer, work](Incoming<Request> in) -> Async<Parcel<Reply>> {
    if (work > Duration()) co_await sleep_for(work);
    Parcel<Reply> reply;
    reply.message = answer(in.message);
    co_return reply;
  });
}

StandInHolder::StandInHolder(asio::io_context& loop, const Credentials& credentials, const std::string& gateway)
    : endpoint_(loop, credentials), lines_(endpoint_, {gateway}) {
  endpoint_.on_accept([this](const ConnectionPtr& gateway) {
    gateway_ = gateway;
    spawn(endpoint_.loop(), beat(gateway));
  });
  endpoint_.router().on<wire::KnownRegions>(Role::gateway, [this](const Incoming<wire::KnownRegions>& known) {
    known.from->send(answer_to(known.message, regions));
  });
  serve_blocks();
  serve_notes();
  serve_reductions();
  const auto add = [this](const auto& request) { return add_region(request.region()); };
  serve<wire::BuildRegion>(add, kCopyTime);
  serve<wire::CopyRegion>(add, kCopyTime);
}

void StandInHolder::wipe() {
  blocks.clear();
  regions.clear();
  if (gateway_) gateway_->close();
}

void StandInHolder::serve_blocks() {
  serve<wire::TakeInventory>([this](const auto& request) { return inventory(request); });
  serve<wire::DropData>([this](const auto& request) { return drop(request); });
  serve<wire::SetAside>([](const auto&) { return wire::CopiesSetAside(); });
  serve<wire::ConfirmBlocks>([](const auto&) { return wire::Lacking(); });
  serve<wire::ReadBackBlocks>([](const auto&) { return wire::Lacking(); });
  const auto fetch = [this](const wire::FetchBlocks& request) {
    for (const BlockKey& key : from_wire(request.wanted(0).blocks())) {
      std::erase(blocks[key.of], key.block);
      blocks[key.of].push_back(key.block);
    }
    return wire::Lacking();
  };
  serve<wire::FetchBlocks>(fetch, kCopyTime);
}

// Holders take from 0.1 to 1 s for a block of level 0, and one in 20 ten times as long.
void StandInHolder::serve_reductions() {
  static uint64_t made = 0;
  const uint64_t dice = scramble(++made);
  const double block_s = 0.1 * std::pow(10, static_cast<double>(dice % 997) / 997) * (made % 20 == 0 ? 10 : 1);
  const auto reduce = [this, block_s](Incoming<wire::ReduceBlocks> in) -> Async<Parcel<wire::Reduced>> {
    Parcel<wire::Reduced> reply;
    Duration took{};
    for (const BlockId block : in.message.fields(0).blocks().blocks()) {
      if (took >= std::chrono::milliseconds(in.message.time_ms())) break;
      took += from_seconds(std::ldexp(block_s, -3 * in.message.reduction().level()));
      reply.message.add_done(block);
    }
    co_await sleep_for(took);
    reply.attachment = Attachment::of(made_up_totals(in.message.reduction(), reply.message));
    if (reply.attachment.size() <= kMostSentTotalsBytes) co_return reply;
    reply.message.set_kept_bytes(reply.attachment.size());
    kept_[in.message.id()] = std::exchange(reply.attachment, {});
    co_return reply;
  };
  const auto collect = [this](Incoming<wire::CollectTotals> in) -> Async<Parcel<wire::Reduced>> {
    co_return Parcel<wire::Reduced>{{}, std::exchange(kept_[in.message.id()], {})};
  };
  Router& router = endpoint_.router();
  router.serve<wire::ReduceBlocks, wire::Reduced>(Role::gateway, reduce, Lane::bulk);
  router.serve<wire::CollectTotals, wire::Reduced>(Role::gateway, collect, Lane::bulk);
  router.on<wire::StopReducing>(Role::gateway,
                                [this](const Incoming<wire::StopReducing>& in) { kept_.erase(in.message.id()); });
}

void StandInHolder::serve_notes() {
  serve<wire::AskLostTokens>([](const auto&) { return wire::LostTokens(); });
  serve<wire::KeepLostTokens>([](const auto&) { return wire::LostTokens(); });
  serve<wire::ReadHolderList>([this](const wire::ReadHolderList& request) {
    return request.unless_names() == digest_of_names(*all_holders) ? wire::HolderList() : *all_holders;
  });
  serve<wire::ListUnreadable>([](const auto&) { return wire::ReceiptsKept(); });
  serve<wire::KeepReceipts>([](const auto&) { return wire::ReceiptsKept(); });
  serve<wire::TradeRevocations>([](const auto&) {
    wire::RecentRevocations none;
    none.set_complete_for_s(HUGE_VAL);
    return none;
  });
  serve<wire::KeepDatasetNotes>([this](const wire::KeepDatasetNotes& request) {
    if (request.has_holders()) noted_.set_holders_digest(request.holders().digest());
    for (const wire::DatasetNote& note : request.notes()) {
      (*noted_.mutable_described())[note.id()] = note.version();
      (*noted_.mutable_edits())[note.id()] = from_wire(note.edits());
      if (!note.deleted()) continue;
      noted_.mutable_described()->erase(note.id());
      (*noted_.mutable_deletions())[note.id()] = note.deletion();
      noted_.add_deleted(note.id());
    }
    return noted_;
  });
}

Async<> StandInHolder::beat(ConnectionPtr gateway) {
  HolderLoad load{kSpeed, kSpeed};
  load.link_bytes_per_s = kLinkBytesPerSecond;
  for (Duration pause = kHeartbeat * (random_id() % 100) / 100; gateway->is_open(); pause = kHeartbeat) {
    gateway->send(to_heartbeat(to_wire(load), Clock::now()));
    co_await sleep_for(pause);
  }
}

wire::Inventory StandInHolder::inventory(const wire::TakeInventory& request) {
  wire::Inventory inventory;
  inventory.set_room_bytes(kRoomBytes);
  if (request.only_bytes()) return inventory;
  for (const auto& [timestep, held] : blocks) {
    if (held.empty()) continue;
    wire::TimestepDigest& sum = *inventory.add_digests();
    *sum.mutable_of() = to_wire(timestep);
    sum.set_count(held.size());
    for (const BlockId block : held) sum.set_digest(sum.digest() + digest_term(block, made_up_fingerprint(block)));
  }
  for (const wire::TimestepKey& listed : request.list()) {
    for (const BlockId block : blocks[from_wire(listed)])
      add_key(*inventory.mutable_listed(), {from_wire(listed), block, made_up_fingerprint(block)});
  }
  return inventory;
}

wire::Stored StandInHolder::add_region(const wire::RegionKey& region) {
  regions.push_back(from_wire(region));
  gateway_->send(announcement_of({&regions.back(), 1}));
  return {};
}

wire::Stored StandInHolder::drop(const wire::DropData& request) {
  const auto is_deleted = [&](const TimestepKey& of) { return std::ranges::count(request.datasets(), of.dataset) > 0; };
  for (const BlockKey& key : from_wire(request.blocks())) std::erase(blocks[key.of], key.block);
  if (!request.datasets().empty()) std::erase_if(blocks, [&](const auto& entry) { return is_deleted(entry.first); });
  const std::vector<RegionKey> named = from_wire(request.regions());
  std::vector<RegionKey> gone;
  std::erase_if(regions, [&](const RegionKey& region) {
    const bool goes = is_deleted(region.of) || std::ranges::count(named, region) > 0;
    if (goes) gone.push_back(region);
    return goes;
  });
  if (!gone.empty()) gateway_->send(announcement_of({}, gone));
  wire::Stored stored;
  stored.set_room_bytes(kRoomBytes);
  return stored;
}

}  // namespace dlvr
