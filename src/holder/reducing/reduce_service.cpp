#include "holder/reducing/reduce_service.h"

#include <boost/asio/use_future.hpp>
#include <spdlog/spdlog.h>

#include "common/base/machine.h"
#include "common/base/priority.h"
#include "common/net/parallel.h"
#include "common/net/source.h"
#include "holder/reducing/peer_tiles.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMostThreads = 16;
constexpr size_t kSlabsAtOnce = 2;  // They fill the room.

constexpr Duration kLongestKept = 10min, kTidyPeriod = 2s;

// A peer puts frames first, and reads all that it is asked for before it sends any.
constexpr Duration kPatience = 100ms, kSlabPatience = 1s, kLeastTimeout = 10s, kAskedLastFor = 10s;
constexpr int kTimeoutFactor = 10;
Duration slow_time(size_t bytes) { return from_seconds(static_cast<double>(bytes) / 20e6); }

// A holder that yields draws only on idle cores. However nice, any other thread would come before that.
Pace below_drawing(bool yields, Pace pace) {
  return [yields, pace = std::move(pace)] {
    thread_local bool is_lowered = false;
    if (yields && !std::exchange(is_lowered, true)) run_only_on_idle_cores();
    pace();
  };
}

}  // namespace

ReduceService::ReduceService(Node& node, Store& store, Pace pace, std::function<double()> cores)
    : node_(node),
      store_(store),
      room_bytes_(working_bytes(node.config()) / 2),
      pace_(below_drawing(node.config().holder.yields, std::move(pace))),
      cores_(std::move(cores)) {
  Router& router = node.router();
  router.serve<wire::ReduceBlocks, wire::Reduced>(Role::gateway, std::bind_front(&ReduceService::reduce, this),
                                                  Lane::bulk);
  const auto collect = [this](Incoming<wire::CollectTotals> call) -> Async<Parcel<wire::Reduced>> {
    const auto found = entries_.find({call.from.get(), call.message.id()});
    if (found == entries_.end() || found->second.batch)
      throw Fault(FaultKind::not_found, "absent", "the holder keeps no such totals");
    co_return Parcel<wire::Reduced>{{}, entries_.extract(found).mapped().kept};
  };
  router.serve<wire::CollectTotals, wire::Reduced>(Role::gateway, collect, Lane::bulk);
  router.on<wire::StopReducing>(
      Role::gateway, [this](const Incoming<wire::StopReducing>& in) { drop({in.from.get(), in.message.id()}); });
  node.metrics().gauge("dlvr_holder_reductions", "Batches of blocks that are being reduced.",
                       [this] { return entries_.size(); });
}

Async<Parcel<wire::Reduced>> ReduceService::reduce(Incoming<wire::ReduceBlocks> call) {
  const Time deadline = Clock::now() + std::chrono::milliseconds(call.message.time_ms());
  const Name name{call.from.get(), call.message.id()};
  const auto batch = std::make_shared<LocalBatch>(std::move(call.message), store_, buffers_, pace_, room_bytes_);
  drop(name);
  entries_[name] = {call.from, batch};
  if (!threads_) threads_.emplace(std::min(usable_cores(), kMostThreads));
  if (!std::exchange(is_tidying_, true)) spawn(node_.loop(), tidy_while_busy());

  const size_t width =
      batch->is_in_slabs() ? kSlabsAtOnce : static_cast<size_t>(std::ceil(cores_())) + (batch->may_fetch() ? 2 : 0);
  const std::function take_piece = [&](size_t piece) { return reduce_piece(batch, piece, deadline); };
  co_await for_each_index(batch->pieces(), width, take_piece);
  const auto finish = [&] { return batch->finish(); };
  Parcel<wire::Reduced> reply;
  if (batch->is_small()) {
    reply = finish();
  } else {
    reply = co_await run_on(*threads_, finish);
  }
  if (batch->is_stopped()) co_return Parcel<wire::Reduced>{std::move(reply.message)};
  entries_.erase(name);
  if (reply.attachment.size() > kMostSentTotalsBytes) {
    reply.message.set_kept_bytes(reply.attachment.size());
    entries_[name] = {call.from, nullptr, std::exchange(reply.attachment, {}), Clock::now() + kLongestKept};
  }
  co_return reply;
}

Async<> ReduceService::reduce_piece(std::shared_ptr<LocalBatch> batch, size_t piece, Time deadline) {
  const std::function<bool()> is_wanted = [&] {
    return !batch->is_stopped() && (piece == 0 || (Clock::now() < deadline && !batch->is_full()));
  };
  if (!is_wanted()) co_return;
  const bool needs_peers = batch->needs_peers(piece);
  MemoryLimiter& memory = needs_peers ? with_peers_ : alone_;
  std::shared_ptr<void> room = co_await memory.take(batch->piece_bytes());
  if (!is_wanted()) co_return;
  if (!batch->is_in_slabs()) co_return co_await reduce_whole(batch, piece, is_wanted);

  if (needs_peers && !waiting_threads_) waiting_threads_.emplace(kSlabsAtOnce);
  asio::thread_pool& threads = needs_peers ? *waiting_threads_ : *threads_;
  const LocalBatch::FetchTiles fetch_slab = [&](auto... what) {
    return asio::co_spawn(node_.loop(), fetch_tiles(batch, std::move(what)...), asio::use_future).get();
  };
  LocalBatch::SlabScan scan{piece};
  const auto work = [&] { batch->reduce_slab(scan, fetch_slab); };
  while (!batch->is_stopped()) {
    co_await run_on(threads, work);
    if (scan.is_done) break;
    room.reset();  // Other batches have a turn.
    room = co_await memory.take(batch->piece_bytes());
  }
}

Async<> ReduceService::reduce_whole(std::shared_ptr<LocalBatch> batch, size_t piece, std::function<bool()> is_wanted) {
  LocalBatch::Fetched fetched;
  std::shared_ptr<void> room;
  if (const std::vector<LocalBatch::Errand> errands = batch->errands(piece); !errands.empty()) {
    size_t bytes = 0;
    for (const LocalBatch::Errand& errand : errands) bytes += errand.keys.size() * batch->block_bytes();
    room = co_await fetching_.take(bytes);
    if (!is_wanted()) co_return;
    const std::function run_errand = [&](size_t n) { return fetch(batch, errands[n], fetched); };
    co_await for_each_index(errands.size(), kMostThreads, run_errand);
  }
  const auto work = [&] { batch->reduce(piece, std::exchange(fetched, {})); };
  co_await run_on(*threads_, work);
}

// Calls that are no longer wanted would crowd out the others on a slow link.
template <class Result>
Async<Result> ReduceService::first_of(const LocalBatch& batch, Asked& asked, Hedging hedging,
                                      std::function<Async<Result>(size_t)> ask) {
  const std::stop_callback on_stop(batch.stop_token(), [&] { asked.ended.request_stop(); });
  const std::shared_ptr<void> call_off(nullptr, [ended = asked.ended](void*) { ended.request_stop(); });
  co_return co_await first_success(std::move(hedging), std::move(ask));
}

// Throws a Fault unless it brings some of the blocks.
Async<LocalBatch::Fetched> ReduceService::fetch_from(std::shared_ptr<const LocalBatch> batch, LocalBatch::Errand errand,
                                                     size_t source, std::shared_ptr<Asked> asked) {
  if (batch->is_stopped()) throw LocalBatch::stopped();
  if (source > 0) passed_over_[errand.sources[source - 1]->name()] = Clock::now();
  const wire::Source& from = *errand.sources[source];
  const ConnectionPtr peer = co_await dial_source(node_.endpoint(), from);
  asked->calls.at(source) = {peer, peer->calls_made() + 1};
  const wire::ReadBlocks request = batch->request_for(errand);
  const Duration patience = kLeastTimeout + kTimeoutFactor * slow_time(errand.keys.size() * batch->block_bytes());
  const auto copies =
      co_await peer->transfer<wire::BlockCopies>(request, patience, Attachment(), asked->ended.get_token());
  const auto check = [&] { return batch->check_copies(errand, copies); };
  co_return co_await run_on(*threads_, check);
}

// The next peer is asked too once the last has failed, or is slow to begin. That one is then asked last for a while.
Async<> ReduceService::fetch(std::shared_ptr<const LocalBatch> batch, LocalBatch::Errand errand,
                             LocalBatch::Fetched& fetched) {
  try {
    while (!errand.keys.empty()) {
      put_slow_last(errand.sources);
      const auto asked = std::make_shared<Asked>();
      const auto moved = [asked](size_t source) {
        const auto& [peer, calls] = asked->calls.at(source);
        return peer ? peer->bulk_reply_heard(calls) : Time();
      };
      const Hedging hedging{std::min<size_t>(errand.sources.size(), kCopies),
                            kPatience + slow_time(errand.keys.size() * batch->block_bytes()), Time::max(), moved};
      const std::function ask = [=, this](size_t source) { return fetch_from(batch, errand, source, asked); };
      fetched.merge(co_await first_of(*batch, *asked, hedging, ask));
      std::erase_if(errand.keys, [&](const BlockKey& key) { return fetched.contains({errand.field, key.block}); });
    }
  } catch (const Fault& fault) {
    spdlog::debug("could not fetch blocks to reduce: {}", fault.what());
  }
}

// `batch` owns the sources.
Async<Need> ReduceService::fetch_tiles(std::shared_ptr<const LocalBatch> batch,
                                       std::vector<const wire::Source*> sources, wire::ReadTiles request, Need need) {
  put_slow_last(sources);
  const auto asked = std::make_shared<Asked>();
  const auto moved = [asked](size_t source) {
    const ConnectionPtr& peer = asked->calls.at(source).first;
    return peer ? peer->bulk_reply_heard(peer->calls_made()) : Time();
  };
  const Hedging hedging{std::min<size_t>(sources.size(), kCopies), kSlabPatience, Time::max(), moved};
  const std::function ask = [=, this](size_t source) -> Async<Need> {
    if (batch->is_stopped()) throw LocalBatch::stopped();
    if (source > 0) passed_over_[sources[source - 1]->name()] = Clock::now();
    const ConnectionPtr peer = co_await dial_source(node_.endpoint(), *sources[source]);
    asked->calls.at(source).first = peer;
    co_return co_await read_tiles_from(peer, request, need, asked->ended.get_token());
  };
  co_return co_await first_of(*batch, *asked, hedging, ask);
}

void ReduceService::put_slow_last(std::vector<const wire::Source*>& sources) const {
  std::ranges::stable_partition(sources, [this](const wire::Source* source) {
    const auto when = passed_over_.find(source->name());
    return when == passed_over_.end() || Clock::now() > when->second + kAskedLastFor;
  });
}

void ReduceService::drop(const Name& name) {
  const auto entry = entries_.extract(name);
  if (entry && entry.mapped().batch) entry.mapped().batch->stop();
}

Async<> ReduceService::tidy_while_busy() {
  do {
    co_await sleep_for(kTidyPeriod);
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto& [name, entry] = *next++;
      if (!entry.gateway->is_open() || Clock::now() > entry.kept_until) drop(name);
    }
  } while (buffers_.was_used() || !entries_.empty());
  is_tidying_ = false;
  asio::post(*threads_, [this] { buffers_.clear(); });
}

}  // namespace dlvr
