// Runs the real plans and the real CopyQueue against modelled holders and links, on a virtual clock. Blocks have their
// true size. A seed reproduces a run.
#pragma once

#include <cmath>
#include <random>

#include "common/base/check.h"
#include "gateway/placement/census.h"
#include "gateway/placement/copy_plan.h"
#include "gateway/placement/copy_progress.h"

namespace dlvr {

struct LinkScenario {
  int holders = 3000, sites = 6;
  int holders_with_data = holders;
  int timesteps = 16;              // Of 4,096 blocks.
  double narrowest_link = 12.5e6;  // In bytes a second, each way. They are spread evenly in the logarithm.
  double widest_link = 12.5e6;
  double site_uplink = HUGE_VAL;  // For all that a site's holders send.
  double job_time_scale = 1;      // Below 1, jobs report that they took less time, as those of small blocks do.
  double failing_share = 0;       // Of the jobs.
  uint64_t seed = 1;
};

class LinkSimulation {
 public:
  static constexpr double kCodedShare = 0.45;  // Of a block's floats.

  explicit LinkSimulation(const LinkScenario& scenario) : scenario_(scenario), random_(scenario.seed) {
    for (int id = 0; id < scenario.holders; ++id) {
      const double slowdown = std::pow(10, draw()) * 1.6;
      view.holders.push_back({.presence = HolderView::live, .settled = true, .group = id % scenario.sites});
      links.push_back(scenario.narrowest_link * std::pow(scenario.widest_link / scenario.narrowest_link, draw()));
      // Once data outgrows the caches, shares differ less than speeds do.
      view.holders.back().speed = std::pow(slowdown, -0.3);
      checked_bytes_per_s_.push_back(kCheckedBytesPerS / slowdown);
    }
    checking_until_.resize(scenario.holders);
    taking_.resize(scenario.holders);
    most_taken.resize(scenario.holders);
    for (int timestep = 0; timestep < scenario.timesteps; ++timestep) save(timestep);
  }

  // Until a plan finds nothing to do. Gives the time at which the last copy went on record.
  double run(const std::function<void(const CopyPlan&)>& on_plan = [](const CopyPlan&) {}) {
    const double began = now_;
    while (true) {
      view.running = queue_.take_snapshot().running();
      view.seed = random_();
      CopyPlan plan = plan_copies(view, filling_);
      advance(kPlanSeconds);
      queue_.replace(std::move(plan.backlog));
      for (size_t number = 0; number < queue_.backlog_size(); ++number) {
        if (const auto job = queue_.try_begin(number)) begin(*job);
      }
      progress.note_left(plan.bytes_left, queue_.running().size(), Time(from_seconds(now_)));
      on_plan(plan);
      if (plan.copies_to_make + plan.copies_to_move == 0 && flights_.empty()) return last_recorded_ - began;
      DLVR_CHECK(now_ < began + kLongestRunSeconds);
      advance(kRestSeconds);
    }
  }

  double now() const { return now_; }
  double coded_block_bytes() const { return kCodedShare * static_cast<double>(block_bytes(kGeometry)); }

  RepairView view;
  std::vector<double> links;    // By holder.
  std::vector<int> most_taken;  // By holder: the cubes that it has taken at one time.
  CopyProgress progress;
  uint64_t copies_made = 0, copies_wasted = 0;

 private:
  static constexpr Geometry kGeometry{.shape = {4096, 4096, 4096}, .block = 256};
  static constexpr int kMostCubesAtATime = 8;  // As docs/internals/placement.md says.
  static constexpr double kTickSeconds = 0.1, kPlanSeconds = 1, kRestSeconds = 3, kLongestRunSeconds = 5000;
  // Five round trips and the source's disk; a sync, a commit and a receipt.
  static constexpr double kSecondsBefore = 0.5, kSecondsAfter = 0.3;
  static constexpr double kCheckedBytesPerS = 250e6;  // By one whole core.

  struct Flight {
    enum Stage { asking, arriving, checking, recording, over };
    CopyQueue::Running job;
    Stage stage = asking;
    double until = 0, bytes_left = 0, began = 0;
  };

  double draw() { return std::uniform_real_distribution()(random_); }

  void save(uint32_t timestep) {
    std::vector<double> weights(scenario_.holders_with_data);
    for (size_t id = 0; id < weights.size(); ++id) weights[id] = view.holders[id].speed;
    std::discrete_distribution<HolderId> draw_holder(weights.begin(), weights.end());
    BlockTable& block_table = view.block_tables.emplace_back(TimestepKey{7, timestep}, kGeometry, 1);
    for (uint32_t number = 0; number < kGeometry.block_count() / kPageBlocks; ++number) {
      ReplicasPage page{std::vector<Fingerprint>(kPageBlocks, 5), std::vector<Replicas>(kPageBlocks)};
      for (Replicas& replicas : page.replicas) {
        while (!spans_three_sites(replicas)) std::ranges::generate(replicas, [&] { return draw_holder(random_); });
      }
      block_table.merge(number, page.encode(), 1);
    }
  }

  bool spans_three_sites(const Replicas& replicas) const {
    const auto site = [&](int place) { return view.holder(replicas[place]).group; };
    return site(0) != site(1) && site(1) != site(2) && site(0) != site(2);
  }

  void begin(CopyQueue::Running job) {
    most_taken[job->target] = std::max(most_taken[job->target], ++taking_[job->target]);
    DLVR_CHECK(taking_[job->target] <= kMostCubesAtATime);
    flights_.push_back(
        {job, Flight::asking, now_ + kSecondsBefore, kCodedShare * static_cast<double>(job->bytes), now_});
  }

  void advance(double seconds) {
    for (int tick = 0; tick < std::lround(seconds / kTickSeconds); ++tick) {
      now_ += kTickSeconds;
      carry_bytes();
      for (size_t n = 0; n < flights_.size(); ++n) step(n);
      std::erase_if(flights_, [](const Flight& flight) { return flight.stage == Flight::over; });
    }
  }

  // Each link is shared evenly among its flows. What some cannot use goes to the others, twice over.
  void carry_bytes() {
    std::vector<double> room = links;
    room.insert(room.end(), links.begin(), links.end());
    room.resize(room.size() + scenario_.sites, scenario_.site_uplink);
    for (double& bytes : room) bytes *= kTickSeconds;
    const auto path_of = [&](const Flight& flight) {
      const size_t source = flight.job->sources[0], target = flight.job->target;
      return std::array{source, links.size() + target, 2 * links.size() + view.holders[source].group};
    };
    std::vector<Flight*> flowing;
    flowing.reserve(flights_.size());
    for (Flight& flight : flights_) flowing.push_back(&flight);
    for (int round = 0; round < 3; ++round) {
      std::erase_if(flowing, [&](const Flight* flight) {
        return flight->stage != Flight::arriving || flight->bytes_left <= 0 ||
               std::ranges::any_of(path_of(*flight), [&](size_t link) { return room[link] < 1; });
      });
      std::vector<int> flows(room.size());
      for (const Flight* flight : flowing) {
        for (const size_t link : path_of(*flight)) ++flows[link];
      }
      const std::vector<double> before = room;
      for (Flight* flight : flowing) {
        double bytes = flight->bytes_left;
        for (const size_t link : path_of(*flight)) bytes = std::min(bytes, before[link] / flows[link]);
        for (const size_t link : path_of(*flight)) room[link] -= bytes;
        flight->bytes_left -= bytes;
      }
    }
  }

  void step(size_t number) {
    Flight& flight = flights_[number];
    if (flight.stage == Flight::arriving ? flight.bytes_left > 0 : now_ < flight.until) return;
    const CopyQueue::Running job = flight.job;
    flight.stage = static_cast<Flight::Stage>(flight.stage + 1);
    if (flight.stage == Flight::checking) {
      const double seconds = kCodedShare * static_cast<double>(job->bytes) / checked_bytes_per_s_[job->target];
      flight.until = checking_until_[job->target] = std::max(checking_until_[job->target], now_) + seconds;
    } else if (flight.stage == Flight::recording) {
      const bool fails = draw() < scenario_.failing_share;
      flight.until = now_ + kSecondsAfter;
      if (fails) flight.stage = Flight::over;
      const auto took =
          fails ? std::nullopt : std::optional(from_seconds(scenario_.job_time_scale * (now_ - flight.began)));
      --taking_[job->target];
      for (const CopyQueue::Running next : queue_.release(job, took)) begin(next);
      if (fails) queue_.end(job);
    } else if (flight.stage == Flight::over) {
      record(*job);
      queue_.end(job);
    }
  }

  void record(const CopyJob& job) {
    BlockTable& block_table = view.block_tables[job.of.timestep];
    const BlockId block = job.blocks[0];
    if (block_table.replicas()[block] != job.replicas) return void(++copies_wasted);
    ReplicasPage page{std::vector<Fingerprint>(kPageBlocks, 5), std::vector<Replicas>(kPageBlocks)};
    std::ranges::copy(block_table.replicas().page(block / kPageBlocks), page.replicas.begin());
    page.replicas[block % kPageBlocks][job.place] = job.target;
    DLVR_CHECK(spans_three_sites(page.replicas[block % kPageBlocks]));
    block_table.merge(block / kPageBlocks, page.encode(), block_table.revision() + 1);
    progress.note_copied(1, job.bytes);
    ++copies_made;
    last_recorded_ = now_;
  }

  const LinkScenario scenario_;
  std::mt19937_64 random_;
  std::vector<double> checked_bytes_per_s_, checking_until_;  // By holder.
  std::vector<int> taking_;                                   // By holder: cubes that have begun and not yet arrived.
  CopyQueue queue_;
  std::set<HolderId> filling_;
  std::vector<Flight> flights_;
  double now_ = 0, last_recorded_ = 0;
};

}  // namespace dlvr
