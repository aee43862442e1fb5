#include "gateway/reduce/dealer.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostBlocksPerBatch = 2048;
constexpr int kMostFailures = 2;

// Until a holder has answered.
constexpr double kGuessedBytesPerS = 1e9;

// A block is overdue once its batch has taken so many times as long as the idle holder would have, and a little more.
constexpr double kOverdueFactor = 1.5;
constexpr Duration kLeastPatience = 30ms;

// A smaller batch is not worth its messages.
constexpr Duration kShortestBatch = 10ms;

bool has(const Homes& homes, HolderId holder) {
  return std::ranges::find(homes.holders, holder) != homes.holders.end();
}

}  // namespace

Dealer::Dealer(std::span<const BlockId> blocks, const std::function<Homes(BlockId)>& homes, size_t block_bytes,
               std::function<Standing(HolderId)> standing)
    : standing_(std::move(standing)),
      blocks_(blocks.empty() ? 0 : blocks.back() + 1),
      blocks_left_(blocks.size()),
      usual_seconds_per_block_(static_cast<double>(block_bytes) / kGuessedBytesPerS) {
  for (const BlockId block : blocks) {
    assign(block, homes(block));
    put_back(block);
  }
}

void Dealer::assign(BlockId block, const Homes& homes) {
  Lot& lot = lots_[homes];
  lot.homes = homes;
  blocks_[block].lot = &lot;
  ++lot.size;
  ++lot.undone;
  for (const HolderId holder : homes.holders) {
    if (holder == Homes::kNobody) continue;
    if (holder >= hands_.size()) hands_.resize(holder + 1);
    if (lot.size == 1) hands_[holder].lots.push_back(&lot);
  }
}

void Dealer::put_back(BlockId block) {
  Lot& lot = *blocks_[block].lot;
  lot.waiting.push_back(block);
  for (const HolderId holder : lot.homes.holders) {
    if (holder != Homes::kNobody) ++hands_[holder].waiting;
  }
}

std::vector<HolderId> Dealer::holders() const {
  std::vector<HolderId> holders;
  for (size_t holder = 0; holder < hands_.size(); ++holder) {
    if (!hands_[holder].lots.empty()) holders.push_back(holder);
  }
  return holders;
}

std::vector<BlockId> Dealer::left() const {
  std::vector<BlockId> left;
  for (BlockId block = 0; block < blocks_.size(); ++block) {
    if (blocks_[block].lot) left.push_back(block);
  }
  return left;
}

Dealer::Standing Dealer::standing_of(HolderId holder) const {
  return holder == Homes::kNobody || hands_[holder].failures >= kMostFailures ? Standing() : standing_(holder);
}

double Dealer::seconds_per_block(const Hand& hand) const {
  return hand.seconds_per_block > 0 ? hand.seconds_per_block : usual_seconds_per_block_;
}

std::vector<BlockId> Dealer::deal(HolderId holder, Duration time, Time now) {
  Hand& hand = hands_[holder];
  if (hand.is_busy || !standing_of(holder).is_live) return {};
  const double fitting = std::ceil(to_seconds(time) / seconds_per_block(hand));
  const auto most = static_cast<size_t>(std::min<double>(fitting, kMostBlocksPerBatch));
  std::vector<BlockId> batch = take_waiting(holder, most, false);
  if (batch.empty()) batch = take_waiting(holder, most, true);
  if (batch.empty()) batch = take_overdue(holder, most, time, now);
  if (batch.empty()) return batch;
  std::ranges::sort(batch);
  for (const BlockId block : batch) {
    ++blocks_[block].batches;
    blocks_[block].dealt = now;
  }
  hand.batch = batch;
  hand.is_busy = true;
  hand.dealt = now;
  hand.computed = {};
  ++batches_out_;
  return batch;
}

// Half of its share of what waits, so that batches shrink towards the end. First those that the others would get to
// last.
std::vector<BlockId> Dealer::take_waiting(HolderId holder, size_t most, bool may_be_far) {
  Hand& hand = hands_[holder];
  if (hand.waiting == 0) return {};
  const Standing own = standing_of(holder);
  std::vector<std::pair<double, Lot*>> choices;
  double share = 0, whole_share = 0;
  for (Lot* lot : hand.lots) {
    if (lot->taken == lot->waiting.size()) continue;
    const auto& [holders, fetches] = lot->homes;
    const uint8_t own_fetches = fetches[std::ranges::find(holders, holder) - holders.begin()];
    double speeds = own.speed, soonest = HUGE_VAL;
    bool is_nearest = true;
    for (int place = 0; place < kCopies; ++place) {
      if (holders[place] == holder || fetches[place] > own_fetches) continue;
      const Standing other = standing_of(holders[place]);
      if (!other.is_live) continue;
      is_nearest = is_nearest && fetches[place] == own_fetches;
      speeds += other.speed;
      soonest = std::min(soonest, static_cast<double>(hands_[holders[place]].waiting) / other.speed);
    }
    if (!is_nearest && !may_be_far) continue;
    share += static_cast<double>(lot->waiting.size() - lot->taken) * own.speed / speeds;
    whole_share += static_cast<double>(lot->size) * own.speed / speeds;
    choices.emplace_back(soonest, lot);
  }
  const double least = to_seconds(kShortestBatch + own.round_trip) / seconds_per_block(hand);
  const size_t wanted =
      std::min(most, static_cast<size_t>(std::ceil(std::max(share / 2, std::min(least, whole_share)))));
  std::ranges::stable_sort(choices, std::greater(), &std::pair<double, Lot*>::first);
  std::vector<BlockId> batch;
  for (const auto& [soonest, lot] : choices) {
    while (batch.size() < wanted && lot->taken < lot->waiting.size()) {
      batch.push_back(lot->waiting[lot->taken++]);
      for (const HolderId home : lot->homes.holders) {
        if (home != Homes::kNobody) --hands_[home].waiting;
      }
    }
  }
  return batch;
}

std::vector<BlockId> Dealer::take_overdue(HolderId holder, size_t most, Duration time, Time now) {
  std::set<HolderId> partners;
  for (const Lot* lot : hands_[holder].lots) {
    if (lot->undone > 0) partners.insert(lot->homes.holders.begin(), lot->homes.holders.end());
  }
  partners.erase(Homes::kNobody);
  const double block_s = seconds_per_block(hands_[holder]);
  const Duration slack = kLeastPatience + 2 * standing_of(holder).round_trip;
  std::vector<BlockId> batch;
  for (const HolderId partner : partners) {
    const Hand& other = hands_[partner];
    const double batch_s = std::min(block_s * static_cast<double>(other.batch.size()), to_seconds(time) + block_s);
    const Time dealt_by = now - slack - from_seconds(kOverdueFactor * batch_s);
    if (other.computed != Time() || other.dealt > dealt_by) continue;
    for (const BlockId id : other.batch) {
      Block& block = blocks_[id];
      if (batch.size() == most || block.dealt > dealt_by || !has(block.lot->homes, holder)) continue;
      batch.push_back(id);
      block.dealt = now;
    }
  }
  return batch;
}

void Dealer::note_computed(HolderId holder, Time now) { hands_[holder].computed = now; }

void Dealer::withdraw(Hand& hand) {
  for (const BlockId block : std::exchange(hand.batch, {})) {
    if (--blocks_[block].batches == 0 && blocks_[block].lot) put_back(block);
  }
}

void Dealer::release(Hand& hand) {
  withdraw(hand);
  hand.is_busy = false;
  --batches_out_;
}

void Dealer::fail(HolderId holder) {
  Hand& hand = hands_[holder];
  hand.failures += hand.batch.empty() ? 0 : 1;
  release(hand);
}

Dealer::Settlement Dealer::settle(HolderId holder, std::span<const BlockId> done, std::span<const BlockId> lacking,
                                  Time now) {
  Hand& hand = hands_[holder];
  const double took_s = to_seconds((hand.computed != Time() ? hand.computed : now) - hand.dealt);
  hand.seconds_per_block = took_s / std::max(static_cast<double>(done.size()), 1.0);
  std::vector<BlockId> named(done.begin(), done.end());
  named.insert(named.end(), lacking.begin(), lacking.end());
  std::ranges::sort(named);
  if (named.empty() || !std::ranges::includes(hand.batch, named)) {
    fail(holder);
    return {};
  }
  usual_seconds_per_block_ = hand.seconds_per_block;

  Settlement settlement{.counts = !done.empty()};
  std::set<HolderId> rivals;
  for (const BlockId id : done) {
    Lot& lot = *std::exchange(blocks_[id].lot, nullptr);
    if (blocks_[id].batches > 1) rivals.insert(lot.homes.holders.begin(), lot.homes.holders.end());
    --lot.undone;
    --blocks_left_;
  }
  for (const BlockId id : lacking) {
    Homes others = blocks_[id].lot->homes;
    std::ranges::replace(others.holders, holder, Homes::kNobody);
    --blocks_[id].lot->undone;
    assign(id, others);
  }
  release(hand);
  rivals.erase(Homes::kNobody);
  for (const HolderId rival : rivals) {
    if (std::ranges::all_of(hands_[rival].batch, [&](BlockId id) { return blocks_[id].lot != nullptr; })) continue;
    withdraw(hands_[rival]);
    settlement.spoiled.push_back(rival);
  }
  return settlement;
}

}  // namespace dlvr
