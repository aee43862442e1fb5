// Blending on other nodes, as a gateway sees it. It lies between the scheduler and the holders: the scheduler orders
// tasks, takes results and asks for pictures as ever. docs/blending.md has the whole way.
#pragma once

#include <boost/asio/thread_pool.hpp>

#include "gateway/blending/blended_frame.h"
#include "gateway/blending/blender_pool.h"
#include "gateway/blending/seal_times.h"
#include "gateway/schedule/scheduler.h"

namespace dlvr {

class Blending {
 public:
  Blending(Node& node, Scheduler& scheduler, asio::thread_pool& workers);

  // See SchedulerHost.
  std::optional<BlendingOffer> offer(FrameId frame, std::shared_ptr<const RankedView> ranked_view, Duration time_left);
  // Call it before the order is sent.
  void route(HolderId holder, const Order& order);
  // Hands it to the scheduler, now or when its stripes have reached their owners.
  void take(HolderId holder, TaskResult result);

  static bool is_elsewhere(const Picture& picture);
  // For such a picture. `done` never runs if a band cannot be made before the frame ends.
  void compose(FrameId frame, Picture picture, std::function<void(std::string png)> done);

  void tick();

 private:
  struct Offered {
    std::shared_ptr<const RankedView> ranked_view;
    std::vector<HolderId> owners;
    double bytes = 0;
    Time due;
    std::unique_ptr<BlendedFrame> frame;  // Once it has work for them.
  };

  struct Sealing;

  BlendedFrame* find(FrameId frame);
  BlendedFrame* find_by_key(uint64_t key);
  void hand_over(BlendedFrame::Results results);
  void take_over(BlendedFrame& frame, size_t band);
  Async<> seal_at_owner(std::shared_ptr<Sealing> sealing, size_t band, HolderId owner);
  Async<> watch_band(std::shared_ptr<Sealing> sealing, size_t band);
  void note_band(Sealing& sealing, size_t band, std::vector<PngBand> chunks);
  void finish(Sealing& sealing);

  Node& node_;
  Scheduler& scheduler_;
  asio::thread_pool& workers_;
  BlenderPool pool_;
  std::map<FrameId, Offered> offered_;
  SealTimes seal_times_;
  Counter &sealed_, &blended_, &taken_over_;
};

}  // namespace dlvr
