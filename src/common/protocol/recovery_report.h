#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <string>
#include <vector>

namespace dlvr {

// How a gateway's latest run of `dlvr recover` is getting on, as in the public API.
struct RecoveryReport {
  // What was put back on record adds up over the passes. The rest is of the last one.
  void begin_pass() {
    *this = {.id = id, .state = state, .datasets = datasets, .deleted = deleted, .kept = kept, .blocks = blocks};
  }

  std::string id;              // Of the run.
  std::string state = "idle";  // Then "running", and "done" or "failed".
  std::string failure;
  uint64_t holders = 0;                      // That answered.
  std::vector<std::string> absent_holders;   // On record, but did not answer some call.
  std::vector<std::string> awaited_holders;  // Older datasets take no new blocks until these are back or written off.
  std::string recovering_remark;             // What the catalog still waits for. Empty once it has recovered.
  std::vector<std::string> datasets;         // That were put back on record.
  std::vector<std::string> deleted;          // That were on record, though they had been deleted.
  std::vector<std::string> kept;             // That only some holders knew as deleted.
  std::vector<std::string> warnings;         // For a person. Each is about something that did not come back as it was.
  uint64_t timesteps = 0, timesteps_done = 0;  // That holders have blocks of, and that were not whole on record.
  uint64_t blocks_put_off = 0;  // They have no receipt, and an absent holder may have other content with one.
  uint64_t blocks = 0;          // That were put back on record.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryReport, id, state, failure, holders, absent_holders, awaited_holders,
                                   recovering_remark, datasets, deleted, kept, warnings, timesteps, timesteps_done,
                                   blocks_put_off, blocks)

}  // namespace dlvr
