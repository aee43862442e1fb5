#include "holder/draw_service.h"

#include <boost/asio/post.hpp>
#include <spdlog/spdlog.h>

#include "base/machine.h"
#include "protocol/convert.h"

namespace dlvr {
namespace {

constexpr uint32_t kMostFillerBytes = 1 << 20;

// A connection stays in `gateways_` until its work is cancelled, so its address is not used again before that.
Requester requester_of(const ConnectionPtr& connection) { return reinterpret_cast<uintptr_t>(connection.get()); }

// Unique enough to take back a task's unsent answers by.
SendTag tag_of(FrameId frame, TaskId task) { return (frame << 24) + task + 1; }

int thread_count(const NodeConfig& config) {
  return config.injected.slowdown > 0 ? 1 : static_cast<int>(usable_cores());
}

// The holder's own record, which manifests' events can be held against.
void log_tasks(const std::string& gateway, const Order& order) {
  for (const Task& task : order.tasks) {
    std::string blocks;
    for (int64_t n = 0; n < task.blocks.count(); ++n) {
      const int level = (*task.levels)[n];
      if (level != kMissing)
        blocks += fmt::format(" {}@{}", order.subject->geometry.block_id(task.blocks.at(n)), level);
    }
    spdlog::debug("asked {} frame {} task {} timestep {}:{}", gateway, order.frame, task.id,
                  order.subject->timestep.timestep, blocks);
  }
}

wire::Regions to_message(std::span<const RegionKey> added, std::span<const RegionKey> removed) {
  wire::Regions message;
  for (const RegionKey& key : added) *message.add_added() = to_wire(key);
  for (const RegionKey& key : removed) *message.add_removed() = to_wire(key);
  return message;
}

}  // namespace

DrawService::DrawService(Node& node, Store& store)
    : node_(node),
      store_(store),
      shelf_(node.config().holder.cache_mb << 20),
      throttle_(node.config().injected.slowdown, node.fault_slowdown()),
      workshop_(thread_count(node.config()), shelf_, bricks_, throttle_, [this] { send_answers_soon(); }) {
  add_routes(node.router());
  add_metrics(node.metrics());
  node.endpoint().on_accept([this](const ConnectionPtr& connection) {
    if (connection->peer().role == Role::gateway) welcome(connection);
  });
  store.listen([this](const StoreChange& change) {
    if (change.regions_added.empty() && change.regions_removed.empty()) return;
    asio::post(node_.loop(), [this, change] { announce(change); });
  });
  warm(store.regions());
  spawn(node.loop(), beat());
}

HolderLoad DrawService::load() {
  return workshop_.with_queue([](DrawQueue& queue) { return queue.load(); });
}

void DrawService::add_routes(Router& router) {
  router.on<wire::Order>({Role::gateway}, [this](Incoming<wire::Order> in) { take_order(in.from, in.message); });
  router.on<wire::Cancel>({Role::gateway}, [this](Incoming<wire::Cancel> in) { cancel(in.from, in.message); });
  router.serve<wire::Filler, wire::Filler>(
      {Role::gateway}, [](Incoming<wire::Filler> in) -> Async<Parcel<wire::Filler>> {
        Parcel<wire::Filler> reply;
        reply.attachment = Attachment::of(std::string(std::min(in.message.bytes(), kMostFillerBytes), 0));
        co_return reply;
      });
}

void DrawService::add_metrics(Metrics& metrics) {
  const auto totals = [this] { return workshop_.with_queue([](DrawQueue& queue) { return queue.totals(); }); };
  metrics.gauge("dlvr_holder_speed", "Effort a second, just now.", [this] { return load().speed; });
  metrics.gauge("dlvr_holder_backlog_seconds", "Queued drawing.", [this] { return load().backlog_s.back(); });
  metrics.gauge("dlvr_holder_cache_bytes", "Voxels kept in memory.", [this] { return shelf_.used_bytes(); });
  metrics.gauge("dlvr_holder_effort_answered", "Effort drawn and sent.", [=] { return totals().answered; });
  metrics.gauge("dlvr_holder_effort_cancelled", "Effort drawn in vain.", [=] { return totals().cancelled; });
  metrics.gauge("dlvr_holder_tasks_declined", "Tasks handed back for lack of time.",
                [=] { return totals().tasks_declined; });
}

void DrawService::welcome(const ConnectionPtr& connection) {
  const Requester requester = requester_of(connection);
  gateways_[requester] = {connection, {}, Clock::now()};
  connection->on_close([this, requester] {
    workshop_.with_queue([&](DrawQueue& queue) { queue.cancel_all(requester); });
    send_answers();
    gateways_.erase(requester);
  });
  connection->send(to_message(store_.regions(), {}));
  connection->send(to_wire(load()));
}

void DrawService::take_order(const ConnectionPtr& from, const wire::Order& message) {
  const auto gateway = gateways_.find(requester_of(from));
  if (gateway == gateways_.end()) return;
  Order order = gateway->second.decoder.decode(message);
  if (spdlog::should_log(spdlog::level::debug)) log_tasks(from->peer().name, order);
  workshop_.with_queue([&](DrawQueue& queue) { queue.add(gateway->first, std::move(order), Clock::now()); });
  send_answers();
  const HolderLoad load_now = load();
  if (!news_.is_news(load_now, gateways_.size(), Clock::now())) return;
  const wire::Load news = to_wire(load_now);
  for (auto& [requester, other] : gateways_) {
    if (other.connection == from) continue;
    other.connection->send(news);
    other.last_told = Clock::now();
  }
}

void DrawService::cancel(const ConnectionPtr& from, const wire::Cancel& message) {
  const std::span<const TaskId> tasks(message.tasks().data(), message.tasks_size());
  workshop_.with_queue([&](DrawQueue& queue) { queue.cancel(requester_of(from), message.frame(), tasks); });
  if (from->unsent_bytes(Lane::frame) == 0) return;
  for (const TaskId task : tasks) from->drop_unsent(tag_of(message.frame(), task));
}

void DrawService::warm(std::span<const RegionKey> regions) {
  workshop_.with_queue([&](DrawQueue& queue) {
    for (const RegionKey& region : regions) {
      if (const std::optional<Geometry> geometry = store_.geometry_of(region)) queue.wish_for(*geometry, region);
    }
  });
}

void DrawService::announce(const StoreChange& change) {
  warm(change.regions_added);
  const wire::Regions message = to_message(change.regions_added, change.regions_removed);
  for (const auto& [requester, gateway] : gateways_) gateway.connection->send(message);
}

void DrawService::send_answers_soon() {
  if (answers_posted_.exchange(true)) return;
  asio::post(node_.loop(), [this] {
    answers_posted_ = false;
    send_answers();
  });
}

void DrawService::send_answers() {
  std::vector<QueueAnswer> answers = workshop_.with_queue([](DrawQueue& queue) { return queue.take_answers(); });
  if (answers.empty()) return;
  const wire::Load load_now = to_wire(load());
  for (QueueAnswer& answer : answers) {
    const auto gateway = gateways_.find(answer.requester);
    if (gateway == gateways_.end()) continue;
    if (answer.result.kind == ResultKind::declined || answer.result.kind == ResultKind::absent) {
      spdlog::debug("{} {} frame {} task {}", answer.result.kind == ResultKind::declined ? "declined" : "absent",
                    gateway->second.connection->peer().name, answer.result.frame, answer.result.task);
    }
    const SendTag tag = tag_of(answer.result.frame, answer.result.task);
    wire::Report report;
    *report.mutable_load() = load_now;
    report.set_sent_us(Clock::now().time_since_epoch() / std::chrono::microseconds(1));
    *report.mutable_result() = to_wire(std::move(answer.result));
    gateway->second.connection->send(report, Lane::frame, {}, tag);
    gateway->second.last_told = Clock::now();
  }
}

Async<void> DrawService::beat() {
  while (true) {
    co_await sleep_for(kHeartbeat);
    workshop_.with_queue([](DrawQueue& queue) { queue.decline_late(Clock::now()); });
    send_answers();
    co_await asio::post(node_.loop(), asio::use_awaitable);  // Connections write in the loop's next turn.
    const Throttle::Exemption exemption(throttle_);
    const wire::Load message = to_wire(load());
    for (const auto& [requester, gateway] : gateways_) {
      if (Clock::now() > gateway.last_told + kHeartbeat / 2) gateway.connection->send(message);
    }
    co_await asio::post(node_.loop(), asio::use_awaitable);
  }
}

}  // namespace dlvr
