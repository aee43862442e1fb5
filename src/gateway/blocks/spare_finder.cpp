#include "gateway/blocks/spare_finder.h"

#include "common/protocol/copy.h"
#include "gateway/blocks/reading.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A block is asked for once in a period at most.
constexpr Duration kPeriod = 2s;
constexpr size_t kBlocksPerPeriod = 512;
// What a frame does not ask for again is forgotten after this.
constexpr Duration kKept = 60s;
// A frame's other blocks join the search meanwhile.
constexpr Duration kGathering = 2ms;

BlockKey key_of(const TimestepFacts& facts, BlockId block) { return {facts.key, block, facts.fingerprints[block]}; }

}  // namespace

std::vector<HolderId> SpareFinder::spares_of(const TimestepFacts& facts, BlockId block) const {
  const auto found = findings_.find(key_of(facts, block));
  if (found == findings_.end() || Clock::now() > found->second.answered + kKept) return {};
  return found->second.holders;
}

bool SpareFinder::seek(const std::shared_ptr<const TimestepFacts>& facts, BlockId block) {
  const Time now = Clock::now();
  if (now >= period_end_ && !is_searching_) begin_period(now);
  const BlockKey key = key_of(*facts, block);
  if (const auto found = findings_.find(key); found != findings_.end()) {
    if (found->second.is_awaited || now < found->second.answered + kPeriod) return found->second.is_awaited;
  }
  if (blocks_left_ == 0) return false;
  --blocks_left_;
  findings_[key].is_awaited = true;
  unasked_[facts].push_back(block);
  if (!std::exchange(is_searching_, true)) spawn(context_.node.loop(), search());
  return true;
}

void SpareFinder::begin_period(Time now) {
  period_end_ = now + kPeriod;
  blocks_left_ = kBlocksPerPeriod;
  std::erase_if(findings_, [now](const auto& entry) { return now > entry.second.answered + kKept; });
}

Async<> SpareFinder::search() {
  co_await sleep_for(kGathering);
  while (!unasked_.empty()) {
    const auto batch = unasked_.extract(unasked_.begin());
    const TimestepFacts& facts = *batch.key();
    wire::BlockSet blocks;
    for (const BlockId block : batch.mapped()) add_key(blocks, key_of(facts, block));
    auto found = co_await find_copies(context_, facts.tree, blocks);
    for (const BlockId block : batch.mapped())
      findings_[key_of(facts, block)] = {std::move(found[block]), Clock::now()};
  }
  is_searching_ = false;
}

}  // namespace dlvr
