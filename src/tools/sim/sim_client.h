#pragma once

#include "tools/sim/sim_gateway.h"
#include "tools/verify/stream_checks.h"

namespace dlvr {

// One stream, which records all that it sends and gets.
class SimClient : private FrameSink {
 public:
  struct Exchange {
    bool settled = false;
    double sent_ms = 0;
    std::vector<double> pictures_ms;
    std::optional<double> final_ms;  // From sending.
    SimFrame frame;
  };

  SimClient(SimWorld& world, SimGateway& gateway, const std::string& user)
      : world_(world), gateway_(gateway), stream_(gateway.scheduler().open(user, *this, world.timeline.now())) {}

  void ask(const FrameRequest& request, bool settled);

  const StreamRecord& record() const { return record_; }
  const std::vector<Exchange>& exchanges() const { return exchanges_; }  // By seq.

  std::function<void()> on_ending = [] {};

 private:
  void frame(std::optional<int64_t> seq, bool final, std::string png) override;
  void refused(std::optional<int64_t> seq, int retry_limit_ms) override;
  void superseded(int64_t seq) override;
  Duration time_to_send(size_t bytes) const override;
  Duration time_to_drain() const override { return time_to_send(unsent_bytes_); }
  void receive(int64_t seq, AnswerKind kind, size_t bytes, const SimFrame& frame = {});

  SimWorld& world_;
  SimGateway& gateway_;
  const StreamId stream_;
  StreamRecord record_;
  std::vector<Exchange> exchanges_;
  size_t unsent_bytes_ = 0;
};

}  // namespace dlvr
