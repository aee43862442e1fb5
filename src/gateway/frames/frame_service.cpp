#include "gateway/frames/frame_service.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/post.hpp>
#include <spdlog/spdlog.h>

#include <random>

#include "common/base/fault.h"
#include "common/base/machine.h"
#include "common/base/timing.h"
#include "common/protocol/convert.h"
#include "common/protocol/receipts.h"
#include "common/protocol/task_blocks.h"
#include "gateway/schedule/frame_handle.h"
#include "image/composite/compose.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleTick = 100ms, kShortestStall = 20ms;
// A holder is heard only at the end of a TLS record, and other connections' records share its link.
constexpr double kBytesBetweenWords = 64 << 10;
static_assert(kHeartbeat < kMissedHeartbeat && kHeartbeat + kReceiptOverdue <= kTellingSilence);

constexpr size_t kBlocksOfHuge = 50'000;

int thread_count(int most) { return std::clamp<int>(usable_cores(), 2, most); }

void note_order(const Order& order, const FleetModel& fleet, HolderId holder) {
  std::map<int, std::vector<std::string>> by_pass;
  for (const Task& task : order.tasks) {
    const BlockId place = corner_of(order.subject->geometry, task);
    by_pass[pass_of(task.id)].push_back(fmt::format("{}:{}:{}", task.id, place, int{std::ranges::max(*task.levels)}));
  }
  for (const auto& [pass, tasks] : by_pass) {
    note_timing("order frame={} pass={} holder={} trip={:.4f} tasks={}", order.frame, pass, fleet.name(holder),
                to_seconds(fleet.holders()[holder].round_trip), fmt::join(tasks, ","));
  }
}

}  // namespace

class FrameService::Stream : public FrameStream {
 public:
  Stream(FrameService& service, const std::string& user, FrameSink& sink)
      : service_(service), user_(user), id_(service.scheduler_.open(user, sink, Clock::now())) {}
  ~Stream() override { service_.scheduler_.close(id_); }

  void request(FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq, Time arrived) override {
    service_.reader_ahead_.note(user_, seq ? id_ : 0, request, *timestep.facts);
    service_.scheduler_.request(id_, std::move(request), std::move(timestep), seq, arrived, Clock::now());
    if (service_.tick_timer_.expiry() > Clock::now() + Scheduler::kTick) service_.tick_timer_.cancel();
  }

 private:
  FrameService& service_;
  const std::string user_;
  const StreamId id_;
};

FrameService::Workers::Workers(asio::io_context& loop) : planners(thread_count(16)), composer(loop, thread_count(16)) {}

FrameService::FrameService(Node& node)
    : node_(node),
      fleet_(node.fleet()),
      scheduler_(*this, parse_policy(node.config().policy.schedule), std::random_device()()),
      link_probe_(node, scheduler_),
      results_(node.metrics().counter("dlvr_results_total", "Results of tasks, and parts of them.")),
      result_bytes_(node.metrics().counter("dlvr_result_bytes_total", "Their partial images.")),
      tick_timer_(node.loop()),
      workers_(node.loop()),
      workers_for_huge_(node.loop()) {
  watch_fleet();
  add_metrics(node.metrics());
  node.router().on<wire::Padding>(Role::holder, [](const Incoming<wire::Padding>&) {});
  spawn(node.loop(), keep_ticking());
}

std::unique_ptr<FrameStream> FrameService::open(const std::string& user, FrameSink& sink) {
  return std::make_unique<Stream>(*this, user, sink);
}

FrameService::Workers& FrameService::workers_for(const ReadyTimestep& timestep) {
  return timestep.facts->tree.leaf_count() < kBlocksOfHuge ? workers_ : workers_for_huge_;
}

void FrameService::watch_fleet() {
  FleetModel& model = scheduler_.fleet();
  fleet_.on_connect([this](const FleetMember& member) {
    note_standing(member);
    for (const auto& message : std::exchange(lines_[member.id].waiting, {}))
      write(member.id, *member.connection, *message);
  });
  fleet_.on_disconnect([this, &model](const FleetMember& member) {
    model.set_holder(member.id, member.name, Standing::failed, member.round_trip);
    model.remove_regions(member.id);
    scheduler_.lose(member.id, Clock::now());
    lines_[member.id] = {};
    pacer_.forget(member.id);
  });
  fleet_.on_liveness([this](const FleetMember& member) {
    note_standing(member);
    if (member.liveness != Liveness::failed) return;
    scheduler_.lose(member.id, Clock::now());
    if (!member.connection) lines_[member.id] = {};
  });
  fleet_.on_news([this](const FleetMember& member, HolderNews& news) { take_news(member, news); });
  model.share_regions(fleet_.regions());
}

void FrameService::add_metrics(Metrics& metrics) {
  const FleetModel& model = scheduler_.fleet();
  const WorkTotals& totals = scheduler_.totals();
  metrics.gauge("dlvr_frames_under_way", "Requests that have not ended.", [this] { return scheduler_.frame_count(); });
  metrics.gauge("dlvr_frames_shared", "Requests that have taken another's picture.",
                [this] { return sharing_.served(); });
  metrics.gauge("dlvr_recent_frame_bytes", "Pictures that are kept for equal requests.",
                [this] { return sharing_.recent_bytes(); });
  metrics.gauge("dlvr_fleet_speed", "The effort a second of all live holders.", [&model] { return model.capacity(); });
  metrics.gauge("dlvr_fleet_backlog_seconds", "Holders' mean wait.",
                [&model] { return model.backlog(Priority::normal, Clock::now())[kHolders]; });
  metrics.gauge("dlvr_fleet_log_price", "The logarithm of the price of holders' time.",
                [&model] { return model.prices.log_price(kHolders); });
  metrics.gauge("dlvr_link_bytes_per_second", "As measured.", [&model] { return model.link.bytes_per_s(); });
  metrics.gauge("dlvr_effort_ordered", "Effort asked of holders.", [&totals] { return totals.ordered; });
  metrics.gauge("dlvr_effort_hedged", "Of that, for second tries and backups.", [&totals] { return totals.hedged; });
}

void FrameService::note_standing(const FleetMember& member) {
  if (member.id >= lines_.size()) lines_.resize(member.id + 1);
  const Standing standing = member.liveness == Liveness::failed ? Standing::failed
                            : member.liveness == Liveness::live ? Standing::well
                                                                : Standing::doubtful;
  scheduler_.fleet().set_holder(member.id, member.name, standing, member.round_trip);
  scheduler_.fleet().set_group(member.id, member.group);
  scheduler_.fleet().holders()[member.id].is_leaving = member.is_leaving;
}

void FrameService::take_news(const FleetMember& from, HolderNews& news) {
  const Time now = Clock::now();
  FleetModel& model = scheduler_.fleet();
  model.note_load(from.id, news.load, std::move(news.bricks), now);
  model.holders()[from.id].round_trip = from.round_trip;
  note_stall(now);
  const Duration waited = lines_[from.id].transit.delay_of(news.sent, news.read);
  const Duration delay = now - waited > stalled_ ? waited : Duration();  // Otherwise it says nothing of the link.
  model.holders()[from.id].is_silent = false;
  lines_[from.id].receipts.note_taken(news.orders_taken.value_or(UINT64_MAX));
  note_receipts(from.id);
  if (news.went_first) model.link.note_queue(from.id, delay, now);
  for (TaskResult& result : news.results) {
    model.link.note_answer(from.id, result.packed.size(), delay, now);
    take_result(from, std::move(result));
  }
}

void FrameService::take_result(const FleetMember& from, TaskResult result) {
  results_.add();
  result_bytes_.add(result.packed.size());
  note_timing("result frame={} task={} kind={} bytes={}", result.frame, result.task, static_cast<int>(result.kind),
              result.packed.size());
  const std::optional<Size> rays = scheduler_.rays_of(result.frame, result.task);
  if (rays && !is_well_formed(result.packed, rays->width, rays->height)) {
    spdlog::warn("{} sent a malformed partial image", from.name);
    result = {result.frame, result.task, ResultKind::absent};
  }
  scheduler_.take(from.id, std::move(result), Clock::now());
}

void FrameService::rank(FrameId frame, const View& view, const ReadyTimestep& timestep) {
  const FrameHandle handle = *FrameHandle::of(scheduler_, frame);
  workers_for(timestep).planners.post(
      handle.due(), [this, frame, view, facts = timestep.facts, request = handle.request(), stop = handle.ending()] {
        try {
          const TimedStep step("rank", frame);
          auto ranked_view = std::make_shared<const RankedView>(*facts, view, stop);
          asio::post(node_.loop(), [this, frame, key = sharing_key(request), ranked_view = std::move(ranked_view)] {
            sharing_.ranked(frame, key, ranked_view, Clock::now());
          });
        } catch (const Fault&) {
          if (!stop.stop_requested()) throw;
        }
      });
}

void FrameService::plan(FrameId frame, std::shared_ptr<Planning> planning) {
  const FrameHandle handle = FrameHandle::of(scheduler_, frame).value();
  workers_for(handle.timestep()).planners.post(handle.due(), [this, frame, planning = std::move(planning)] {
    {
      const TimedStep step("plan", frame);
      planning->run();
    }
    asio::post(node_.loop(), [this, frame, planning] { scheduler_.planned(frame, *planning, Clock::now()); });
  });
}

void FrameService::order(HolderId holder, const Order& order) {
  if (are_timings_on() && !order.reads_ahead) note_order(order, scheduler_.fleet(), holder);
  const std::optional<Order> with_tickets = loan_desk_.with_tickets(holder, order);
  const wire::Order message = lines_[holder].encoder.encode(with_tickets ? *with_tickets : order);
  lines_[holder].receipts.note_ordered(
      order.reads_ahead ? Clock::now() : scheduler_.fleet().holders()[holder].last_booked,
      std::ranges::any_of(order.tasks, is_hurried_sketch));
  note_receipts(holder);
  send(holder, message, message.view().transfer().points_size() * sizeof(double));
}

void FrameService::cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) {
  note_timing("withdraw frame={} tasks={}", frame, fmt::join(tasks, ","));
  wire::Cancel message;
  message.set_frame(frame);
  message.mutable_tasks()->Add(tasks.begin(), tasks.end());
  send(holder, message);
}

// Cancels share the lane with orders, so that none overtakes what it cancels.
template <class Message>
void FrameService::send(HolderId holder, const Message& message, size_t paced_bytes) {
  const FleetMember* member = fleet_.find(holder);
  if (member && member->connection) {
    const Duration on_link = from_seconds(paced_bytes / scheduler_.fleet().link.bytes_per_s());
    if (!pacer_.holds(holder, on_link)) return write(holder, *member->connection, message);
    return pacer_.add(holder, on_link,
                      [this, holder, to = member->connection, message] { write(holder, *to, message); });
  }
  if (member && member->is_being_dialled()) return lines_[holder].waiting.push_back(std::make_unique<Message>(message));
  lines_[holder] = {};
}

void FrameService::write(HolderId holder, Connection& to, const Protobuf& message) {
  to.send(message, Lane::frame);
  if (!dynamic_cast<const wire::Order*>(&message)) return;
  lines_[holder].receipts.note_written(Clock::now());
  note_receipts(holder);
}

void FrameService::note_receipts(HolderId holder) {
  scheduler_.fleet().holders()[holder].unconfirmed_from = lines_[holder].receipts.unconfirmed_from();
}

// A silence counts only while the gateway itself runs, and its link has room.
void FrameService::note_silences(Time now) {
  if (now < silences_noted_ + kSilenceCheck) return;
  FleetModel& model = scheduler_.fleet();
  const bool has_stalled = now - std::exchange(silences_noted_, now) > kIdleTick + 2 * kSilenceCheck;
  if (has_stalled || model.link.is_full(now) || model.link.is_congested(now)) listening_since_ = now;
  for (size_t id = 0; id < lines_.size(); ++id) {
    HolderModel& holder = model.holders()[id];
    const Duration on_link = from_seconds(kBytesBetweenWords * holder.link_s_per_byte);
    const Time since =
        model.heard_until(now) - on_link - lines_[id].receipts.telling_silence(holder.round_trip + on_link, now);
    const bool has_no_news = std::max(holder.last_heard, listening_since_) < since;
    const FleetMember* member = has_no_news ? fleet_.find(static_cast<HolderId>(id)) : nullptr;
    holder.is_silent =
        member && member->connection && member->connection->last_heard() < since && lines_[id].receipts.have_all_left();
  }
}

void FrameService::compose(FrameId frame, Picture picture) {
  note_timing("picture frame={} pass={} grid={} added_error={:.2f} cut={:d}", frame, picture.pass,
              int{picture.cuts.grid}, picture.added_error, picture.has_timeouts);
  sharing_.note_composing(frame, picture);
  const FrameHandle handle = FrameHandle::of(scheduler_, frame).value();
  // What keeps it from more detail is told when it leaves, since holders can fall silent after a sketch.
  std::function<LimitedBy()> limit;
  if (picture.manifest.limited_by) limit = handle.limit_on(picture);
  picture.manifest.limited_by.reset();
  const auto done = [this, frame, limit](Png png, std::shared_ptr<const PngParts> parts) {
    if (limit) {
      png.assemble = [parts, limit](bool final) {
        return parts->assemble(std::string(json_start(final)) + json_of_limit(limit()) + ',');
      };
    }
    sharing_.composed(frame, std::move(png), std::move(parts), Clock::now());
  };
  workers_for(handle.timestep()).composer.compose(frame, std::move(picture), handle.ending(), done);
}

void FrameService::note_stall(Time now) {
  if (now - scheduler_.fleet().heard_until(now) > kShortestStall) stalled_ = now;
}

// A verdict that has had to wait for this does not wait for the next tick too.
void FrameService::read_on() {
  node_.endpoint().when_all_is_read([this](Time until) {
    FleetModel& model = scheduler_.fleet();
    model.note_read(until);
    if (const Time now = Clock::now(); model.heard_until(now) == now && is_behind_) tick_timer_.cancel();
  });
}

void FrameService::tick() {
  const Time now = Clock::now();
  is_behind_ = scheduler_.frame_count() > 0 && scheduler_.fleet().heard_until(now) < now;
  if (is_behind_) note_stall(now);
  read_on();
  LinkModel& link = scheduler_.fleet().link;
  link.note_bytes(node_.endpoint().take_frame_bytes_heard(), Clock::now());
  if (link.is_congested(Clock::now())) fleet_.note_congestion();
  note_silences(Clock::now());
  scheduler_.tick(Clock::now());
  sharing_.tick(Clock::now());
  pacer_.release(scheduler_.pngs_sent_by(), Clock::now());
}

Async<> FrameService::keep_ticking() {
  Time measured = Clock::now();
  Duration used = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  while (true) {
    if (Clock::now() - measured >= kIdleTick) {
      const Duration before = std::exchange(used, cpu_time(CLOCK_THREAD_CPUTIME_ID));
      scheduler_.fleet().loop.note_busy(to_seconds(used - before));
      note_timing("gateway loop_cpu={:.4f} cpu={:.4f} link={:.0f}", to_seconds(used),
                  to_seconds(cpu_time(CLOCK_PROCESS_CPUTIME_ID)), link_bytes_per_s());
      measured = Clock::now();
    }
    tick_timer_.expires_after(scheduler_.frame_count() ? Scheduler::kTick : kIdleTick);
    co_await tick_timer_.async_wait(asio::as_tuple(asio::use_awaitable));
    tick();
  }
}

}  // namespace dlvr
