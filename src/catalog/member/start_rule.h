// Decides when a catalog member may vote. No I/O, and no clock. See journal/catalog-members.md.
//
// Raft is safe while no voter forgets anything. So a member with an intact disk votes with it, and any other member
// waits for a quorum and joins it as a learner. With no quorum, and every member answering, the best disks start,
// just enough to make a majority. A leader then needs every vote, so it has all that any of them has.
//
// Logs of different catalogs, as from before and after a restore, cannot be compared. So no member starts until a
// majority could be of its catalog, and every restore makes a new one: its members agree on a random token.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"

namespace dlvr {

// The last entry of a Raft log. Raft's elections compare logs by it.
struct LogEnd {
  uint64_t term = 0, index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

struct MemberDisk {
  enum Kind : uint32_t {
    empty,
    founding,  // Empty, and the member has agreed to found a catalog.
    intact,    // The very files that the member last ran on.
    copy,      // Put there by someone else, so it may be old.
    damaged,   // etcd does not run on it.
    running,   // etcd has it open.
    restored,  // It has a snapshot, and has yet to agree with others on the catalog to make of it.
  };

  Kind kind = empty;
  LogEnd log;  // Of an intact disk or a copy.
  // What tells a new catalog from any other, until it has had a leader. After a restore it is "SNAPSHOT-RANDOM".
  std::string token;
  uint64_t cluster = 0;  // etcd's id of the log's catalog, if it is known.
};

struct MemberState {
  std::string name;
  std::optional<MemberDisk> disk;  // Nothing if the member does not answer.
  Duration silent{};               // How long it has not answered.
  LogEnd intact_log;               // If it last told of an intact disk. It stays while the member runs or is silent.
  Duration since_starting{};       // How long ago it was last seen to wait its turn, or to open its files.
  MemberDisk told;                 // What it last told of its disk. That too stays.
  Duration without_vote{};         // For how long its etcd has been saying that it is no voter.
};

constexpr size_t majority_of(size_t members) { return members / 2 + 1; }

enum class StartStep {
  wait,
  agree_to_found,  // With founding_token(), or with a new token if there is none.
  found,
  start,
  unpack,  // The snapshot, with the disk's token.
};

// A disk that was restored as a whole image looks intact, though it is old. So an intact disk waits this long for a
// silent member, and for the newest log to win an election. A copy waits for ever.
constexpr Duration kHeadStart = std::chrono::seconds(10);
// A member that is slow to open its files looks just like one that has stalled for good.
constexpr Duration kLongestHeadStart = std::chrono::minutes(2);

// A member that runs as a learner takes none of the majority's places, once it has said so for this long.
constexpr Duration kLongestReplay = std::chrono::seconds(5);

// Whether enough members answer that could be of this disk's catalog. One that runs counts once it has named its own.
bool could_make_majority(const MemberDisk& disk, const std::vector<MemberState>& others);

// While the others have no quorum. `waited` is for how long they could have made a majority.
StartStep next_start_step(const std::string& name, const MemberDisk& disk, const std::vector<MemberState>& others,
                          Duration waited);

std::optional<std::string> founding_token(const std::vector<MemberState>& others);

// The token that a restored disk should take.
std::string restoring_token(const MemberDisk& disk, const std::vector<MemberState>& others);

}  // namespace dlvr
