#pragma once

#include <atomic>
#include <memory>

#include "common/net/async.h"
#include "gateway/delivery/delivery.h"
#include "gateway/frames/deadline_pool.h"
#include "gateway/schedule/picture.h"
#include "image/composite/png.h"

namespace dlvr {

// Makes PNGs off the loop, the most pressing first.
class Composer {
 public:
  Composer(asio::io_context& loop, int threads) : loop_(loop), pool_(threads) {}

  // It runs on the loop.
  using Done = std::function<void(Png, std::shared_ptr<const PngParts>)>;
  void compose(FrameId frame, Picture picture, Done done);
  // Stops work on the pictures of frames that have ended. Their `done` does not run.
  void drop_ended(const std::function<bool(FrameId)>& has_ended);

 private:
  asio::io_context& loop_;
  std::map<FrameId, std::shared_ptr<std::atomic<bool>>> dropped_;
  DeadlinePool pool_;
};

}  // namespace dlvr
