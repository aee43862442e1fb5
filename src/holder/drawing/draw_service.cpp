#include "holder/drawing/draw_service.h"

#include <boost/asio/post.hpp>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <random>
#include <ranges>

#include "common/base/machine.h"
#include "common/base/page_pool.h"
#include "common/base/secret.h"
#include "common/base/timing.h"
#include "common/protocol/convert.h"
#include "common/protocol/receipts.h"
#include "common/protocol/task_blocks.h"

namespace dlvr {
namespace {

constexpr double kMostFillerBytes = 1 << 20, kMostFillerSeconds = 0.2;

// Read costs change slowly, and are most of a message. From 600 holders they would take a tenth of 100 Mbit/s.
constexpr Duration kReadCostsLast = std::chrono::milliseconds(800);

// A review takes a pass over the queue, so a long queue is reviewed seldom.
constexpr Duration kReviewPausePerTask = std::chrono::microseconds(20),
                   kShortestReviewPause = std::chrono::milliseconds(2);

// A connection stays in `gateways_` until its work is cancelled, so its address is not used again before that.
Requester requester_of(const ConnectionPtr& connection) { return reinterpret_cast<uintptr_t>(connection.get()); }

// The holder's own record, which manifests' events can be held against. A task's time is what the gateway could
// have expected of an idle holder.
void log_tasks(const std::string& gateway, const Order& order, const HolderLoad& load) {
  for (const Task& task : order.tasks) {
    std::string blocks;
    for_each_drawn_block(order.subject->geometry, task, [&](const DrawnBlock& block) {
      const std::string part = block.box.is_part() ? fmt::format(".{}", block.box.octant_number()) : "";
      blocks += fmt::format(" {}{}@{}", block.id, part, int{block.level});
    });
    spdlog::debug("asked {} frame {} task {} of {:.0f} ms within {} ms timestep {}:{}", gateway, order.frame, task.id,
                  1000 * task.effort / std::max({load.speed, load.usual_speed, 1.0}),
                  task.time_left / std::chrono::milliseconds(1), order.subject->timestep.timestep, blocks);
  }
}

// Pages are spare only after bricks have had them, so they come out of what an owner allows for drawing.
size_t most_spare_bytes(const NodeConfig& config) {
  constexpr int64_t kUnlimitedMb = 600;
  if (is_short_of_memory(config)) return 0;
  return (config.holder.drawing_mb > 0 ? config.holder.drawing_mb / 2 : kUnlimitedMb) << 20;
}

}  // namespace

DrawService::DrawService(Node& node, Store& store)
    : node_(node),
      store_(store),
      shared_cores_(node.config().pid_file),
      answers_bell_(node.loop(), eventfd(0, EFD_CLOEXEC)),
      brick_cache_(node.config().holder.cache_mb << 20),
      throttle_(node.config().injected.slowdown, node.fault_slowdown()),
      draw_threads_(usable_cores(), node.config().holder.yields, brick_cache_, bricks_, throttle_,
                    [this] {
                      shared_cores_.note_drawing(Clock::now());
                      send_answers_soon();
                    }),
      uplink_(node.endpoint(), draw_threads_) {
  // Otherwise sketches would sleep off the whole level's time.
  store.pace_recoding_with([this] { throttle_.pace(); });
  if (const int64_t most_mb = node.config().holder.drawing_mb; most_mb > 0) {
    // A cache takes in a task's tiles, unless it is too small for them.
    const size_t free_tile_bytes = brick_cache_.limit_bytes() / (is_short_of_memory(node.config()) ? 2 : 1);
    draw_threads_.with_queue([=](DrawQueue& queue) { queue.limit_drawing_bytes(most_mb << 20, free_tile_bytes); });
  }
  PagePool::shared().set_limit(most_spare_bytes(node.config()));
  add_routes(node.router());
  add_metrics(node.metrics());
  node.endpoint().on_accept([this](const ConnectionPtr& connection) {
    if (connection->peer().role == Role::gateway) welcome(connection);
  });
  store.listen([this](const StoreChange& change) {
    if (!change.regions_added.empty()) asio::post(node_.loop(), [this, added = change.regions_added] { warm(added); });
  });
  warm(store.regions());
  spawn(node.loop(), beat());
  spawn(node.loop(), await_answers());
}

DrawService::Told::Told(HolderLoad now) : measured(std::move(now)), load(to_wire(measured, false)) {
  measured.bricks.sort();
  bricks = std::make_shared<const LargeBricks>(std::move(measured.bricks));
}

// They leave in the same write as what follows them.
void DrawService::tell_bricks(Gateway& gateway, const Told& told) {
  if (const std::optional<wire::Bricks> change = gateway.bricks.change_to(told.bricks))
    gateway.connection->send(*change);
  gateway.last_told = Clock::now();
}

void DrawService::tell_load(Gateway& gateway, const Told& told) {
  tell_bricks(gateway, told);
  const bool is_due = gateway.last_told >= gateway.read_costs_due;
  if (is_due) gateway.read_costs_due = gateway.last_told + kReadCostsLast;
  wire::Load load = gateway.with_receipt(is_due ? to_wire(told.measured) : told.load);
  gateway.connection->send(to_heartbeat(std::move(load), gateway.last_told));
}

HolderLoad DrawService::load() {
  return draw_threads_.with_queue([](DrawQueue& queue) { return queue.load(); });
}

void DrawService::add_routes(Router& router) {
  router.on<wire::Order>({Role::gateway}, [this](Incoming<wire::Order> in) { take_order(in.from, in.message); });
  router.on<wire::Cancel>({Role::gateway}, [this](Incoming<wire::Cancel> in) { cancel(in.from, in.message); });
  router.serve<wire::Filler, wire::Filler>(
      {Role::gateway}, [this](Incoming<wire::Filler> in) -> Async<Parcel<wire::Filler>> {
        const double link = node_.endpoint().uplink_bytes_per_s();
        const double most = link > 0 ? std::min(kMostFillerSeconds * link, kMostFillerBytes) : kMostFillerBytes;
        Parcel<wire::Filler> reply;
        reply.attachment = Attachment::of(std::string(std::min<size_t>(in.message.bytes(), most), 0));
        co_return reply;
      });
}

void DrawService::add_metrics(Metrics& metrics) {
  const auto totals = [this] { return draw_threads_.with_queue([](DrawQueue& queue) { return queue.totals(); }); };
  metrics.gauge("dlvr_holder_speed", "Effort a second, just now.", [this] { return load().speed; });
  metrics.gauge("dlvr_holder_cores", "The cores that its threads get, as measured.",
                [this] { return draw_threads_.cores(); });
  metrics.gauge("dlvr_holder_starved_seconds", "How long a task would wait for other programs to leave a core.",
                [this] { return draw_threads_.wait_for_core_s(); });
  metrics.gauge("dlvr_holder_link_bytes_per_second", "What it can send, as measured.",
                [this] { return node_.endpoint().uplink_bytes_per_s(); });
  metrics.gauge("dlvr_holder_unsent_bytes", "Results that wait for the link.",
                [this] { return uplink_.unsent_bytes(); });
  metrics.gauge("dlvr_holder_backlog_seconds", "Queued drawing.", [this] { return load().backlog_s.back(); });
  metrics.gauge("dlvr_holder_cache_bytes", "Voxels kept in memory.", [this] { return brick_cache_.used_bytes(); });
  metrics.gauge("dlvr_holder_cache_decoded_bytes", "Those of them that are ready to be drawn.",
                [this] { return brick_cache_.used_bytes(BrickForm::decoded); });
  const auto fetches = [this] {
    return draw_threads_.with_queue([](DrawQueue& queue) { return queue.fetch_totals(); });
  };
  metrics.gauge("dlvr_holder_cache_hits", "Bricks that tasks found in memory.", [=] { return fetches().hits; });
  metrics.gauge("dlvr_holder_cache_misses", "Bricks that took the disk.", [=] { return fetches().misses; });
  metrics.gauge("dlvr_holder_read_bytes", "Read from the disk since the start.",
                [this] { return store_.bytes_read(); });
  metrics.gauge("dlvr_holder_read_ahead_bytes", "Of those, for playback and drags.",
                [=] { return fetches().bytes_ahead; });
  metrics.gauge("dlvr_holder_disk_backlog_seconds", "Queued reading.", [this] { return load().read_backlog_s.back(); });
  metrics.gauge("dlvr_holder_effort_answered", "Effort drawn and sent.", [=] { return totals().answered; });
  metrics.gauge("dlvr_holder_effort_cancelled", "Effort drawn in vain.", [=] { return totals().cancelled; });
  metrics.gauge("dlvr_holder_tasks_declined", "Tasks handed back for lack of time.",
                [=] { return totals().tasks_declined; });
}

void DrawService::welcome(const ConnectionPtr& connection) {
  const Requester requester = requester_of(connection);
  gateways_[requester] = {connection, {}, Clock::now()};
  connection->on_close([this, requester] {
    draw_threads_.with_queue([&](DrawQueue& queue) { queue.cancel_all(requester); });
    send_answers();
    gateways_.erase(requester);
  });
  tell_load(gateways_[requester], Told(load()));
  uplink_.add(requester, connection);
}

void DrawService::take_order(const ConnectionPtr& from, const wire::Order& message) {
  const auto gateway = gateways_.find(requester_of(from));
  if (gateway == gateways_.end()) return;
  shared_cores_.note_drawing(Clock::now());
  ++gateway->second.orders_taken;
  Order order = gateway->second.decoder.decode(message);
  if (spdlog::should_log(spdlog::level::debug)) log_tasks(from->peer().name, order, load());
  if (!order.reads_ahead) {
    note_timing("take gateway={} line={} frame={} tasks={}", from->peer().name, gateway->first, order.frame,
                fmt::join(order.tasks | std::views::transform(&Task::id), ","));
  }
  if (std::ranges::any_of(order.tasks, is_hurried_sketch)) spawn(node_.loop(), confirm_orders(gateway->first));
  uplink_.make_way();
  std::vector<std::shared_ptr<Job>> borrowing;
  const size_t queued = draw_threads_.with_queue([&](DrawQueue& queue) {
    queue.enqueue(gateway->first, std::move(order), Clock::now());
    borrowing = queue.take_borrowing_jobs();
    return queue.size();
  });
  for (std::shared_ptr<Job>& job : borrowing) spawn(node_.loop(), borrow_for(std::move(job)));
  if (!std::exchange(review_due_, true)) review_soon(queued * kReviewPausePerTask, gateway->first);
}

void DrawService::review_soon(Duration pause, Requester first) {
  if (pause <= kShortestReviewPause) return asio::post(node_.loop(), [this, first] { review_orders(first); });
  review_timer_.expires_after(pause);
  review_timer_.async_wait([this, first](boost::system::error_code error) {
    if (!error) review_orders(first);
  });
}

// Hands back what new orders have made late, and tells the other gateways of the load.
void DrawService::review_orders(Requester first) {
  review_due_ = false;
  decline_late();
  if (news_.is_quiet(Clock::now())) return;
  const HolderLoad load_now = load();
  if (!news_.is_news(load_now, gateways_.size(), Clock::now())) return;
  const Told news(load_now);
  for (auto& [requester, other] : gateways_) {
    if (requester != first) tell_load(other, news);
  }
}

// Brings a heartbeat forward, unless an answer has carried the receipt by then.
Async<> DrawService::confirm_orders(Requester requester) {
  const Time taken = Clock::now();
  co_await sleep_for(kReceiptWithin);
  const auto gateway = gateways_.find(requester);
  if (gateway == gateways_.end() || gateway->second.last_told > taken) co_return;
  const Throttle::Exemption exemption(throttle_);
  tell_load(gateway->second, Told(load()));
  co_await asio::post(node_.loop(), asio::use_awaitable);
}

Async<> DrawService::borrow_for(std::shared_ptr<Job> job) {
  const Time began = Clock::now();
  LoanResult loan = co_await borrower_.borrow(job);
  note_timing("loan line={} frame={} task={} took={:.5f}", job->requester, job->frame, job->task.id,
              to_seconds(Clock::now() - began));
  draw_threads_.with_queue([&](DrawQueue& queue) { queue.finish_loan(job, std::move(loan)); });
  decline_late();
}

void DrawService::decline_late() {
  uplink_.update();
  draw_threads_.with_queue([](DrawQueue& queue) { queue.decline_late(Clock::now()); });
  send_answers();
}

void DrawService::cancel(const ConnectionPtr& from, const wire::Cancel& message) {
  const std::span<const TaskId> tasks(message.tasks().data(), message.tasks_size());
  note_timing("cancel line={} frame={} tasks={}", requester_of(from), message.frame(), fmt::join(tasks, ","));
  draw_threads_.with_queue([&](DrawQueue& queue) { queue.cancel(requester_of(from), message.frame(), tasks); });
  if (from->unsent_frame_bytes() == 0) return;
  for (const TaskId task : tasks) from->drop_unsent(answer_tag(message.frame(), task));
}

// Sketches are drawn from the largest regions. If not all fit, holders should not all keep the same ones.
void DrawService::warm(std::vector<RegionKey> regions) {
  std::erase_if(regions, std::mem_fn(&RegionKey::is_bundle));
  std::ranges::shuffle(regions, std::mt19937_64(random_id()));
  std::ranges::stable_sort(regions, std::greater(), &RegionKey::finest);
  draw_threads_.with_queue([&](DrawQueue& queue) {
    for (const RegionKey& region : regions) {
      if (const std::optional<Geometry> geometry = store_.geometry_of(region)) queue.prefetch_region(*geometry, region);
    }
  });
}

void DrawService::send_answers_soon() {
  if (!answers_posted_.exchange(true)) eventfd_write(answers_bell_.native_handle(), 1);
}

Async<> DrawService::await_answers() {
  for (eventfd_t rings = 0;; send_answers()) {
    co_await answers_bell_.async_read_some(asio::buffer(&rings, sizeof rings), asio::use_awaitable);
    answers_posted_ = false;
  }
}

void DrawService::send_answers() {
  std::vector<QueueAnswer> answers = draw_threads_.with_queue([](DrawQueue& queue) { return queue.take_answers(); });
  if (answers.empty()) return;
  uplink_.update();
  HolderLoad load_after = load();
  for (const QueueAnswer& answer : answers) load_after.unsent_bytes += answer.result.packed.size();
  const Told told(std::move(load_after));
  std::map<std::pair<Requester, Lane>, std::vector<TaskResult>> results;
  for (QueueAnswer& answer : answers) {
    const auto gateway = gateways_.find(answer.requester);
    if (gateway == gateways_.end()) continue;
    if (answer.result.kind != ResultKind::progress && answer.result.kind != ResultKind::drawn) {
      spdlog::debug("{} {} frame {} task {}", answer.result.kind == ResultKind::declined ? "declined" : "absent",
                    gateway->second.connection->peer().name, answer.result.frame, answer.result.task);
    }
    if (answer.result.kind != ResultKind::progress)
      note_timing("answer line={} frame={} task={}", answer.requester, answer.result.frame, answer.result.task);
    for (const BlockKey& block : answer.suspects) {
      if (!store_.has(block)) answer.result.lacking.push_back(block.block);
    }
    results[{answer.requester, answer.is_urgent ? Lane::urgent : Lane::frame}].push_back(std::move(answer.result));
  }
  for (auto& [way, own] : results) {
    const auto [requester, lane] = way;
    Gateway& gateway = gateways_.at(requester);
    tell_bricks(gateway, told);
    for (wire::Report& report : to_reports(std::move(own), gateway.with_receipt(told.load), Clock::now())) {
      report.set_urgent(lane == Lane::urgent);
      const SendTag tag =
          report.results_size() == 1 ? answer_tag(report.results(0).frame(), report.results(0).task()) : 0;
      gateway.connection->send(report, lane, {}, tag);
    }
    uplink_.note_sent(requester);
  }
  uplink_.update();
}

Async<void> DrawService::beat() {
  while (true) {
    co_await sleep_for(kHeartbeat);
    decline_late();
    co_await asio::post(node_.loop(), asio::use_awaitable);  // Connections write in the loop's next turn.
    const Throttle::Exemption exemption(throttle_);
    const Told told(load());
    note_timing("holder cpu={:.4f} speed={:.0f} slowdown={} straggling={}", to_seconds(throttle_.process_cpu_time()),
                told.load.speed(), node_.config().injected.slowdown, node_.fault_slowdown().load());
    for (auto& [requester, gateway] : gateways_) {
      if (Clock::now() > std::min(gateway.last_told + kHeartbeat / 2, gateway.read_costs_due)) tell_load(gateway, told);
    }
    co_await asio::post(node_.loop(), asio::use_awaitable);
  }
}

}  // namespace dlvr
