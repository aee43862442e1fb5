// What a holder tells one gateway of its load and its results, in as few messages and bytes as will do.
#pragma once

#include <optional>

#include "common/protocol/work_wire.h"

namespace dlvr {

// A holder has hundreds of large bricks and few come or go between two messages, so only the changes are sent. Each
// end of a connection keeps one of these, and the messages between them must keep their order.
class BrickLists {
 public:
  // Takes on `bricks`, which must be sorted, and gives what has changed, if anything has.
  std::optional<wire::Bricks> change_to(const std::shared_ptr<const LargeBricks>& bricks);
  void apply(const wire::Bricks& change);

  // Sorted, or null before the first change.
  const std::shared_ptr<const LargeBricks>& bricks() const { return bricks_; }

 private:
  std::shared_ptr<const LargeBricks> bricks_;
};

// A heartbeat or a report, as a gateway takes it in.
struct HolderNews {
  HolderLoad load;  // Without its bricks.
  std::shared_ptr<const LargeBricks> bricks;
  std::vector<TaskResult> results;
  std::chrono::microseconds sent{};      // By the holder's clock.
  bool went_first = false;               // It waited behind no detail on its holder.
  std::optional<uint64_t> orders_taken;  // On this connection, by then.
  Time read;  // When it came off the socket. The wait for a busy loop comes later, and says nothing of the link.
};

// To take back a task's unsent answers by. It is never 0.
constexpr uint64_t answer_tag(FrameId frame, TaskId task) { return uint64_t{1} << 63 | frame << 32 | task; }

// Small results share a report. A large one has its own, so that it can be taken back while it waits for the link.
std::vector<wire::Report> to_reports(std::vector<TaskResult> results, const wire::Load& load, Time now);
HolderNews from_wire(wire::Report report);
wire::Load to_heartbeat(wire::Load load, Time now);
HolderNews from_heartbeat(const wire::Load& load);

}  // namespace dlvr
