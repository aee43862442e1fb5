#include "holder/store/service.h"

#include <boost/asio/post.hpp>

#include <set>

#include "common/base/fault.h"
#include "common/net/grant.h"
#include "common/protocol/convert.h"
#include "holder/store/answer_room.h"
#include "holder/store/answers.h"
#include "holder/store/copier.h"
#include "holder/store/cut_service.h"
#include "holder/store/evidence_service.h"
#include "holder/store/loader_heartbeat.h"
#include "holder/store/lost_token_notes.h"
#include "holder/store/part_copies.h"
#include "holder/store/passing.h"
#include "holder/store/revocation_board.h"
#include "holder/store/scrub.h"
#include "holder/store/withdrawals.h"
#include "holder/store/writer_lists.h"

namespace dlvr {
namespace {

// Puts that wait for the disk. Past this, another is refused at once.
constexpr size_t kMaxQueuedPutBytes = size_t{1} << 30;

constexpr double kLongestNoticeSeconds = 600;

wire::CopiesLost lost_notice(std::span<const BlockKey> keys) {
  wire::CopiesLost notice;
  for (const BlockKey& key : keys) add_key(*notice.add_blocks(), key);
  return notice;
}

wire::BlockSet blocks_in(const wire::PutBlocks& put) {
  wire::BlockSet blocks;
  for (const wire::BlockCopy& copy : put.copies())
    add_key(blocks, {from_wire(put.of()), copy.block(), fingerprint_of(checksums_from_wire(copy.checksums()))});
  return blocks;
}

// Work that has waited for the disk is not begun if nobody waits for it any more.
template <class Work>
auto unless_stopped(std::stop_token stop, Work work) {
  return [stop = std::move(stop), work] {
    require_not_stopped(stop);
    return work();
  };
}

}  // namespace

class StorageService::Parts {
 public:
  Parts(Node& node, Store& store, Pace pace, std::function<void()> start_again)
      : node_(node),
        store_(store),
        grants_(node.endpoint()),
        writers_(node.endpoint()),
        heartbeat_(node.endpoint()),
        cutter_(store, pace),
        workers_(store, heartbeat_.counting(std::move(pace))),
        copier_(node.endpoint(), workers_, copies_),
        passes_(node.loop()),
        taker_(copier_, heartbeat_, gateways_),
        evidence_(node, workers_),
        withdrawals_(node.loop(), workers_, evidence_.marks()),
        lost_tokens_(node, workers_, writers_, evidence_.folder()),
        watch_(node, store, std::move(start_again)) {
    serve({Role::gateway, Role::anonymous}, &Parts::put);
    serve({Role::gateway, Role::anonymous}, &Parts::take);
    serve({Role::gateway, Role::holder}, &Parts::read, Lane::bulk);
    serve({Role::gateway, Role::holder}, &Parts::cut, Lane::bulk);
    node.router().on<wire::StopCutting>(Role::holder, [this](const Incoming<wire::StopCutting>& in) {
      cutter_.calls().stop(in.from, in.message.id());
    });
    serve({Role::gateway, Role::holder}, &Parts::read_region);
    serve(Role::holder, &Parts::cut_part, Lane::bulk);
    serve(Role::holder, &Parts::read_bundle, Lane::bulk);
    serve(Role::gateway, &Parts::confirm);
    serve(Role::gateway, &Parts::read_back);
    serve(Role::gateway, &Parts::inventory);
    serve(Role::gateway, &Parts::keep_trees);
    serve(Role::gateway, &Parts::read_tree, Lane::bulk);
    serve(Role::gateway, &Parts::drop);
    serve(Role::gateway, &Parts::fetch);
    serve(Role::gateway, &Parts::duplicate);
    serve(Role::gateway, &Parts::build_region);
    serve(Role::gateway, &Parts::copy_region);
    serve(Role::gateway, &Parts::trade_revocations);
    report_losses();
    add_metrics();
    spawn(node.loop(), workers_.trim_heaps_forever());
    spawn(node.loop(), update_listing_forever(workers_));
    spawn(node.loop(), convert_old_packs(workers_, copies_));
    const Duration scrub_period = from_seconds(node.config().policy.scrub_period_s);
    spawn(node.loop(), scrub_forever(workers_, watch_, scrub_period));
    spawn(node.loop(), settle_doubts_forever(workers_, watch_, scrub_period));
  }

  NewBlockRoom& room_to_derive() { return derivations_; }
  FolderNote& folder_note() { return evidence_.folder(); }

  Async<> require_right(ConnectionPtr caller, std::string signed_grant, wire::TimestepKey of,
                        wire::StorageGrant::Right right, std::optional<uint64_t> tree = 0) {
    if (caller->peer().role == Role::gateway) co_return;
    const auto grant = grants_.open<wire::StorageGrant>(signed_grant);
    if (grant.right() != right || from_wire(grant.of()) != from_wire(of) || (tree && grant.tree() != *tree)) {
      throw Fault(FaultKind::forbidden, "bad_grant", "the grant is for something else");
    }
    co_await writers_.require_unrevoked(caller, grant);
  }

 private:
  template <class Request, class Reply>
  void serve(Roles allowed, Async<Parcel<Reply>> (Parts::*handler)(Incoming<Request>),
             Lane reply_lane = Lane::control) {
    node_.router().serve<Request, Reply>(allowed, std::bind_front(handler, this), reply_lane);
  }

  template <class Request>
  Async<> require_right(const Incoming<Request>& call, const wire::TimestepKey& of, wire::StorageGrant::Right right) {
    return require_right(call.from, call.message.grant(), of, right);
  }

  Parcel<wire::Stored> stored() const {
    Parcel<wire::Stored> reply;
    reply.message.set_room_bytes(store_.room_bytes());
    return reply;
  }

  Async<Parcel<wire::Stored>> put(Incoming<wire::PutBlocks> call) {
    // Such a call stores nothing, and a large tree is more than a stranger may send.
    const bool only_shows_grant = call.message.has_geometry() && call.message.copies().empty();
    std::optional<uint64_t> tree;
    if (!only_shows_grant) tree = BlockTree::digest_of(call.message.geometry().splits());
    co_await require_right(call.from, call.message.grant(), call.message.of(), wire::StorageGrant::PUT, tree);
    if (only_shows_grant) co_return stored();
    if (queued_put_bytes_ > kMaxQueuedPutBytes)
      throw Fault(FaultKind::over_limit, "busy", "the holder's disk is behind");
    const wire::BlockSet blocks = blocks_in(call.message);
    if (call.from->peer().role != Role::gateway) withdrawals_.expect(call.from, blocks);
    queued_put_bytes_ += call.attachment.size();
    const std::shared_ptr<void> dequeue(nullptr, [&](void*) { queued_put_bytes_ -= call.attachment.size(); });
    const auto work =
        unless_stopped(call.stop, [&] { put_blocks(store_, call.message, call.attachment.bytes(), workers_.pace); });
    co_await workers_.write(work);
    heartbeat_.note_progress();
    Parcel<wire::Stored> reply = stored();
    if (call.message.wants_pass()) reply.message.set_pass(passes_.issue(blocks));
    co_return reply;
  }

  Async<Parcel<wire::Stored>> take(Incoming<wire::TakeBlocks> call) {
    const wire::TakeBlocks& order = call.message;
    co_await require_right(call.from, order.grant(), order.blocks().of(), wire::StorageGrant::PUT,
                           BlockTree::digest_of(order.geometry().splits()));
    if (call.from->peer().role != Role::gateway) withdrawals_.expect(call.from, order.blocks());
    co_await taker_.take(order, call.stop);
    taken_blocks_ += order.blocks().blocks_size();
    co_return stored();
  }

  Async<Parcel<wire::BlockCopies>> read(Incoming<wire::ReadBlocks> call) {
    if (call.message.pass().empty()) {
      co_await require_right(call, call.message.blocks().of(), wire::StorageGrant::READ);
    } else {
      passes_.require(call.message.pass(), call.message.blocks());
      co_await writers_.require_unrevoked(call.from, wire::StorageGrant());
    }
    const auto work = unless_stopped(call.stop, [&] { return read_blocks(store_, call.message, workers_.pace); });
    co_return co_await answers_.admit(call.from, bytes_to_read(store_, call.message), workers_.read(work));
  }

  Async<Parcel<wire::BoxCut>> cut(Incoming<wire::CutBox> call) {
    const auto stop = cutter_.calls().begin(call.from, call.message.id());
    co_await require_right(call, call.message.blocks().of(), wire::StorageGrant::READ);
    co_return co_await answers_.admit(call.from, bytes_to_cut(call.message), cutter_.cut(call, stop));
  }

  Async<Parcel<wire::RegionCopy>> read_region(Incoming<wire::ReadRegion> call) {
    co_await require_right(call, call.message.region().of(), wire::StorageGrant::READ);
    require_wire(!from_wire(call.message.region()).is_bundle(), "region");
    const auto work = unless_stopped(call.stop, [&] { return dlvr::read_region(store_, call.message); });
    const RegionKey region = from_wire(call.message.region());
    co_return co_await answers_.admit(call.from, store_.bytes_of(region, region.finest, kCoarsest),
                                      workers_.read(work));
  }

  Async<Parcel<wire::PartCopies>> cut_part(Incoming<wire::CutPart> call) {
    co_await require_right(call, call.message.block().of(), wire::StorageGrant::READ);
    const auto work = unless_stopped(call.stop, [&] { return dlvr::cut_part(store_, call.message, workers_.pace); });
    co_return co_await answers_.admit(call.from, bytes_to_cut(call.message), workers_.read(work));
  }

  Async<Parcel<wire::PartCopies>> read_bundle(Incoming<wire::ReadBundle> call) {
    co_await require_right(call, call.message.bundle().of(), wire::StorageGrant::READ);
    const auto work = unless_stopped(call.stop, [&] { return dlvr::read_bundle(store_, call.message); });
    co_return co_await answers_.admit(call.from, bytes_to_read(store_, call.message), workers_.read(work));
  }

  Async<Parcel<wire::Lacking>> confirm(Incoming<wire::ConfirmBlocks> call) {
    co_await withdrawals_.reinstate(call.message.blocks());
    co_return Parcel<wire::Lacking>{confirm_blocks(store_, call.message)};
  }

  Async<Parcel<wire::Lacking>> read_back(Incoming<wire::ReadBackBlocks> call) {
    const auto work = unless_stopped(
        call.stop, [&] { return Parcel<wire::Lacking>{read_back_blocks(store_, call.message, workers_.pace)}; });
    co_return co_await workers_.read(work);
  }

  Async<Parcel<wire::Inventory>> inventory(Incoming<wire::TakeInventory> call) {
    Parcel<wire::Inventory> reply{take_inventory(store_, call.message)};
    reply.message.set_cache_bytes(node_.config().holder.cache_mb << 20);
    reply.message.set_losses(losses_);
    co_return reply;
  }

  Async<Parcel<wire::Stored>> keep_trees(Incoming<wire::KeepTrees> call) {
    const auto work = [&] {
      for (const wire::TreeNote& note : call.message.notes()) store_.trees().keep(from_wire(note.of()), note.splits());
    };
    co_await workers_.write(work);
    co_return stored();
  }

  Async<Parcel<wire::TreeNote>> read_tree(Incoming<wire::ReadTree> call) {
    const auto work = [&] { return store_.trees().read(from_wire(call.message.key())); };
    std::optional<wire::TreeNote> note = co_await workers_.read(work);
    if (!note) throw Fault(FaultKind::not_found, "absent", "the holder has no good note of that tree");
    co_return Parcel<wire::TreeNote>{std::move(*note)};
  }

  Async<Parcel<wire::Stored>> drop(Incoming<wire::DropData> call) {
    if (const double notice_s = call.message.notice_s(); notice_s > 0) {
      store_.withdraw(from_wire(call.message.regions()));
      co_await sleep_for(from_seconds(std::min(notice_s, kLongestNoticeSeconds)));
    }
    const auto work = [&] { drop_data(store_, call.message); };
    co_await workers_.write(work);
    co_return stored();
  }

  Async<Parcel<wire::Lacking>> fetch(Incoming<wire::FetchBlocks> call) {
    Parcel<wire::Lacking> reply;
    reply.message = co_await copier_.fetch(call.message, call.stop);
    co_return reply;
  }

  Async<Parcel<wire::MadeBlocks>> duplicate(Incoming<wire::CopyBlocks> call) {
    Parcel<wire::MadeBlocks> reply;
    reply.message = co_await copier_.duplicate(call.message, call.stop);
    co_return reply;
  }

  Async<Parcel<wire::Stored>> build_region(Incoming<wire::BuildRegion> call) {
    co_await copier_.build(call.message, call.stop);
    co_return stored();
  }

  Async<Parcel<wire::Stored>> copy_region(Incoming<wire::CopyRegion> call) {
    co_await copier_.copy(call.message, call.stop);
    co_return stored();
  }

  Async<Parcel<wire::RecentRevocations>> trade_revocations(Incoming<wire::TradeRevocations> call) {
    co_return Parcel<wire::RecentRevocations>{revocations_.trade(call.message, Clock::now())};
  }

  // A gateway that connects later learns of the loss from the inventory.
  void report_losses() {
    node_.endpoint().on_accept([this](const ConnectionPtr& connection) {
      if (connection->peer().role != Role::gateway) return;
      const auto entry = gateways_.insert(connection).first;
      connection->on_close([this, entry] { gateways_.erase(entry); });
    });
    store_.listen([this](const StoreChange& change) {
      if (!change.damage || change.blocks_removed.empty()) return;
      asio::post(node_.loop(), [this, notice = lost_notice(change.blocks_removed)]() mutable {
        notice.set_losses(++losses_);
        for (const ConnectionPtr& gateway : gateways_) gateway->send(notice);
      });
    });
  }

  void add_metrics() {
    Metrics& metrics = node_.metrics();
    const char* stored_help = "Voxels on this holder's disk.";
    const auto wanted_bytes = [this] {
      return static_cast<double>(store_.usage().block_bytes) - static_cast<double>(evidence_.set_aside_bytes());
    };
    const auto region_bytes = [this] {
      const StoreUsage usage = store_.usage();
      return usage.region_bytes - usage.part_bytes;
    };
    metrics.gauge("dlvr_stored_bytes", stored_help, wanted_bytes, R"(kind="blocks")");
    metrics.gauge(
        "dlvr_stored_bytes", stored_help, [this] { return evidence_.set_aside_bytes(); }, R"(kind="set_aside")");
    metrics.gauge("dlvr_stored_bytes", stored_help, region_bytes, R"(kind="regions")");
    metrics.gauge("dlvr_stored_bytes", stored_help, [this] { return store_.usage().part_bytes; }, R"(kind="parts")");
    metrics.gauge("dlvr_taken_blocks", "Blocks of uploads that other holders have passed on to it since the start.",
                  [this] { return taken_blocks_; });
    metrics.gauge("dlvr_room_bytes", "What the holder can still take.", [this] { return store_.room_bytes(); });
    metrics.gauge("dlvr_damaged_copies", "Copies found damaged or gone since the start.",
                  [this] { return store_.usage().damaged_copies; });
  }

  Node& node_;
  Store& store_;
  AnswerRoom answers_{working_bytes(node_.config())};
  MemoryLimiter oversized_{0}, own_excess_{working_bytes(node_.config())};
  // An answer keeps its room for as long as a slow caller takes, so only a holder that must borrows from there.
  MemoryLimiter& excess_ = is_short_of_memory(node_.config()) ? answers_.memory() : own_excess_;
  NewBlockRoom copies_{working_bytes(node_.config()), oversized_, excess_};
  NewBlockRoom derivations_{working_bytes(node_.config()), oversized_, excess_};
  GrantChecker grants_;
  WriterLists writers_;
  LoaderHeartbeat heartbeat_;
  CutService cutter_;
  StorageWorkers workers_;
  Copier copier_;
  std::set<ConnectionPtr> gateways_;
  uint64_t losses_ = 0;
  Passes passes_;
  Taker taker_;
  EvidenceService evidence_;
  Withdrawals withdrawals_;
  LostTokenNotes lost_tokens_;
  DiskWatch watch_;
  RevocationBoard revocations_{Clock::now()};
  size_t queued_put_bytes_ = 0;
  uint64_t taken_blocks_ = 0;
};

StorageService::StorageService(Node& node, Store& store, Pace pace, std::function<void()> start_again)
    : parts_(std::make_unique<Parts>(node, store, std::move(pace), std::move(start_again))) {}

StorageService::~StorageService() = default;

Async<> StorageService::require_reader(ConnectionPtr caller, std::string grant, wire::TimestepKey of) const {
  return parts_->require_right(std::move(caller), std::move(grant), std::move(of), wire::StorageGrant::READ);
}

NewBlockRoom& StorageService::room_to_derive() const { return parts_->room_to_derive(); }

FolderNote& StorageService::folder_note() const { return parts_->folder_note(); }

}  // namespace dlvr
