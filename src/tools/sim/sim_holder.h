#pragma once

#include "holder/queue/draw_queue.h"
#include "holder/queue/load_news.h"
#include "tools/sim/sim_disk.h"
#include "tools/sim/world.h"

namespace dlvr {

class SimGateway;

// A holder's real queue and cache, with modelled drawing, disk, link and faults.
class SimHolder {
 public:
  SimHolder(SimWorld& world, HolderId id, std::deque<SimGateway>& gateways);

  void take_order(Requester gateway, Order order, double bytes);
  void take_cancel(Requester gateway, FrameId frame, std::vector<TaskId> tasks);

  void start();
  void kill();
  void slow(double factor) { further_ = factor; }
  void stall(double seconds);
  void lose_copies() { lost_share_ = 0.3; }

  double busy_s() const { return busy_s_; }
  double messages() const { return messages_; }
  double bytes_read() const { return bytes_read_; }
  const DrawTotals& totals() const { return queue_.totals(); }

 private:
  // Happens unless the holder is killed first, and waits for the end of a stall.
  void at(Time when, std::function<void()> action);
  void tell_gateways(double delay_s, const std::function<void(SimGateway&)>& tell);
  void tell_load();
  double speed() const;
  double slowdown() const { return world_.scenario.core_effort_per_s / speed(); }
  double share_needed(const Job& job, const BrickKey& key) const;
  void warm(bool at_once);
  void beat();
  void work();
  void take_turn();
  double draw(Slice& slice);
  void take_read_step();
  ReadStep read();
  Time use_processor(double seconds);
  void pay_for_messages(double count);
  bool lacks(BlockId corner);
  void answer();

  SimWorld& world_;
  const HolderId id_;
  std::deque<SimGateway>& gateways_;
  BrickCache brick_cache_;
  SimDisk disk_{world_.scenario, brick_cache_, std::bind_front(&SimHolder::share_needed, this)};
  DrawQueue queue_{1, brick_cache_, std::bind_front(&SimDisk::look_up, &disk_)};
  LoadNews news_;
  SimPipe in_, out_;
  double further_ = 1, lost_share_ = 0, busy_s_ = 0, bytes_read_ = 0;
  double messages_ = 0, message_s_ = 0;  // The second, since the last turn ended.
  uint64_t life_ = 0;                    // Odd while it runs.
  bool drawing_ = false;
  std::optional<ReadStep> reading_;
  Time stalled_until_, last_measured_, processor_free_at_;
};

}  // namespace dlvr
