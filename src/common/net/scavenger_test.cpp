#include "common/net/scavenger.h"

#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <random>
#include <vector>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kRecordBytes = 16 << 10, kSegmentBytes = 1448;
constexpr Duration kStep = 500us;
constexpr Duration kBurst = 130ms, kLongestOwnQueue = 50ms;  // Of one frame's results on the uplink.

// Nodes that send copies through one uplink with a plain queue, on a virtual clock.
class SharedUplink {
 public:
  struct Figures {
    double share_of_uplink = 0;  // That the copies took.
    Duration mean_wait{};        // In the queue.
  };

  SharedUplink(double bytes_per_s, int nodes, int copies_each, int64_t copy_bytes, Duration round_trip = 40ms)
      : bytes_per_s_(bytes_per_s), copy_bytes_(copy_bytes), round_trip_(round_trip), crews_(nodes) {
    for (int n = 0; n < nodes * copies_each; ++n) {
      flows_.emplace_back(crews_[n % nodes]).bytes_left = static_cast<int64_t>(random_() % copy_bytes);
    }
  }

  // `others_share` of the uplink goes to frames, whose results do not yield.
  Figures run(Duration length, double others_share = 0, bool in_bursts = true) {
    Duration waits{};
    const int64_t acked_before = acked_bytes_;
    for (const Time end = now_ + length; now_ < end; now_ += kStep) {
      if (in_bursts && std::bernoulli_distribution(others_share * kStep / kBurst)(random_)) burst_left_ += kBurst;
      free_at_ = std::max(free_at_, now_) + from_seconds(in_bursts ? 0 : others_share * to_seconds(kStep));
      if (burst_left_ > 0ms && free_at_ < now_ + kLongestOwnQueue) {
        burst_left_ -= 2 * kStep;
        free_at_ += 2 * kStep;
      }
      waits += free_at_ - now_;
      for (Flow& flow : flows_) step(flow);
    }
    return {static_cast<double>(acked_bytes_ - acked_before) / to_seconds(length) / bytes_per_s_,
            waits / (length / kStep)};
  }

  // Nothing of the first connection is acknowledged from now on.
  void cut_off_one() { flows_.front().is_cut_off = true; }
  int64_t unacked_bytes_of_one() const { return flows_.front().socket.sent_bytes - flows_.front().socket.acked_bytes; }

 private:
  struct Flow {
    explicit Flow(Scavenger::Crew& crew) : crew(crew) {}

    Scavenger::Crew& crew;
    std::optional<Scavenger> scavenger;
    SendState socket{.segment_bytes = kSegmentBytes};
    std::deque<std::pair<Time, int64_t>> acks;
    int64_t bytes_left = 0;
    Time next_look;
    bool is_cut_off = false;
  };

  void step(Flow& flow) {
    for (; !flow.is_cut_off && !flow.acks.empty() && flow.acks.front().first <= now_; flow.acks.pop_front()) {
      flow.socket.acked_bytes += flow.acks.front().second;
      acked_bytes_ += flow.acks.front().second;
    }
    if (now_ < flow.next_look) return;
    if (flow.bytes_left <= 0) {
      flow.scavenger.reset();
      flow.bytes_left = copy_bytes_;
    }
    flow.socket.shortest_round_trip = round_trip_;
    if (!flow.scavenger) flow.scavenger.emplace(flow.crew, flow.socket, now_);
    for (flow.scavenger->observe(flow.socket, now_); flow.scavenger->lets_pass(now_);) {
      for (const int64_t bytes : {2 * kSegmentBytes, kRecordBytes - 2 * kSegmentBytes}) {
        free_at_ += from_seconds(static_cast<double>(bytes) / bytes_per_s_);
        flow.acks.emplace_back(free_at_ + round_trip_, bytes);
      }
      flow.socket.sent_bytes += kRecordBytes;
      flow.bytes_left -= kRecordBytes;
      flow.scavenger->note_sent(kRecordBytes, now_);
      flow.scavenger->observe(flow.socket, now_);
    }
    flow.next_look = flow.scavenger->next_look(now_);
  }

  const double bytes_per_s_;
  const int64_t copy_bytes_;
  const Duration round_trip_;
  std::mt19937_64 random_{1};
  std::vector<Scavenger::Crew> crews_;
  std::list<Flow> flows_;
  Time now_ = Time(1h), free_at_;
  Duration burst_left_{};
  int64_t acked_bytes_ = 0;
};

struct Site {
  double mbit_s;
  int nodes, copies_each;
  int64_t copy_bytes;
  Duration round_trip;
};

class ScavengersAt : public testing::TestWithParam<Site> {};

TEST_P(ScavengersAt, TakeMostOfWhatIsLeftAndKeepTheQueueShort) {
  const Site& site = GetParam();
  SharedUplink uplink(site.mbit_s * 125e3, site.nodes, site.copies_each, site.copy_bytes, site.round_trip);
  uplink.run(2s);
  const SharedUplink::Figures alone = uplink.run(30s), beside_frames = uplink.run(120s, 0.4);
  std::printf("%.0f%% alone with a queue of %.0f ms, and %.0f%% of what frames leave\n", 100 * alone.share_of_uplink,
              1e3 * to_seconds(alone.mean_wait), 100 * beside_frames.share_of_uplink / 0.6);
  EXPECT_GT(alone.share_of_uplink, 0.75);
  EXPECT_LT(alone.mean_wait, 25ms);
  EXPECT_GT(beside_frames.share_of_uplink, (site.round_trip > 100ms ? 0.1 : 0.2) * 0.6);
  EXPECT_LT(beside_frames.mean_wait, 45ms);
}

TEST_P(ScavengersAt, TakeMostOfWhatSteadyTrafficLeaves) {
  const Site& site = GetParam();
  SharedUplink uplink(site.mbit_s * 125e3, site.nodes, site.copies_each, site.copy_bytes, site.round_trip);
  uplink.run(2s, 0, false);
  for (const double others_share : {0.0, 0.5, 0.0}) {
    const SharedUplink::Figures figures = uplink.run(30s, others_share, false);
    EXPECT_GT(figures.share_of_uplink, 0.7 * (1 - others_share));
    EXPECT_LT(figures.mean_wait, 30ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Sites, ScavengersAt,
                         testing::Values(Site{40, 10, 8, 600'000, 1ms}, Site{40, 10, 8, 600'000, 40ms},
                                         Site{1000, 100, 3, 30'000'000, 40ms}, Site{100, 1, 3, 30'000'000, 40ms},
                                         Site{100, 1, 3, 30'000'000, 150ms}, Site{1000, 1, 3, 30'000'000, 40ms},
                                         Site{10, 1, 3, 30'000'000, 40ms}));

TEST(Scavenger, KeepsATrickleWhileOthersFillThePath) {
  SharedUplink uplink(12.5e6, 1, 3, 30'000'000);
  EXPECT_GT(uplink.run(20s, 2).share_of_uplink, 0.004);
  EXPECT_GT(SharedUplink(12.5e6, 1, 3, 30'000'000).run(20s, 0.995, false).share_of_uplink, 0.004);
}

TEST(Scavenger, APeerThatIsCutOffGetsNoMoreAndSlowsNoOther) {
  SharedUplink uplink(12.5e6, 1, 3, 30'000'000);
  uplink.run(5s);
  uplink.cut_off_one();
  EXPECT_GT(uplink.run(30s).share_of_uplink, 0.7);
  EXPECT_LT(uplink.unacked_bytes_of_one(), 1'000'000);
}

}  // namespace
}  // namespace dlvr
