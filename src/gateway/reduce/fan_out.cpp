#include "gateway/reduce/fan_out.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "common/net/parallel.h"
#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/reading.h"
#include "gateway/blocks/upload_target.h"
#include "gateway/reduce/dealer.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 20ms, kRetryPause = 250ms, kSearchPause = 2s;
// Only a holder knows whether its fetches move, and it ends those that do not. Others take over its blocks meanwhile.
constexpr Duration kLongestWithFetches = 1h;
// Before a block is called missing, every live holder has had the time to answer.
constexpr Duration kLastSearchPatience = 1min;
// How long to go on trying while no block can be had. The second is only for blocks whose holders have been down for
// the first, or each timestep of a series would wait for them anew.
constexpr Duration kPatience = 10s, kPatienceIfAllowed = 1s;
// For holders that have just failed, which may do so again and again.
constexpr int64_t kMostPauses = kPatience / kSearchPause;
constexpr size_t kMostBlocksOnLoop = 2048, kMostBlocksSought = 512;

// A batch lasts many round trips, and so long that its result takes only a small share of either link.
constexpr Duration kShortestTime = 500ms, kLongestTime = 30s;
constexpr int kRoundTripsPerBatch = 10;
constexpr double kResultsShareOfLink = 0.1, kNarrowLinkBytesPerS = 2.5e6;

constexpr size_t kMostResultBytes = 64 << 20;

struct Arrival {
  HolderId holder = 0;
  enum class Kind { computed, answered, failed } kind = Kind::failed;
  Parcel<wire::Reduced> answer;
  std::shared_ptr<const void> room;
};

// Shared with the calls to holders, which may outlast the round.
struct Mailbox {
  bool is_wanted(HolderId holder, uint64_t id) const {
    const auto found = wanted.find(holder);
    return found != wanted.end() && found->second == id;
  }
  void post(Arrival arrival) {
    if (!is_closed) arrivals.push_back(std::move(arrival));
    changed.notify_all();
  }

  std::map<HolderId, uint64_t> wanted;  // Batches' ids.
  std::deque<Arrival> arrivals;
  Signal changed;
  bool is_closed = false;
};

Async<> ask(Roster& roster, std::shared_ptr<Mailbox> mailbox, RoomForResult room, HolderId holder,
            wire::ReduceBlocks order, Duration patience) {
  const uint64_t id = order.id();
  Arrival arrival{holder};
  try {
    arrival.answer = co_await roster.fetch<wire::Reduced>(holder, std::move(order), patience);
    const size_t bytes = arrival.answer.message.kept_bytes();
    require_wire(bytes <= kMostResultBytes, "size of a result");
    if (bytes > 0) {
      mailbox->post({holder, Arrival::Kind::computed});
      const std::function is_wanted = [mailbox, holder, id] { return mailbox->is_wanted(holder, id); };
      arrival.room = co_await room(bytes, is_wanted);
      wire::CollectTotals collect;
      collect.set_id(id);
      const auto kept = co_await roster.fetch<wire::Reduced>(holder, collect, transfer_time(bytes));
      require_wire(kept.attachment.size() == bytes, "size of a result");
      arrival.answer.attachment = kept.attachment;
    }
    arrival.kind = Arrival::Kind::answered;
  } catch (const Fault& fault) {
    spdlog::debug("holder {} did not reduce its batch: {}", holder, fault.what());
  }
  mailbox->post(std::move(arrival));
}

// Where a field's blocks lie.
struct Places {
  Replicas of(BlockId block) const {
    const auto copies = found.find(block);
    return copies == found.end() ? table.replicas()[block] : first_three(copies->second);
  }
  bool has(BlockId block, HolderId holder) const { return std::ranges::count(of(block), holder) > 0; }

  // Whether such a holder is on record for the block, and has not denied it.
  bool may_be_on(BlockId block, const std::function<bool(HolderId)>& is_such) const {
    return std::ranges::any_of(table.replicas()[block],
                               [&](HolderId holder) { return !denied.contains({block, holder}) && is_such(holder); });
  }

  void note(std::span<const BlockId> sought, CopiesFound copies) {
    for (const BlockId block : sought) {
      for (const HolderId holder : table.replicas()[block]) {
        if (copies.answered.contains(holder)) denied.emplace(block, holder);
      }
    }
    for (const auto& [block, holders] : copies.holders) {
      for (const HolderId holder : holders) denied.erase({block, holder});
    }
    found.merge(copies.holders);
  }

  BlockTable table;
  std::map<BlockId, std::vector<HolderId>> found;  // By asking, for blocks that those on record did not give.
  std::set<std::pair<BlockId, HolderId>> denied;   // Holders on record whose last word was that they lack the block.
};

Homes homes_of(std::span<const Places> fields, BlockId block) {
  static_assert(Homes::kNobody == kNoHolder);
  Homes homes{fields[0].of(block)};
  std::ranges::sort(homes.holders);
  for (int place = 0; place < kCopies; ++place) {
    for (const Places& places : fields) homes.fetches[place] += places.has(block, homes.holders[place]) ? 0 : 1;
  }
  return homes;
}

size_t level_bytes(const FanOut& job) {
  const size_t edge = job.reduction.geometry().block() >> job.reduction.level();
  return sizeof(float) * edge * edge * edge * job.datasets.size();
}

// One try at some blocks, with their places as they were known at its start.
class Round {
 public:
  Round(Context& context, const FanOut& job, std::span<const Places> fields)
      : context_(context), job_(job), fields_(fields) {}

  // Gives those that are left.
  Async<std::vector<BlockId>> run(std::span<const BlockId> blocks) {
    const auto prepare = [&] {
      dealer_ = std::make_unique<Dealer>(blocks, std::bind_front(homes_of, fields_), level_bytes(job_),
                                         std::bind_front(&Round::standing_of, this));
      holders_ = dealer_->holders();
    };
    if (blocks.size() <= kMostBlocksOnLoop) {
      prepare();
    } else {
      co_await run_on(bulk_threads(), prepare);
    }
    std::exception_ptr failure;
    try {
      co_await work();
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    mailbox_->is_closed = true;
    mailbox_->arrivals.clear();
    for (TimeSlice slice; !mailbox_->wanted.empty(); co_await slice.yield_if_spent())
      stop(mailbox_->wanted.begin()->first);
    std::vector<BlockId> left = failure || dealer_->blocks_left() == 0 ? std::vector<BlockId>() : dealer_->left();
    if (blocks.size() > kMostBlocksOnLoop) destroy_on(bulk_threads(), std::move(dealer_));
    if (failure) std::rethrow_exception(failure);
    co_return left;
  }

 private:
  Async<> work() {
    TimeSlice slice;
    for (Time next_look; dealer_->blocks_left() > 0; co_await slice.yield_if_spent()) {
      if (!mailbox_->arrivals.empty()) {
        Arrival arrival = std::move(mailbox_->arrivals.front());
        mailbox_->arrivals.pop_front();
        if (settle(arrival)) co_await job_.take(std::move(arrival.answer));
      } else if (dealer_->batches_out() > 0) {
        co_await mailbox_->changed.wait(next_look);
      }
      if (dealer_->blocks_left() == 0 || (dealer_->batches_out() > 0 && Clock::now() < next_look)) continue;
      // Idle holders are looked at no more often than leaves the loop nine tenths of its time.
      const Time began = Clock::now();
      for (const HolderId holder : holders_) {
        deal(holder);
        co_await slice.yield_if_spent();
      }
      next_look = Clock::now() + std::clamp(9 * (Clock::now() - began), kTick, 10 * kTick);
      if (dealer_->batches_out() == 0) break;
      co_await job_.tick(job_.blocks.size() - dealer_->blocks_left());
    }
  }

  // Gives whether its result counts.
  bool settle(const Arrival& arrival) {
    const HolderId holder = arrival.holder;
    Dealer::Settlement settlement;
    if (arrival.kind == Arrival::Kind::computed) {
      dealer_->note_computed(holder, Clock::now());
      return false;
    }
    if (arrival.kind == Arrival::Kind::failed) {
      stop(holder);
      dealer_->fail(holder);
    } else {
      const wire::Reduced& answer = arrival.answer.message;
      mailbox_->wanted.erase(holder);
      settlement =
          dealer_->settle(holder, {answer.done().data(), answer.done().data() + answer.done_size()},
                          {answer.lacking().data(), answer.lacking().data() + answer.lacking_size()}, Clock::now());
      if (settlement.counts) result_bytes_ = static_cast<double>(arrival.answer.attachment.size());
    }
    for (const HolderId spoiled : settlement.spoiled) stop(spoiled);
    deal(holder);
    return settlement.counts;
  }

  Dealer::Standing standing_of(HolderId holder) const {
    const Roster::Member* member = context_.roster.find(holder);
    if (member == nullptr) return {};
    const double speed = member->link->load.speed();
    return {member->is_live() && !member->revoked, std::isnormal(speed) && speed > 0 ? speed : member->speed(),
            member->link->round_trip};
  }

  Duration time_for(HolderId holder) const {
    const double link =
        std::min(context_.link_bytes_per_s() / static_cast<double>(holders_.size()), kNarrowLinkBytesPerS);
    const Duration for_result =
        from_seconds(std::min(result_bytes_ / (kResultsShareOfLink * link), to_seconds(kLongestTime)));
    return std::max({kShortestTime, for_result, kRoundTripsPerBatch * standing_of(holder).round_trip});
  }

  void deal(HolderId holder) {
    const Duration time = time_for(holder);
    const std::vector<BlockId> blocks = dealer_->deal(holder, time, Clock::now());
    if (blocks.empty()) return;
    static uint64_t last_id = 0;
    wire::ReduceBlocks order;
    order.set_id(mailbox_->wanted[holder] = ++last_id);
    order.set_time_ms(time / 1ms);
    *order.mutable_reduction() = job_.reduction;
    *order.mutable_tree() = to_wire(fields_[0].table.tree());
    for (const Places& places : fields_) describe(places, blocks, holder, *order.add_fields());
    // Each of a holder's threads may begin a block at the last moment.
    const auto fetches = [](const wire::FieldBlocks& field) { return !field.elsewhere().empty(); };
    const Duration patience =
        std::ranges::any_of(order.fields(), fetches) ? kLongestWithFetches : time + transfer_time(level_bytes(job_));
    spawn(context_.node.loop(), ask(context_.roster, mailbox_, job_.room, holder, std::move(order), patience));
  }

  void describe(const Places& places, std::span<const BlockId> blocks, HolderId holder, wire::FieldBlocks& field) {
    const BlockTable& table = places.table;
    std::map<Replicas, wire::SourcedBlocks*> sets;
    for (const BlockId block : blocks) {
      add_key(*field.mutable_blocks(), table.key_of(block));
      if (places.has(block, holder)) continue;
      wire::SourcedBlocks*& set = sets[places.of(block)];
      if (set == nullptr) {
        set = field.add_elsewhere();
        for (const HolderId peer : by_lot(places.of(block), block)) {
          if (standing_of(peer).is_live) *set->add_sources() = context_.roster.source(peer);
        }
      }
      add_key(*set->mutable_blocks(), table.key_of(block));
    }
    if (!sets.empty()) field.set_grant(context_.grant(table.key(), wire::StorageGrant::READ));
  }

  // Each comes first as often as its share of their speed.
  Replicas by_lot(Replicas peers, BlockId block) const {
    std::ranges::sort(peers, std::greater(), [&](HolderId peer) {
      const auto dice = static_cast<double>(scramble(uint64_t{block} << 16 | peer) >> 11);
      return std::log(std::ldexp(dice, -53)) / standing_of(peer).speed;
    });
    return peers;
  }

  void stop(HolderId holder) {
    const auto batch = mailbox_->wanted.extract(holder);
    const FleetMember* member = context_.node.fleet().find(holder);
    if (!batch || !member || !member->connection) return;
    wire::StopReducing message;
    message.set_id(batch.mapped());
    member->connection->send(message);
  }

  Context& context_;
  const FanOut& job_;
  const std::span<const Places> fields_;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::unique_ptr<Dealer> dealer_;
  std::vector<HolderId> holders_;
  double result_bytes_ = 0;  // Of the latest.
};

Async<> look_up(Context& context, const FanOut& job, std::vector<Places>& fields) {
  for (size_t field = 0; field < job.datasets.size(); ++field) {
    const BlockTable table = co_await saved_timestep(context, job.datasets[field], job.timestep);
    if (field == fields.size()) fields.push_back({table});
    if (std::exchange(fields[field].table, table).content() != table.content())
      throw Fault(FaultKind::conflict, "dataset_replaced", "the timestep has been saved anew in the meantime");
  }
}

// Asks all holders for these blocks.
Async<> search(Context& context, std::span<const BlockId> blocks, std::vector<Places>& fields, Duration patience) {
  for (Places& places : fields) places.found.clear();
  for (size_t first = 0; first < blocks.size(); first += kMostBlocksSought) {
    const std::span sought = blocks.subspan(first, std::min(kMostBlocksSought, blocks.size() - first));
    const std::function search_field = [&](size_t field) -> Async<> {
      Places& places = fields[field];
      wire::BlockSet keys;
      for (const BlockId block : sought) add_key(keys, places.table.key_of(block));
      places.note(sought, co_await ask_for_copies(context, places.table.tree(), keys, patience));
    };
    co_await for_each_index(fields.size(), fields.size(), search_field);
  }
}

// Whether the block has, or may have, a live copy in every field. A holder's silence does not show that it has none.
bool seems_live(const Roster& roster, BlockId block, std::span<const Places> fields) {
  const auto is_live = [&](HolderId holder) {
    const Roster::Member* member = roster.find(holder);
    return member && member->is_live();
  };
  return std::ranges::all_of(
      fields, [&](const Places& places) { return places.found.contains(block) || places.may_be_on(block, is_live); });
}

// Whether a holder that may have one of these blocks is down, but was not yet at that time.
bool has_failed_after(const Roster& roster, Time time, std::span<const BlockId> blocks,
                      std::span<const Places> fields) {
  const auto is_recent = [&](HolderId holder) {
    const Roster::Member* member = roster.find(holder);
    return member && !member->is_live() && !member->has_failed_since(time);
  };
  return std::ranges::any_of(fields, [&](const Places& places) {
    return std::ranges::any_of(
        blocks, [&](BlockId block) { return !places.found.contains(block) && places.may_be_on(block, is_recent); });
  });
}

}  // namespace

Async<BlockTable> saved_timestep(Context& context, DatasetPtr dataset, uint32_t timestep) {
  const Dataset& description = dataset->description;
  for (bool has_caught_up = false;; has_caught_up = true) {
    co_await find_same_dataset(context, description.name, dataset->id, timestep);
    const BlockTable table = co_await context.block_table(dataset, timestep);
    if (table.is_complete()) co_return table;
    if (has_caught_up) {
      throw context.denial({FaultKind::conflict, "not_ready",
                            fmt::format("timestep {} of \"{}\": only {} of its {} blocks are saved", timestep,
                                        description.name, table.saved_count(), table.block_count())},
                           dataset);
    }
    std::ignore = co_await context.catalog.catch_up_unless_down();  // denial() sees if it is down.
  }
}

Async<LeftBlocks> fan_out(Context& context, const FanOut& job) {
  std::vector<BlockId> left = job.blocks;
  std::vector<Places> fields;
  size_t left_at_last_search = 0;
  int64_t pauses = 0;
  Freshness places = Freshness::from_memory;
  for (Time give_up = Time::max(), moved, next_search;;) {
    co_await look_up(context, job, fields);
    const size_t before = left.size();
    Round round(context, job, fields);
    left = co_await round.run(left);
    if (left.size() < before || give_up == Time::max()) {
      moved = Clock::now();
      pauses = 0;
      give_up = moved + (job.allows_missing ? kPatienceIfAllowed : kPatience);
    }
    if (left.empty()) co_return LeftBlocks{};
    if (Clock::now() > give_up && places == Freshness::current) {
      const Time since = Clock::now() - kPatience;
      const bool was_away = has_failed_after(context.roster, since, left, fields);
      co_await search(context, left, fields, kLastSearchPatience);
      LeftBlocks kinds;
      for (const BlockId block : left)
        (seems_live(context.roster, block, fields) ? kinds.live : kinds.missing).push_back(block);
      if (!kinds.live.empty() && std::exchange(left_at_last_search, left.size()) != left.size()) continue;
      const bool may_return = was_away || has_failed_after(context.roster, since, kinds.missing, fields);
      if ((kinds.live.empty() || moved < since) && (!may_return || pauses++ >= kMostPauses)) co_return kinds;
      give_up = Clock::now() + kSearchPause;
    }
    if (left.size() < before || Clock::now() >= next_search) {
      co_await search(context, std::span(left).first(std::min(left.size(), kMostBlocksSought)), fields,
                      kSparesPatience);
      const bool is_first = std::exchange(next_search, Clock::now() + kSearchPause) == Time();
      if (is_first || left.size() < before) continue;
    }
    // Holders may come back, and repair may have moved the blocks.
    co_await job.tick(job.blocks.size() - left.size());
    co_await sleep_for(kRetryPause);
    places = co_await context.catalog.catch_up_unless_down();
    if (places == Freshness::from_memory && Clock::now() > give_up) {
      throw from_memory({FaultKind::unavailable, "no_live_copy", "some blocks have no live copy"});
    }
  }
}

}  // namespace dlvr
