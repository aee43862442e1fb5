#include "gateway/frame_service.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/post.hpp>
#include <spdlog/spdlog.h>

#include <random>

#include "base/machine.h"
#include "base/parallel.h"
#include "composite/compose.h"
#include "protocol/convert.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleTick = 100ms;

// A gateway that has just started waits this long, at most, to reach the holders before it plans without them.
constexpr Duration kDialPatience = 400ms;

int thread_count(int most) { return std::clamp<int>(usable_cores(), 2, most); }

std::string to_png(const Picture& picture) {
  const Time start = Clock::now();
  std::vector<Layer> layers;
  layers.reserve(picture.parts.size());
  for (const PackedPart& part : picture.parts) layers.push_back({*part.packed, part.stripes});
  const auto in_parallel = [](int count, const std::function<void(int)>& job) {
    for_each_in_parallel(count, thread_count(6), job);
  };
  std::string png = compose_png(picture.manifest.request.view, layers, to_json_text(picture.manifest), in_parallel);
  spdlog::debug("{}; composed in {} ms", describe(picture), (Clock::now() - start) / 1ms);
  return png;
}

bool is_being_dialled(const FleetMember* member) {
  return !member->connection && member->liveness == Liveness::quiet && Clock::now() < member->since + kDialPatience;
}

}  // namespace

class FrameService::Stream : public FrameStream {
 public:
  Stream(FrameService& service, const std::string& user, FrameSink& sink)
      : service_(service), id_(service.scheduler_.open(user, sink, Clock::now())) {}
  ~Stream() override { service_.scheduler_.close(id_); }

  void request(FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq, Time arrived) override {
    service_.scheduler_.request(id_, std::move(request), std::move(timestep), seq, arrived, Clock::now());
    service_.tick_timer_.cancel();
  }

 private:
  FrameService& service_;
  const StreamId id_;
};

FrameService::FrameService(Node& node)
    : node_(node),
      fleet_(node.fleet()),
      scheduler_(*this, parse_policy(node.config().policy.schedule), std::random_device()()),
      link_probe_(node, scheduler_),
      tick_timer_(node.loop()),
      workers_(thread_count(16)) {
  watch_fleet();
  add_metrics(node.metrics());
  node.router().on<wire::Report>(Role::holder,
                                 [this](Incoming<wire::Report> in) { take_report(*in.from, std::move(in.message)); });
  spawn(node.loop(), keep_ticking());
}

std::unique_ptr<FrameStream> FrameService::open(const std::string& user, FrameSink& sink) {
  return std::make_unique<Stream>(*this, user, sink);
}

void FrameService::watch_fleet() {
  FleetModel& model = scheduler_.fleet();
  fleet_.on_connect([this](const FleetMember& member) { note_standing(member); });
  fleet_.on_disconnect([this, &model](const FleetMember& member) {
    model.set_holder(member.id, member.name, Standing::failed, member.round_trip);
    model.remove_regions(member.id);
    scheduler_.lose(member.id, Clock::now());
    encoders_.erase(member.id);
    transits_.erase(member.id);
  });
  fleet_.on_liveness([this](const FleetMember& member) {
    note_standing(member);
    if (member.liveness == Liveness::failed) scheduler_.lose(member.id, Clock::now());
  });
  fleet_.on_load([this, &model](const FleetMember& member) {
    note_standing(member);
    model.note_load(member.id, from_wire(member.load), Clock::now());
  });
  fleet_.on_regions([&model](const FleetMember& member, const wire::Regions& regions) {
    for (const wire::RegionKey& key : regions.removed()) model.remove_region(from_wire(key), member.id);
    for (const wire::RegionKey& key : regions.added()) model.add_region(from_wire(key), member.id);
  });
}

void FrameService::add_metrics(Metrics& metrics) {
  const FleetModel& model = scheduler_.fleet();
  const WorkTotals& totals = scheduler_.totals();
  metrics.gauge("dlvr_frames_under_way", "Requests that have not ended.", [this] { return scheduler_.frame_count(); });
  metrics.gauge("dlvr_fleet_speed", "The effort a second of all live holders.", [&model] { return model.capacity(); });
  metrics.gauge("dlvr_fleet_backlog_seconds", "Holders' usual wait.", [&model] { return model.usual_backlog_s(); });
  metrics.gauge("dlvr_link_bytes_per_second", "As measured.", [&model] { return model.link.bytes_per_s(); });
  metrics.gauge("dlvr_effort_ordered", "Effort asked of holders.", [&totals] { return totals.ordered; });
  metrics.gauge("dlvr_effort_hedged", "Of that, for second tries and backups.", [&totals] { return totals.hedged; });
}

void FrameService::note_standing(const FleetMember& member) {
  const Standing standing = !member.connection || member.liveness == Liveness::failed ? Standing::failed
                            : member.liveness == Liveness::live                       ? Standing::well
                                                                                      : Standing::doubtful;
  scheduler_.fleet().set_holder(member.id, member.name, standing, member.round_trip);
}

void FrameService::take_report(const Connection& from, wire::Report report) {
  const FleetMember* member = fleet_.find(from);
  if (!member) return;
  const Time now = Clock::now();
  fleet_.note_load(member->id, report.load());
  scheduler_.fleet().note_load(member->id, from_wire(report.load()), now);
  TaskResult result = from_wire(std::move(*report.mutable_result()));
  const Duration delay = transits_[member->id].delay_of(std::chrono::microseconds(report.sent_us()), now);
  scheduler_.fleet().link.note_answer(member->id, result.packed.size(), delay, now);
  const View* view = scheduler_.view_of(result.frame);
  if (view && !is_well_formed(result.packed, view->width, view->height)) {
    spdlog::warn("{} sent a malformed partial image", member->name);
    result = {result.frame, result.task, ResultKind::absent};
  }
  scheduler_.take(member->id, std::move(result), now);
}

void FrameService::line_up(FrameId frame, const View& view, const ReadyTimestep& timestep) {
  spawn(node_.loop(), line_up_when_connected(frame, view, timestep.facts));
}

Async<> FrameService::line_up_when_connected(FrameId frame, View view, std::shared_ptr<const TimestepFacts> facts) {
  const Time patience_ends = Clock::now() + kDialPatience;
  const auto rank = [&] { return std::make_shared<const Lineup>(*facts, view); };
  std::shared_ptr<const Lineup> lineup = co_await run_on(workers_, rank);
  while (Clock::now() < patience_ends && std::ranges::any_of(fleet_.members(), is_being_dialled)) {
    co_await sleep_for(10ms);
  }
  // Events may have to name a holder that has never answered.
  for (const FleetMember* member : fleet_.members()) {
    if (!member->connection) note_standing(*member);
  }
  scheduler_.lined_up(frame, std::move(lineup), Clock::now());
}

// Cancels share the lane with orders, so that none overtakes what it cancels.
void FrameService::order(HolderId holder, const Order& order) {
  const FleetMember* member = fleet_.find(holder);
  if (member && member->connection) member->connection->send(encoders_[holder].encode(order), Lane::frame);
}

void FrameService::cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) {
  const FleetMember* member = fleet_.find(holder);
  if (!member || !member->connection) return;
  wire::Cancel message;
  message.set_frame(frame);
  message.mutable_tasks()->Add(tasks.begin(), tasks.end());
  member->connection->send(message, Lane::frame);
}

void FrameService::compose(FrameId frame, Picture picture) {
  asio::post(workers_, [this, frame, picture = std::move(picture)] {
    asio::post(node_.loop(), [this, frame, final = picture.manifest.final, png = to_png(picture)]() mutable {
      scheduler_.composed(frame, final, std::move(png), Clock::now());
    });
  });
}

Async<> FrameService::keep_ticking() {
  while (true) {
    tick_timer_.expires_after(scheduler_.frame_count() ? Scheduler::kTick : kIdleTick);
    co_await tick_timer_.async_wait(asio::as_tuple(asio::use_awaitable));
    scheduler_.tick(Clock::now());
  }
}

}  // namespace dlvr
