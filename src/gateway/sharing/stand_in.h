// The client of a frame that draws for others, so that none of theirs owns the work. It drops what it is sent.
#pragma once

#include "gateway/schedule/scheduler.h"

namespace dlvr {

class StandInClient : private FrameSink {
 public:
  // Its link is as `link` is now. Destroying it ends its frame.
  StandInClient(Scheduler& scheduler, const std::string& user, const ClientLink& link, Time now)
      : scheduler_(scheduler),
        trip_(link.time_to_send(0)),
        s_per_byte_(to_seconds(link.time_to_send(kTimedBytes) - trip_) / kTimedBytes),
        shared_bytes_per_s_(link.shared_bytes_per_s()),
        stream_(scheduler.open(user, *this, now)) {}
  StandInClient(const StandInClient&) = delete;
  ~StandInClient() override { scheduler_.close(stream_); }

  StreamId stream() const { return stream_; }
  // The time that holders could not draw its frame in, if it was refused for that. Other causes are its own.
  std::optional<Duration> too_short() const { return too_short_; }

 private:
  static constexpr size_t kTimedBytes = 1 << 20;

  void frame(std::optional<int64_t>, bool, std::string) override {}
  void refused(std::optional<int64_t>, int) override {}
  void note_too_slow_for(Duration time) override { too_short_ = time; }
  void superseded(int64_t) override {}
  Duration time_to_send(size_t bytes) const override { return trip_ + from_seconds(s_per_byte_ * bytes); }
  Duration time_to_drain() const override { return {}; }
  double shared_bytes_per_s() const override { return shared_bytes_per_s_; }

  Scheduler& scheduler_;
  const Duration trip_;
  const double s_per_byte_, shared_bytes_per_s_;
  std::optional<Duration> too_short_;
  const StreamId stream_;
};

}  // namespace dlvr
