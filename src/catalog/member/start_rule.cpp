#include "catalog/member/start_rule.h"

#include <algorithm>
#include <tuple>

namespace dlvr {
namespace {

int worth(const MemberDisk& disk) {
  return disk.kind == MemberDisk::running  ? 3
         : disk.kind == MemberDisk::intact ? 2
         : disk.kind == MemberDisk::copy   ? 1
                                           : 0;
}

auto rank(const std::string& name, const MemberDisk& disk) { return std::tuple(worth(disk), disk.log, name); }

// The best disks may never make a quorum, as when one of them has stalled.
bool head_start_is_over(const MemberDisk& disk, const std::vector<MemberState>& others, Duration waited) {
  const auto newest = std::ranges::max_element(others, {}, &MemberState::intact_log);
  const bool is_awaited =
      newest != others.end() && newest->intact_log > disk.log && newest->since_starting < kHeadStart;
  return waited >= (is_awaited ? kLongestHeadStart : kHeadStart);
}

}  // namespace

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
  const bool is_intact = disk.kind == MemberDisk::intact;
  if (is_intact && head_start_is_over(disk, others, waited)) return StartStep::start;
  const auto is_ahead = [&](const MemberState& other) {
    return other.disk && rank(other.name, *other.disk) > rank(name, disk);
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

}  // namespace dlvr
