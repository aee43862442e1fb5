#include "gateway/reduce/dealer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTime = 500ms, kRoundTrip = 50ms, kTick = 20ms;

// Holders on a virtual clock, which answer as real ones do.
class ModelFleet {
 public:
  struct Holder {
    double seconds_per_block = 0, believed_speed = 0;
    bool is_live = true, hangs = false, lacks_odd_blocks = false;
    std::vector<BlockId> done, lacking;
    Time answers = Time::max();
  };

  // Speeds differ by up to `slowest` times, and quick holders have more blocks.
  ModelFleet(size_t holder_count, size_t block_count, double slowest, int seed)
      : holders(holder_count), homes(block_count), counted(block_count), random(seed) {
    std::vector<double> weights;
    for (Holder& holder : holders) {
      holder.seconds_per_block = 0.1 * std::pow(slowest, std::uniform_real_distribution()(random));
      holder.believed_speed = 1 / holder.seconds_per_block;
      weights.push_back(std::sqrt(holder.believed_speed));
    }
    std::discrete_distribution<HolderId> choose(weights.begin(), weights.end());
    for (auto& [three, fetches] : homes) {
      while (std::ranges::adjacent_find(three) != three.end()) {
        std::ranges::generate(three, [&] { return choose(random); });
        std::ranges::sort(three);
      }
    }
  }

  // Gives the seconds that it took, and leaves in `left` what could not be done.
  double run(const std::function<void(Time)>& on_tick = [](Time) {}) {
    std::vector<BlockId> blocks(homes.size());
    std::iota(blocks.begin(), blocks.end(), 0);
    const auto standing = [this](HolderId id) {
      return Dealer::Standing{holders[id].is_live, holders[id].believed_speed, kRoundTrip};
    };
    Dealer dealer(blocks, [this](BlockId block) { return homes[block]; }, 64 << 20, standing);
    Time now = Time() + 1h;
    for (const Time began = now;; now += kTick) {
      on_tick(now);
      for (const HolderId id : dealer.holders()) settle(dealer, id, now);
      for (const HolderId id : dealer.holders()) deal(dealer, id, now);
      if (dealer.blocks_left() > 0 && dealer.batches_out() > 0 && now < began + 1h) continue;
      left = dealer.left();
      return to_seconds(now - began);
    }
  }

  // If all holders ended together, or if each block's quickest holder had only that.
  double least_seconds() const {
    double speed = 0, longest = 0;
    for (const Holder& holder : holders) speed += 1 / holder.seconds_per_block;
    for (const Homes& home : homes) {
      const auto seconds = [this](HolderId id) { return holders[id].seconds_per_block; };
      longest = std::max(longest, seconds(std::ranges::min(home.holders, {}, seconds)));
    }
    return std::max(static_cast<double>(homes.size()) / speed, longest);
  }

  std::vector<Holder> holders;
  std::vector<Homes> homes;
  std::vector<int> counted;
  std::vector<BlockId> left;
  std::map<BlockId, HolderId> counted_on;
  std::mt19937 random;

 private:
  void settle(Dealer& dealer, HolderId id, Time now) {
    Holder& holder = holders[id];
    if (holder.answers != Time::max() && !holder.is_live) {
      dealer.fail(id);
      holder.answers = Time::max();
    }
    if (now >= holder.answers && !holder.hangs) {
      holder.answers = Time::max();
      const Dealer::Settlement settlement = dealer.settle(id, holder.done, holder.lacking, now);
      for (const BlockId block : settlement.counts ? holder.done : std::vector<BlockId>()) {
        ++counted[block];
        counted_on[block] = id;
      }
      for (const HolderId other : settlement.spoiled)
        holders[other].answers = std::min(holders[other].answers, now + kRoundTrip);
    }
  }

  void deal(Dealer& dealer, HolderId id, Time now) {
    Holder& holder = holders[id];
    const std::vector<BlockId> batch = dealer.deal(id, kTime, now);
    if (batch.empty()) return;
    holder.done = holder.lacking = {};
    Duration took{};
    for (size_t n = 0; n < batch.size() && took < kTime; ++n, took += from_seconds(holder.seconds_per_block))
      (holder.lacks_odd_blocks && batch[n] % 2 == 1 ? holder.lacking : holder.done).push_back(batch[n]);
    holder.answers = now + kRoundTrip + took;
  }
};

TEST(Dealer, KeepsSixHundredUnequalHoldersBusyToTheEnd) {
  for (const double slowest : {1.0, 50.0}) {
    ModelFleet fleet(600, 32'768, slowest, 1);
    const double seconds = fleet.run();
    RecordProperty("slowest_" + std::to_string(slowest), std::to_string(seconds / fleet.least_seconds()));
    EXPECT_EQ(std::ranges::count(fleet.counted, 1), 32'768);
    EXPECT_LT(seconds, 1.25 * fleet.least_seconds());
  }
}

TEST(Dealer, DoesNotWaitForHoldersThatHangOrCrawl) {
  ModelFleet fleet(600, 32'768, 10, 2);
  for (size_t id = 0; id < 600; id += 60) {
    fleet.holders[id].hangs = true;
    fleet.holders[id + 1].seconds_per_block = 100;
  }
  const auto is_sound = [](HolderId id) { return id % 60 > 1; };
  std::erase_if(fleet.homes, [&](const Homes& homes) { return std::ranges::none_of(homes.holders, is_sound); });
  const double seconds = fleet.run();
  EXPECT_EQ(std::ranges::count(fleet.counted, 1), fleet.homes.size());
  EXPECT_LT(seconds, 1.5 * fleet.least_seconds());
}

TEST(Dealer, CountsEachBlockOnceOrNamesItWhateverFails) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    ModelFleet fleet(3 + seed % 20, 1 + seed * 3, 100, seed);
    for (ModelFleet::Holder& holder : fleet.holders) {
      holder.believed_speed = 1 + fleet.random() % 9;
      holder.lacks_odd_blocks = fleet.random() % 4 == 0;
    }
    fleet.run([&](Time) {
      if (fleet.random() % 300 == 0) fleet.holders[fleet.random() % fleet.holders.size()].is_live = false;
    });
    for (BlockId block = 0; block < fleet.homes.size(); ++block) {
      const bool is_left = std::ranges::binary_search(fleet.left, block);
      const auto could = [&](HolderId id) {
        return fleet.holders[id].is_live && !(fleet.holders[id].lacks_odd_blocks && block % 2 == 1);
      };
      ASSERT_EQ(fleet.counted[block], is_left ? 0 : 1);
      ASSERT_FALSE(is_left && std::ranges::any_of(fleet.homes[block].holders, could)) << block;
    }
  }
}

TEST(Dealer, PrefersAHolderThatHasEveryFieldButDoesNotWaitForIt) {
  for (const bool crawls : {false, true}) {
    ModelFleet fleet(3, 300, 1, 3);
    for (BlockId block = 0; block < 300; ++block) {
      fleet.homes[block].fetches = {1, 1, 1};
      fleet.homes[block].fetches[block % 3] = 0;
    }
    if (crawls) fleet.holders[0].seconds_per_block = 30;
    EXPECT_LT(fleet.run(), 1.25 * fleet.least_seconds() + (crawls ? 2 : 0));
    EXPECT_EQ(std::ranges::count(fleet.counted, 1), 300);
    const auto is_near = [](const auto& entry) { return entry.first % 3 == entry.second; };
    EXPECT_GT(std::ranges::count_if(fleet.counted_on, is_near), crawls ? 195 : 290);
  }
}

TEST(Dealer, TakesNoAnswerThatNamesOtherBlocks) {
  const std::array<BlockId, 2> blocks{4, 9};
  Dealer dealer(
      blocks, [](BlockId) { return Homes{{0, Homes::kNobody, Homes::kNobody}}; }, 1,
      [](HolderId) { return Dealer::Standing{true}; });
  for (const std::vector<BlockId>& answer : {std::vector<BlockId>{4, 4}, {4, 5}}) {
    ASSERT_EQ(dealer.deal(0, kTime, Time()).size(), 2);
    EXPECT_FALSE(dealer.settle(0, answer, {}, Time() + 1us).counts);
  }
  EXPECT_TRUE(dealer.deal(0, kTime, Time()).empty());
  EXPECT_EQ(dealer.blocks_left(), 2);
}

}  // namespace
}  // namespace dlvr
