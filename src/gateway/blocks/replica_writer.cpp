#include "gateway/blocks/replica_writer.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A substitute is started beside a put that has not moved for longer than these.
constexpr Duration kQuietPatience = 300ms;
constexpr double kPatientBytesPerSecond = 2e6;

constexpr Duration kReturnPatience = 2s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kLookAgain = 100ms;

}  // namespace

ReplicaWriter::ReplicaWriter(Context& context, PutOn put, size_t bytes, const Replicas& preferred, uint64_t seed,
                             Duration patience)
    : context_(context), put_(std::move(put)), bytes_(bytes), preferred_(preferred), seed_(seed), patience_(patience) {}

Async<Replicas> ReplicaWriter::spread() {
  moved_ = Clock::now();
  for (Time give_up_at = Clock::now() + kReturnPatience;;) {
    const Time now = Clock::now();
    note_progress(now);
    if (is_given_up_ || now >= moved_ + std::max(5 * patience_, transfer_time(bytes_))) throw too_few_holders();
    const std::vector<Candidate> hopeful = promising(now);
    const bool awaits_steady_copy = std::ranges::all_of(stored_, &Candidate::part_time) &&
                                    !std::ranges::all_of(hopeful, &Candidate::part_time) &&
                                    now < moved_ + 4 * patience_;
    const std::optional<Replicas> stored = usable_replicas(preferred_, stored_, seed_);
    if (stored && !awaits_steady_copy) co_return *stored;
    if (const std::optional<Replicas> replicas = usable_replicas(preferred_, hopeful, seed_)) {
      start(*replicas, now);
    } else if (now >= give_up_at && std::ranges::none_of(puts_, [](auto& put) { return put.second.is_under_way(); })) {
      throw too_few_holders();
    } else {
      context_.roster.recheck_room(bytes_);
    }
    co_await changed_.wait(now + kLookAgain);
  }
}

void ReplicaWriter::reject(HolderId holder) {
  std::erase_if(stored_, [&](const Candidate& candidate) { return candidate.id == holder; });
  puts_[holder] = {Put::failed, Clock::now()};
}

void ReplicaWriter::give_up() {
  is_given_up_ = true;
  for (auto& [holder, put] : puts_) {
    if (put.taking) put.taking->request_stop();
  }
}

std::vector<HolderId> ReplicaWriter::abandon(std::function<void(HolderId)> on_late) {
  on_late_ = std::move(on_late);
  return {ever_stored_.begin(), ever_stored_.end()};
}

// Time spent behind frames on this gateway's link, or behind other puts that the holder is storing, is not its fault.
void ReplicaWriter::note_progress(Time now) {
  for (auto& [holder, put] : puts_) {
    const Roster::Member& member = *context_.roster.find(holder);
    if (!put.is_under_way() || !member.is_live() || !member.link->connection) continue;
    const size_t unsent_bytes = member.link->connection->unsent_bytes(Lane::bulk);
    if (unsent_bytes < std::exchange(put.unsent_bytes, unsent_bytes)) put.since = now;
    put.since = std::max(put.since, member.stored_at);
    if (put.taking && (now - put.since > patience() || !context_.roster.find(*giver_)->is_live())) {
      put.taking->request_stop();
      put.since = now;
    }
    if (put.since > put.began) moved_ = std::max(moved_, put.since);
  }
}

Duration ReplicaWriter::patience() const { return patience_ + from_seconds(bytes_ / kPatientBytesPerSecond); }

std::vector<Candidate> ReplicaWriter::promising(Time now) const {
  std::vector<Candidate> holders = context_.roster.candidates(bytes_);
  std::erase_if(holders, [&](const Candidate& holder) {
    const auto put = puts_.find(holder.id);
    if (put == puts_.end()) return false;
    if (!put->second.is_under_way()) return true;
    return now - put->second.since > (context_.roster.find(holder.id)->is_live() ? patience() : kQuietPatience);
  });
  holders.insert(holders.end(), stored_.begin(), stored_.end());
  // Only when there is nobody else does a holder that failed get another try.
  if (spans_three_groups(holders)) return holders;
  for (const Candidate& holder : context_.roster.candidates(bytes_)) {
    const auto put = puts_.find(holder.id);
    if (put == puts_.end() || put->second.state != Put::failed) continue;
    if (now - put->second.since > kRetryPause && retries_left_ > 0) holders.push_back(holder);
  }
  return holders;
}

void ReplicaWriter::start(const Replicas& replicas, Time now) {
  if (take_ && !giver_) {
    const auto burden = [&](HolderId holder) {
      const FleetMember& link = *context_.roster.find(holder)->link;
      const size_t unsent_bytes = link.connection ? link.connection->unsent_bytes(Lane::bulk) : SIZE_MAX;
      return std::tuple(!link.is_dialable, unsent_bytes, scramble(seed_ + holder));
    };
    giver_ = std::ranges::min(replicas, {}, burden);
    start(*giver_, now);
  }
  if (giver_ && puts_.at(*giver_).is_under_way() && std::ranges::count(replicas, *giver_) > 0 && puts_.size() == 1)
    return;
  for (const HolderId holder : replicas) start(holder, now);
}

void ReplicaWriter::start(HolderId holder, Time now) {
  const auto [put, first] = puts_.try_emplace(holder);
  if (!first && put->second.state != Put::failed) return;
  if (!first) --retries_left_;
  put->second = {Put::under_way, now, now};
  if (first && giver_ && puts_.at(*giver_).state == Put::stored) {
    put->second.taking.emplace();
    moved_ = now;
  }
  spawn(context_.node.loop(), send(shared_from_this(), holder));
}

Async<uint64_t> ReplicaWriter::take_or_put(HolderId holder) {
  if (const std::optional<std::stop_source> taking = puts_.at(holder).taking) {
    const std::shared_ptr<void> end(nullptr, [&](void*) { puts_.at(holder).taking.reset(); });
    try {
      co_return co_await take_(holder, *giver_, taking->get_token());
    } catch (const Fault& fault) {
      if (fault.reason != "no_source" && !taking->stop_requested()) throw;
      puts_.at(holder).since = Clock::now();
    }
  }
  co_return co_await put_(holder);
}

Async<> ReplicaWriter::send(std::shared_ptr<ReplicaWriter> self, HolderId holder) {
  Roster& roster = self->context_.roster;
  try {
    const uint64_t room_bytes = co_await self->take_or_put(holder);
    roster.note_stored(holder, room_bytes);
    const Roster::Member& member = *roster.find(holder);
    self->stored_.push_back(
        {.id = holder, .group = member.group, .speed = member.speed(), .part_time = member.is_part_time()});
    self->puts_[holder].state = Put::stored;
    self->ever_stored_.insert(holder);
    if (self->on_late_) self->on_late_(holder);
  } catch (const Fault& fault) {
    if (fault.reason == "disk_full") roster.note_room(holder, 0);
    self->reject(holder);
  }
  self->changed_.notify_all();
}

}  // namespace dlvr
