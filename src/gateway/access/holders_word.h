#pragma once

#include <set>
#include <string>

#include "gateway/cluster/roster.h"

namespace dlvr {

// What the holders in use know to be lost.
struct HoldersWord {
  std::set<HolderId> asked, heard;
  std::set<std::string> lost_tokens;  // Their hashes.
};

// Returns once each has answered, failed, or had a few seconds.
Async<HoldersWord> ask_for_lost_tokens(Roster& roster);

// The names of the holders that these know of, but for those that any of them knows to be draining. Takes those that
// do not answer out of `asked`.
Async<std::set<std::string>> ask_for_holders_in_use(Roster& roster, std::set<HolderId>& asked);

}  // namespace dlvr
