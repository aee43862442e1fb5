#include "catalog/member/start_rule.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace dlvr {
namespace {

int worth(const MemberDisk& disk) {
  return disk.kind == MemberDisk::running  ? 3
         : disk.kind == MemberDisk::intact ? 2
         : disk.kind == MemberDisk::copy   ? 1
                                           : 0;
}

auto rank(const std::string& name, const MemberDisk& disk) { return std::tuple(worth(disk), disk.log, name); }

bool is_of_same_snapshot(const MemberDisk& a, const MemberDisk& b) {
  const size_t dash = a.token.find('-');
  return dash != std::string::npos && b.token.starts_with(a.token.substr(0, dash + 1));
}

bool is_foreign(const MemberState& other, const MemberDisk& disk) {
  if (other.told.kind == MemberDisk::restored) return !is_of_same_snapshot(other.told, disk);
  return other.told.cluster != 0 && disk.cluster != 0 && other.told.cluster != disk.cluster;
}

bool is_restoring(const MemberState& other) { return other.disk && other.disk->kind == MemberDisk::restored; }

StartStep next_restoring_step(const MemberDisk& disk, const std::vector<MemberState>& others) {
  size_t agreed = 1;
  for (const MemberState& other : others) {
    const bool agrees = other.told.token == disk.token;
    if (!agrees && is_restoring(other) && !is_foreign(other, disk)) return StartStep::wait;
    if (!agrees && !other.disk && other.silent < kHeadStart) return StartStep::wait;
    agreed += agrees;
  }
  return agreed >= majority_of(others.size() + 1) ? StartStep::unpack : StartStep::wait;
}

// The best disks may never make a quorum, as when one of them has stalled.
bool head_start_is_over(const MemberDisk& disk, const std::vector<MemberState>& others, Duration waited) {
  const auto log_of = [&](const MemberState& other) { return is_foreign(other, disk) ? LogEnd{} : other.intact_log; };
  const auto newest = std::ranges::max_element(others, {}, log_of);
  const bool is_awaited = newest != others.end() && log_of(*newest) > disk.log && newest->since_starting < kHeadStart;
  return waited >= (is_awaited ? kLongestHeadStart : kHeadStart);
}

}  // namespace

bool could_make_majority(const MemberDisk& disk, const std::vector<MemberState>& others) {
  const auto counts = [&](const MemberState& other) {
    if (!other.disk || is_foreign(other, disk)) return false;
    return other.disk->kind != MemberDisk::running || other.told.cluster != 0 || disk.cluster == 0;
  };
  return std::cmp_greater_equal(1 + std::ranges::count_if(others, counts), majority_of(others.size() + 1));
}

StartStep next_start_step(const std::string& name, const MemberDisk& disk, const std::vector<MemberState>& others,
                          Duration waited) {
  const auto count = [&](MemberDisk::Kind kind) -> size_t {
    return std::ranges::count_if(others,
                                 [&](const MemberState& other) { return other.disk && other.disk->kind == kind; });
  };
  // No etcd starts before all have agreed, so one that runs shows that all have.
  if (disk.kind == MemberDisk::founding &&
      (count(MemberDisk::founding) == others.size() || count(MemberDisk::running) > 0)) {
    return StartStep::found;
  }
  if (disk.kind == MemberDisk::empty && count(MemberDisk::empty) + count(MemberDisk::founding) == others.size()) {
    const bool is_first = std::ranges::all_of(others, [&](const MemberState& other) { return name < other.name; });
    if (is_first || founding_token(others)) return StartStep::agree_to_found;
  }
  if (disk.kind == MemberDisk::restored) return next_restoring_step(disk, others);
  // Those that have yet to unpack the same snapshot must see this member's token.
  const auto is_unpacking = [&](const MemberState& other) { return is_restoring(other) && !is_foreign(other, disk); };
  if (!could_make_majority(disk, others) || std::ranges::any_of(others, is_unpacking)) return StartStep::wait;
  const bool is_intact = disk.kind == MemberDisk::intact;
  if (is_intact && head_start_is_over(disk, others, waited)) return StartStep::start;
  const auto is_ahead = [&](const MemberState& other) {
    return other.disk && !is_foreign(other, disk) && other.without_vote < kLongestReplay &&
           rank(other.name, *other.disk) > rank(name, disk);
  };
  const bool is_settled = std::ranges::all_of(
      others, [&](const MemberState& other) { return other.disk || (is_intact && other.silent >= kHeadStart); });
  const size_t ahead = std::ranges::count_if(others, is_ahead);
  return worth(disk) > 0 && is_settled && ahead < majority_of(others.size() + 1) ? StartStep::start : StartStep::wait;
}

std::optional<std::string> founding_token(const std::vector<MemberState>& others) {
  for (const MemberState& other : others) {
    if (other.disk && other.disk->kind == MemberDisk::founding) return other.disk->token;
  }
  return std::nullopt;
}

// One that a member has unpacked with, since that cannot change. Otherwise the lowest.
std::string restoring_token(const MemberDisk& disk, const std::vector<MemberState>& others) {
  std::pair<bool, std::string> best(true, disk.token);
  for (const MemberState& other : others) {
    if (!other.disk || !is_of_same_snapshot(disk, *other.disk)) continue;
    best = std::min(best, std::pair(is_restoring(other), other.disk->token));
  }
  return best.second;
}

}  // namespace dlvr
