#pragma once

#include "common/protocol/task_blocks.h"
#include "gateway/schedule/scheduler.h"
#include "tools/sim/fair_link.h"
#include "tools/sim/sim_holder.h"
#include "tools/sim/sim_processor.h"

namespace dlvr {

// What a task truly takes.
struct Expense {
  double effort = 0, pixels = 0;
};

// What a client learns from a frame. It travels at the head of the bytes that stand for the PNG.
struct SimFrame {
  std::array<size_t, kLevels> blocks{};
  size_t missing = 0, excused = 0;
  double error = 0, floor_error = 0;  // The mean squared errors that the score expects of these levels, and of level 3.
};

// The real scheduler, with modelled links and processor time. It checks every picture against its manifest, and every
// event against what really happened.
class SimGateway : private SchedulerHost {
 public:
  SimGateway(SimWorld& world, int index, std::deque<SimHolder>& holders);

  Scheduler& scheduler() { return scheduler_; }
  int group() const { return index_ % world_.scenario.groups; }
  FairLink& link_out() { return out_; }
  double bytes_in() const { return bytes_in_; }
  double loop_s() const { return loop_.used_s(); }
  double workers_s() const { return workers_.used_s(); }

  // Happens once the loop has done what it has in hand, and these seconds of work.
  void on_loop(double seconds, std::function<void()> action) {
    world_.timeline.at(loop_.use(seconds), std::move(action));
  }

  void connected(HolderId holder);
  void set_standing(HolderId holder, Standing standing);
  void note_load(HolderId holder, const HolderLoad& load);
  void take(HolderId holder, const HolderLoad& load, TaskResult result, Duration delay);
  Expense expense(const Job& job) const;
  // Of a block's tiles, by the frame's view.
  double share_seen(FrameId frame, const DrawnBlock& block) const;

 private:
  struct Truth {
    Rank rank_of(const DrawnBlock& block) const {
      return block.box.is_part() ? rank_of_part.at({block.id, part_of(block.box)}) : rank_of_block[block.id];
    }

    std::shared_ptr<const RankedView> ranked_view;
    std::vector<Rank> rank_of_block;
    std::map<std::pair<BlockId, Part>, Rank> rank_of_part;
    std::multimap<HolderId, Task> sent;
  };

  void rank(FrameId frame, const View& view, const ReadyTimestep& timestep) override;
  void plan(FrameId frame, std::shared_ptr<Planning> planning) override;
  void order(HolderId holder, const Order& order) override;
  void cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) override;
  void compose(FrameId frame, Picture picture) override;

  void tick();
  void send(HolderId holder, double bytes, std::function<void()> arrive);
  void check_parts(FrameId frame, const Picture& picture, const Truth& truth);
  void check_truth_of(const Event& event, uint32_t timestep, const Truth& truth);

  SimWorld& world_;
  const int index_;
  std::deque<SimHolder>& holders_;
  Scheduler scheduler_;
  FairLink in_, out_;
  SimProcessor loop_{world_.timeline, 1}, workers_{world_.timeline, world_.scenario.gateway_cores};
  Time loop_measured_;
  double loop_measured_s_ = 0, bytes_in_ = 0;
  std::map<FrameId, Truth> truths_;
};

}  // namespace dlvr
