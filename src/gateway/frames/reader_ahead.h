#pragma once

#include "common/net/async.h"
#include "gateway/frames/deadline_pool.h"
#include "gateway/plan/read_ahead.h"

namespace dlvr {

// Has holders read the voxels that users are about to ask for.
class ReaderAhead {
 public:
  // Throws a Fault if it is not ready.
  using FindTimestep = std::function<Async<ReadyTimestep>(std::string dataset, uint32_t timestep)>;
  using SendOrder = std::function<void(HolderId, const Order&)>;

  ReaderAhead(asio::io_context& loop, DeadlinePool& rankers, const FleetModel& fleet, SendOrder send)
      : loop_(loop), rankers_(rankers), fleet_(fleet), send_(std::move(send)) {}

  void find_timesteps_with(FindTimestep find) { find_ = std::move(find); }
  // A user's POSTs all have stream 0.
  void note(const std::string& user, uint64_t stream, const FrameRequest& request, const TimestepFacts& facts);

 private:
  struct Viewer {
    FrameId id = 0;  // Of its orders.
    RequestPredictor predictor;
    bool is_planning = false;
  };

  Async<> read(std::shared_ptr<Viewer> viewer, FrameRequest request, Forecast forecast);
  void order(const std::shared_ptr<Viewer>& viewer, const FrameRequest& request, const ReadyTimestep& timestep,
             const std::shared_ptr<const RankedView>& ranked_view, Duration within);

  asio::io_context& loop_;
  DeadlinePool& rankers_;
  const FleetModel& fleet_;
  const SendOrder send_;
  FindTimestep find_;
  std::map<std::pair<std::string, uint64_t>, std::shared_ptr<Viewer>> viewers_;
  FrameId last_id_ = 0;
  Time swept_;
};

}  // namespace dlvr
