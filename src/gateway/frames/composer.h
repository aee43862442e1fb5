#pragma once

#include <memory>
#include <stop_token>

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
  // A stop ends the work, and `done` may then not run.
  void compose(FrameId frame, Picture picture, std::stop_token stop, Done done);

 private:
  asio::io_context& loop_;
  DeadlinePool pool_;
};

}  // namespace dlvr
