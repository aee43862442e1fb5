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

}  // namespace dlvr
