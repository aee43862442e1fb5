#include "tools/sim/sim_gateway.h"

#include <fmt/core.h>

#include <bit>
#include <cmath>

#include "common/volume/effort.h"
#include "tools/sim/receipt.h"
#include "tools/verify/manifest_checks.h"

namespace dlvr {
namespace {

// Measured on real gateways.
constexpr double kRankSecondsPerBlock = 4e-7, kComposeSecondsPerPixel = 60e-9, kComposeSecondsPerByte = 4e-9;
constexpr double kPlanSeconds = 2e-3;
// Of the loop.
constexpr double kLoadSeconds = 32e-6, kOrderSeconds = 70e-6, kResultSeconds = 40e-6, kResultSecondsPerByte = 1e-9;
constexpr double kSnapshotSeconds = 2e-4, kTickSecondsPerFrame = 50e-6;
constexpr Duration kLoopMeasureInterval = std::chrono::milliseconds(100);
constexpr double kSketchBytesPerPixel = 0.45, kPngBytesPerPixel = 0.75, kOrderBytes = 250, kTaskBytes = 120;

RayGrid grid_of(const RankedView& ranked_view, const std::optional<Size>& fewer_rays) {
  RayGrid grid = 0;
  while (ranked_view.fewer_rays(grid) != fewer_rays) ++grid;
  return grid;
}

}  // namespace

SimGateway::SimGateway(SimWorld& world, int index, std::deque<SimHolder>& holders)
    : world_(world),
      index_(index),
      holders_(holders),
      scheduler_(*this, world.scenario.policy, scramble(world.scenario.traffic.seed) + index),
      in_(world.timeline, world.scenario.gateway_mbit * 125e3),
      out_(world.timeline, in_.bytes_per_s()) {
  const double fleet_bytes_per_s = world.scenario.holders * world.scenario.link_mbit * 125e3;
  scheduler_.fleet().link.set_peak(0.9 * world.scenario.flattery * std::min(in_.bytes_per_s(), fleet_bytes_per_s));
  world.timeline.after(0, [this] { tick(); });
}

void SimGateway::tick() {
  const Time now = world_.timeline.now();
  if (now >= loop_measured_ + kLoopMeasureInterval) {
    scheduler_.fleet().loop.note_busy(loop_s() - std::exchange(loop_measured_s_, loop_s()));
    loop_measured_ = now;
  }
  scheduler_.tick(now);
  std::erase_if(truths_, [this](const auto& entry) { return scheduler_.has_ended(entry.first); });
  world_.timeline.after(to_seconds(Scheduler::kTick),
                        [this] { on_loop(kTickSecondsPerFrame * scheduler_.frame_count(), [this] { tick(); }); });
}

void SimGateway::connected(HolderId holder) {
  set_standing(holder, Standing::well);
  scheduler_.fleet().set_group(holder, std::to_string(world_.machines[holder].group));
  for (const RegionKey& region : world_.machines[holder].regions) scheduler_.fleet().add_region(region, holder);
}

void SimGateway::set_standing(HolderId holder, Standing standing) {
  const SimMachine& machine = world_.machines[holder];
  scheduler_.fleet().set_holder(holder, machine.name, standing,
                                from_seconds(2 * world_.one_way_s(group(), machine.group)));
  scheduler_.fleet().holders()[holder].is_silent = standing != Standing::well;
  if (standing == Standing::failed) scheduler_.lose(holder, world_.timeline.now());
}

void SimGateway::note_load(HolderId holder, const HolderLoad& load) {
  loop_.use(kLoadSeconds);
  scheduler_.fleet().note_load(holder, load, world_.timeline.now());
}

void SimGateway::take(HolderId holder, const HolderLoad& load, TaskResult result, Duration delay) {
  bytes_in_ += result.packed.size();
  const double bytes = result.packed.size();
  auto handle = [this, holder, load, due = world_.timeline.now() - delay, result = std::move(result)]() mutable {
    const Time now = world_.timeline.now();
    scheduler_.fleet().note_load(holder, load, now);
    scheduler_.fleet().link.note_bytes(result.packed.size(), now);
    scheduler_.fleet().link.note_queue(holder, now - due, now);
    scheduler_.fleet().link.note_answer(holder, result.packed.size(), now - due, now);
    scheduler_.take(holder, std::move(result), now);
  };
  in_.carry(&holders_[holder], bytes, [this, bytes, handle = std::move(handle)]() mutable {
    on_loop(kResultSeconds + kResultSecondsPerByte * bytes, std::move(handle));
  });
}

Expense SimGateway::expense(const Job& job) const {
  const auto truth = truths_.find(job.frame);
  const Task& task = job.task;
  if (truth == truths_.end()) return {task.effort, 0};
  const RankedView& ranked_view = *truth->second.ranked_view;
  const RayGrid grid = grid_of(ranked_view, job.subject->view.fewer_rays);
  Expense expense;
  int blocks = 0;
  for_each_drawn_block(world_.geometry, task, [&](const DrawnBlock& drawn) {
    const Rank rank = truth->second.rank_of(drawn);
    const RankedBlock& block = ranked_view.ranking()[rank];
    const auto [first, end] = ranked_view.stripes_in(grid, block.first_stripe, block.end_stripe);
    int stripes = 0;
    for (int stripe = first; stripe < end; ++stripe) stripes += (task.stripes & stripe_bit(stripe)) != 0;
    const double part = static_cast<double>(stripes) / std::max(end - first, 1);
    expense.effort += part * ranked_view.estimate(rank, grid).effort[drawn.level];
    expense.pixels += part * ray_share(grid) * block.pixels;
    ++blocks;
  });
  expense.pixels /= std::cbrt(blocks);
  expense.effort += kEffortPerPixel * expense.pixels;
  return expense;
}

double SimGateway::share_seen(FrameId frame, const DrawnBlock& block) const {
  const auto truth = truths_.find(frame);
  return truth == truths_.end() ? 1 : truth->second.ranked_view->ranking()[truth->second.rank_of(block)].seen;
}

void SimGateway::rank(FrameId frame, const View& view, const ReadyTimestep& timestep) {
  Truth& truth = truths_[frame];
  truth.ranked_view = std::make_shared<const RankedView>(*timestep.facts, view);
  truth.rank_of_block.resize(world_.geometry.block_count());
  for (Rank rank = 0; rank < truth.ranked_view->ranking().size(); ++rank) {
    const RankedBlock& block = truth.ranked_view->ranking()[rank];
    (block.part == kWholeBlock ? truth.rank_of_block[block.id] : truth.rank_of_part[{block.id, block.part}]) = rank;
  }
  const Time ranked = workers_.use(1e-3 + kRankSecondsPerBlock * world_.geometry.block_count());
  world_.timeline.at(ranked, [this, frame, ranked_view = truth.ranked_view] {
    on_loop(0, [=, this] { scheduler_.ranked(frame, ranked_view, world_.timeline.now()); });
  });
}

void SimGateway::plan(FrameId frame, std::shared_ptr<Planning> planning) {
  planning->run();
  world_.timeline.at(workers_.use(kPlanSeconds), [this, frame, planning] {
    on_loop(kSnapshotSeconds, [=, this] { scheduler_.planned(frame, *planning, world_.timeline.now()); });
  });
}

void SimGateway::send(HolderId holder, double bytes, std::function<void()> arrive) {
  auto travel = [this, holder, arrive = std::move(arrive)]() mutable {
    world_.timeline.after(world_.one_way_s(group(), world_.machines[holder].group), std::move(arrive));
  };
  on_loop(kOrderSeconds, [this, holder, bytes, travel = std::move(travel)]() mutable {
    out_.carry(&holders_[holder], bytes, std::move(travel));
  });
}

void SimGateway::order(HolderId holder, const Order& order) {
  for (const Task& task : order.tasks) truths_.at(order.frame).sent.emplace(holder, task);
  const double bytes = kOrderBytes + kTaskBytes * order.tasks.size();
  send(holder, bytes, [this, holder, order = order, bytes]() mutable {
    holders_[holder].take_order(index_, std::move(order), bytes);
  });
}

void SimGateway::cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) {
  send(holder, 4.0 * tasks.size(),
       [this, holder, frame, tasks] { holders_[holder].take_cancel(index_, frame, tasks); });
}

void SimGateway::compose(FrameId frame, Picture picture) {
  const Manifest& manifest = picture.manifest;
  const Truth& truth = truths_.at(frame);
  check_listing(manifest, world_.geometry.block_count(), world_.violations);
  check_parts(frame, picture, truth);
  for (const Event& event : manifest.events) check_truth_of(event, manifest.request.timestep, truth);

  SimFrame seen{.excused = check_order_rule(manifest, world_.violations)};
  const RayGrid grid = grid_of(*truth.ranked_view, manifest.fewer_rays);
  for (Rank rank = 0; rank < manifest.levels.size(); ++rank) {
    const Level level = manifest.levels[rank];
    ++(level == kMissing ? seen.missing : seen.blocks[level]);
    const RankedBlock& block = truth.ranked_view->ranking()[rank];
    seen.error += level == kMissing ? block.missing_error : truth.ranked_view->estimate(rank, grid).error[level];
    seen.floor_error += block.error[kCoarsest];
  }
  if (world_.scenario.trace) {
    fmt::print("{:.0f} ms, gateway {}, error {:.1f}, {} missing, {} excused, {}\n", world_.timeline.now_ms(), index_,
               seen.error, seen.missing, seen.excused, picture.summary);
  }
  const double pixels = manifest.request.view.width * manifest.request.view.height;
  std::string png(sizeof(seen) + (picture.cuts.is_coarsest() ? kSketchBytesPerPixel : kPngBytesPerPixel) * pixels, 0);
  std::memcpy(png.data(), &seen, sizeof(seen));
  double seconds = 1e-3 + kComposeSecondsPerPixel * pixels;
  for (const PackedPart& part : picture.parts) seconds += kComposeSecondsPerByte * part.packed->size();
  const Png made{png.size(), [png](bool) { return png; }, truth.ranked_view->marks().back().error[grid][0]};
  world_.timeline.at(workers_.use_all(seconds), [this, frame, made] {
    on_loop(0, [=, this] { scheduler_.composed(frame, made, world_.timeline.now()); });
  });
}

// Every stripe of every drawn block is in the picture once, from this view, at the manifest's level.
void SimGateway::check_parts(FrameId frame, const Picture& picture, const Truth& truth) {
  const Manifest& manifest = picture.manifest;
  const auto fail = [&](const char* what) {
    world_.violations.push_back({"picture", fmt::format("frame {}: {}", frame, what)});
  };
  std::map<TaskId, const Task*> tasks;
  for (const auto& [holder, task] : truth.sent) tasks[task.id] = &task;
  // The tasks of one partial image share their levels.
  std::map<const std::vector<Level>*, std::pair<const Task*, StripeMask>> drawn;
  for (const PackedPart& part : picture.parts) {
    for (const Receipt& receipt : Receipt::all_in(*part.packed)) {
      if (receipt.frame != frame || receipt.timestep != manifest.request.timestep || receipt.rays != manifest.rays())
        return fail("a part of another view");
      const Task* task = tasks.at(receipt.task);
      StripeMask& stripes = drawn.try_emplace(task->levels.get(), task, 0).first->second.second;
      if (stripes & receipt.stripes & part.stripes) fail("a part is drawn twice");
      stripes |= receipt.stripes & part.stripes;
    }
  }
  const RayGrid grid = grid_of(*truth.ranked_view, manifest.fewer_rays);
  std::vector<Level> levels(manifest.levels.size(), kMissing);
  bool lacks_stripe = false, repeats_block = false;
  for (const auto& entry : drawn) {
    for_each_drawn_block(world_.geometry, *entry.second.first, [&](const DrawnBlock& one) {
      const Rank rank = truth.rank_of(one);
      repeats_block |= std::exchange(levels[rank], one.level) != kMissing;
      const RankedBlock& block = truth.ranked_view->ranking()[rank];
      const auto [first, end] = truth.ranked_view->stripes_in(grid, block.first_stripe, block.end_stripe);
      for (int stripe = first; stripe < end; ++stripe) lacks_stripe |= !(entry.second.second & stripe_bit(stripe));
    });
  }
  if (lacks_stripe) fail("a stripe is lacking");
  if (repeats_block) fail("a block is drawn twice");
  if (levels != manifest.levels) fail("the parts have other levels than the manifest");
}

void SimGateway::check_truth_of(const Event& event, uint32_t timestep, const Truth& truth) {
  const HolderId holder = std::stoi(event.holder.substr(1));
  const auto [first, last] = truth.sent.equal_range(holder);
  std::set<std::pair<BlockId, Part>> asked;
  for (auto sent = first; sent != last && event.sent_ms; ++sent) {
    for_each_drawn_block(world_.geometry, sent->second, [&](const DrawnBlock& block) {
      if (block.level == event.level) asked.emplace(block.id, part_of(block.box));
    });
  }
  for (size_t n = 0; n < event.blocks.size(); ++n) {
    const BlockId block = event.blocks[n];
    const bool is_true = world_.holds(holder, timestep, block, event.part(n), event.level) &&
                         (event.sent_ms ? asked.contains({block, event.part(n)}) : event.kind == EventKind::failure) &&
                         (event.kind == EventKind::timeout || world_.machines[holder].ever_failed);
    if (!is_true)
      world_.violations.push_back({"order.event", fmt::format("{} is blamed for block {}", event.holder, block)});
  }
}

}  // namespace dlvr
