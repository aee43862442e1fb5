// Decides when the state `recovering` ends. No I/O, and no clock. See journal/recovering.md.
//
// A saved block leaves its receipt on three holders in three groups. After a loss two of them may have been wiped too,
// so every holder must be listed or written off. After a cold start with no sign of a loss, any one receipt would
// be such a sign. So it is enough that the unlisted holders cannot have all three. A holder with gaps shows no
// more than an unlisted one. No wait gives a holder up.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

namespace dlvr {

// A holder that may have saved blocks.
struct HolderStanding {
  enum Listing {
    unlisted,
    doubted,     // Unlisted, and it has shown something that the catalog lacks.
    put_off,     // It has answered, but nothing tells yet whether some of its copies were saved.
    unreadable,  // It has answered, but cannot read a copy or a note that the catalog may lack.
    listed,
  };
  enum Presence {
    up,
    absent,
    long_gone,  // For repair's grace period, even when the state began.
  };
  enum WriteOff {
    kept,
    written_off,
    revoked,  // Before it was listed. It can tell nothing any more, but its loss has yet to be accepted.
    loss_accepted,
  };

  std::string name;
  int group = 0;
  Listing listing = unlisted;
  Presence presence = up;
  WriteOff write_off = kept;
  bool has_gaps = false;  // Its disk was emptied or is damaged, so it may have had what it does not show.
  bool is_part_time = false;
};

enum class Setback {
  none,      // Nothing shows that the catalog has gone back.
  loss,      // It has.
  unheard,   // It is known to have, and some holder on the operator's list has yet to be heard: see awaits_holders().
  unlisted,  // Likewise, and the operator has yet to give that list.
};

struct RecoveryVerdict {
  Setback setback = Setback::none;
  bool is_over = false;
  bool knows_names = false;                 // Enough holders have answered for a dataset's name to count as free.
  bool knows_deletions = false;             // Of the holders that noted each, one has told of it.
  bool knows_leavers = false;               // Holders in three groups note the end of a drain, so one has told of it.
  bool reaches_stayers = false;             // One of those is up, so not all that are up can have been drained.
  std::vector<std::string> to_list;         // They are up, and have yet to answer.
  std::vector<std::string> awaited;         // They are down, and neither listed nor written off.
  std::vector<std::string> need_accepting;  // They are written off, and may have all copies of a block.
  std::vector<std::string> cannot_read;

  // For a person: what it waits for, and what ends that.
  std::string remark() const;
  bool operator==(const RecoveryVerdict&) const = default;
};

// In `short_groups`, a holder was emptied or revoked earlier, and repair has yet to make its copies again.
RecoveryVerdict judge_recovery(std::span<const HolderStanding> holders, Setback setback,
                               const std::set<int>& short_groups = {});

}  // namespace dlvr
