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
      for (const HolderId holder : *replicas) start(holder, now);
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
    if (put.since > put.began) moved_ = std::max(moved_, put.since);
  }
}

std::vector<Candidate> ReplicaWriter::promising(Time now) const {
  const Duration patience = patience_ + from_seconds(bytes_ / kPatientBytesPerSecond);
  std::vector<Candidate> holders = context_.roster.candidates(bytes_);
  std::erase_if(holders, [&](const Candidate& holder) {
    const auto put = puts_.find(holder.id);
    if (put == puts_.end()) return false;
    if (!put->second.is_under_way()) return true;
    return now - put->second.since > (context_.roster.find(holder.id)->is_live() ? patience : kQuietPatience);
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

void ReplicaWriter::start(HolderId holder, Time now) {
  const auto [put, first] = puts_.try_emplace(holder);
  if (!first && put->second.state != Put::failed) return;
  if (!first) --retries_left_;
  put->second = {Put::under_way, now, now};
  spawn(context_.node.loop(), send(shared_from_this(), holder));
}

Async<> ReplicaWriter::send(std::shared_ptr<ReplicaWriter> self, HolderId holder) {
  Roster& roster = self->context_.roster;
  try {
    const uint64_t room_bytes = co_await self->put_(holder);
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
