#include "tools/days/days.h"

#include "common/base/check.h"
#include "common/node/config.h"
#include "gateway/placement/attendance.h"
#include "gateway/placement/census.h"
#include "gateway/placement/placement.h"
#include "gateway/placement/rebalance.h"
#include "gateway/placement/repair_plan.h"
#include "tools/days/machines.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr int kBlockEdge = 256, kSmallGridEdge = 8;
constexpr int64_t kStepsInDay = 24h / kDaysStep;
// Reinstatements move nothing, so they need not wait for the next step.
constexpr int kMostPlansInStep = 8;

class Days {
 public:
  explicit Days(const DaysScenario& scenario) : scenario_(scenario), machines_(scenario) {
    take_attendance();
    for (int n = 0; n < scenario.timesteps; ++n) load(scenario.grid_edge);
  }

  DayFigures run_day() {
    today_ = {};
    for (int64_t step = 0; step < kStepsInDay; ++step) {
      now_ += kDaysStep;
      machines_.step_to(now_);
      take_attendance();
      if (scenario_.loads && now_ % 12h == Duration()) load(kSmallGridEdge);
      count_live_copies();
      if (!scenario_.keeps_returned) sweep({});
      direct();
      sweep(view_.findings.spare.size() > 0 ? find_needs(view_).keeping : std::set<HolderId>());
    }
    take_stock();
    return today_;
  }

 private:
  // The truth: which holders have each block of a timestep on disk, or had when they died.
  using Disks = std::vector<std::vector<HolderId>>;

  const LoanedMachine& machine(HolderId id) const { return machines_.all()[id]; }

  void take_attendance() {
    const NodeConfig::Policy policy;
    const GracePeriods periods{from_seconds(policy.repair_grace_s), from_seconds(policy.part_time_grace_s)};
    records_.resize(machines_.all().size());
    view_.holders.resize(records_.size());
    for (size_t id = 0; id < records_.size(); ++id) {
      const LoanedMachine& one = machine(id);
      records_[id].set_part_time(scenario_.declared && one.leaves_at_night);
      if (scenario_.learns && one.last_absence >= shortest_telling_absence(periods)) {
        add_absence(records_[id], one.last_absence, now_ / 1ms);
      }
      const Attendance attendance(records_[id]);
      const bool is_gone = now_ - one.changed > attendance.grace(now_ / 1ms, periods);
      view_.holders[id] = {.presence = one.up    ? HolderView::live
                                       : is_gone ? HolderView::gone
                                                 : HolderView::absent,
                           .settled = one.up && now_ - one.changed > periods.usual,
                           .group = one.group,
                           .speed = one.speed,
                           .part_time = attendance.is_part_time(now_ / 1ms)};
    }
    view_.steady_homes = scenario_.wants_second_steady_home ? steady_homes_wanted(view_.holders) : 1;
    view_.day = now_ / 24h;
  }

  void load(int grid_edge) {
    const TimestepKey key{scenario_.seed, static_cast<uint32_t>(disks_.size())};
    const int edge = grid_edge * kBlockEdge;
    const Geometry geometry{.shape = {edge, edge, edge}, .block = kBlockEdge};
    std::vector<Candidate> up;
    for (size_t id = 0; id < view_.holders.size(); ++id) {
      const HolderView& holder = view_.holders[id];
      if (machine(id).up) up.push_back({static_cast<HolderId>(id), holder.group, holder.speed, 1e9, holder.part_time});
    }
    std::vector<Replicas> layout = make_layout(geometry.grid(), up, {}, seed_of(key, 0));
    view_.block_tables.emplace_back(key, geometry, 1);
    Disks& disks = disks_.emplace_back();
    for (BlockId block = 0; block < geometry.block_count(); ++block) {
      const Replicas replicas =
          usable_replicas(layout[block % layout.size()], up, seed_of(key, block)).value_or(Replicas());
      page_of({key, block}).replicas[block % kPageBlocks] = replicas;
      disks.emplace_back(replicas.begin(), replicas.end());
    }
    commit();
  }

  ReplicasPage& page_of(const Copy& copy) {
    const uint32_t number = copy.block / kPageBlocks;
    const auto [entry, is_new] = changed_pages_.try_emplace({copy.of.timestep, number});
    if (is_new) {
      const Paged<Replicas>& recorded = view_.block_tables[copy.of.timestep].replicas();
      const BlockId size = page_size(recorded.size(), number);
      entry->second = {std::vector<Fingerprint>(size, 1), std::vector<Replicas>(size)};
      std::ranges::copy(recorded.page(number), entry->second.replicas.begin());
    }
    return entry->second;
  }

  void commit() {
    for (const auto& [at, page] : std::exchange(changed_pages_, {})) {
      BlockTable& block_table = view_.block_tables[at.first];
      block_table.merge(at.second, page.encode(), block_table.revision() + 1);
    }
  }

  // Calls visit(timestep, block, homes, holders that have it).
  template <class Visit>
  void for_each_block(Visit visit) {
    for (const BlockTable& block_table : view_.block_tables) {
      Disks& disks = disks_[block_table.key().timestep];
      for (BlockId block = 0; block < disks.size(); ++block) {
        visit(block_table.key(), block, block_table.replicas()[block], disks[block]);
      }
    }
  }

  void count_live_copies() {
    std::array<uint64_t, 2> blocks_with{};
    for_each_block([&](const TimestepKey&, BlockId, const Replicas& homes, const std::vector<HolderId>&) {
      const size_t live = std::ranges::count_if(homes, [&](HolderId id) { return machine(id).up; });
      if (live < blocks_with.size()) ++blocks_with[live];
    });
    today_.most_unreadable = std::max(today_.most_unreadable, blocks_with[0]);
    today_.most_with_one_copy = std::max(today_.most_with_one_copy, blocks_with[1]);
  }

  void audit() {
    std::map<HolderId, std::vector<Copy>> spares;
    for_each_block([&](const TimestepKey& of, BlockId block, const Replicas& homes, const std::vector<HolderId>& have) {
      for (const HolderId id : have) {
        if (!is_home(homes, id) && machine(id).up) spares[id].push_back({of, block, id});
      }
    });
    view_.findings.spare = {};
    for (auto& [id, copies] : spares) view_.findings.spare.assign(id, std::move(copies));
  }

  // A spare copy goes only if its three homes are up to read theirs back.
  void sweep(const std::set<HolderId>& keeping) {
    for_each_block([&](const TimestepKey&, BlockId, const Replicas& homes, std::vector<HolderId>& have) {
      if (have.size() <= kCopies || !std::ranges::all_of(homes, [&](HolderId id) { return machine(id).up; })) return;
      today_.dropped += std::erase_if(
          have, [&](HolderId id) { return !is_home(homes, id) && machine(id).up && !keeping.contains(id); });
    });
  }

  void direct() {
    sent_.assign(view_.holders.size(), false);
    received_.assign(view_.holders.size(), false);
    audit();
    for (int plans = 0; plans < kMostPlansInStep; ++plans) {
      view_.seed = scramble(scenario_.seed + now_.count() + plans);
      RepairPlan plan = plan_repair(view_);
      if (plan.copies_to_make == 0) plan.jobs = plan_rebalance(view_, filling_).jobs;
      const uint64_t reinstated = today_.reinstated;
      for (const CopyJob& job : plan.jobs) carry_out(job);
      if (changed_pages_.empty()) return;
      commit();
      audit();
      if (today_.reinstated == reinstated) return;
    }
  }

  void carry_out(const CopyJob& job) {
    DLVR_CHECK(job.blocks.size() == 1 && machine(job.target).up);
    std::vector<HolderId>& have = disks_[job.of.timestep][job.blocks[0]];
    if (std::ranges::count(have, job.target) > 0) {
      ++today_.reinstated;
    } else {
      const auto source = std::ranges::find_if(job.sources, [&](HolderId id) { return !sent_[id]; });
      if (source == job.sources.end() || received_[job.target]) return;
      DLVR_CHECK(machine(*source).up && std::ranges::count(have, *source) > 0);
      sent_[*source] = received_[job.target] = true;
      have.push_back(job.target);
      ++today_.copied;
    }
    Replicas& homes = page_of({job.of, job.blocks[0]}).replicas[job.blocks[0] % kPageBlocks];
    DLVR_CHECK(homes == job.replicas);
    homes[job.place] = job.target;
  }

  void take_stock() {
    today_.part_time_holders = static_cast<int>(std::ranges::count_if(view_.holders, &HolderView::part_time));
    for_each_block([&](const TimestepKey&, BlockId, const Replicas& homes, const std::vector<HolderId>& have) {
      std::set<int> groups;
      for (const HolderId id : homes) {
        if (std::ranges::count(have, id) > 0) groups.insert(machine(id).group);
        today_.on_leavers += machine(id).leaves_at_night;
      }
      ++today_.blocks;
      today_.unsafe += groups.size() < kCopies;
      today_.short_by_deaths += std::ranges::any_of(homes, [&](HolderId id) { return machine(id).dead; });
    });
  }

  const DaysScenario scenario_;
  LoanedMachines machines_;
  Duration now_{};
  std::vector<record::Holder> records_;
  RepairView view_;
  std::set<HolderId> filling_;
  std::vector<Disks> disks_;                                             // By timestep.
  std::map<std::pair<uint32_t, uint32_t>, ReplicasPage> changed_pages_;  // By timestep and number.
  std::vector<bool> sent_, received_;                                    // In this step.
  DayFigures today_;
};

}  // namespace

std::vector<DayFigures> simulate_days(const DaysScenario& scenario) {
  Days days(scenario);
  std::vector<DayFigures> figures(scenario.days);
  for (DayFigures& day : figures) day = days.run_day();
  return figures;
}

}  // namespace dlvr
