#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/view/vec.h"

namespace dlvr {

// The operator's word on the site.
struct SiteList {
  std::set<std::string> holders;  // All that it has. Empty if the operator does not say.
  std::set<std::string> adopted;  // Those whose folders are this cluster's, though nothing in them shows it.
  bool went_back = false;         // The catalog has, whether or not anything shows it.
};

// What only the admin can settle.
struct RecoveryChoices {
  struct Description {
    uint64_t dataset = 0;
    std::string name;
    Vec3 origin, spacing;
  };

  std::string preferred;                   // Of rival contents or times, this holder's win.
  std::optional<Description> description;  // For blocks that no holder has one for.
};

// How a gateway's latest run of `dlvr recover` is getting on, as in the public API.
struct RecoveryReport {
  // What was put back on record adds up over the passes. The rest is of the last one.
  void begin_pass() { *this = {.id = id, .state = state, .datasets = datasets, .deleted = deleted, .blocks = blocks}; }

  std::string id;              // Of the run.
  std::string state = "idle";  // Then "running", and "done" or "failed".
  std::string failure;
  uint64_t holders = 0;                      // That answered.
  std::vector<std::string> absent_holders;   // On record, but did not answer some call.
  std::vector<std::string> awaited_holders;  // The recovery goes on until these are back or written off.
  std::string recovering_remark;             // What the catalog still waits for. Empty once it has recovered.
  bool awaits_list = false;                  // Of the site's holders.
  std::vector<std::string> datasets;         // That were put back on record.
  std::vector<std::string> deleted;   // That were on record, though they had been deleted. They are hidden or gone.
  std::vector<std::string> sealed;    // All that are.
  std::vector<std::string> warnings;  // For a person. Each is about something that did not come back as it was.
  uint64_t timesteps = 0, timesteps_done = 0;  // That holders have blocks of, and that were not whole on record.
  uint64_t blocks_put_off = 0;  // They have no receipt, and an absent holder may have other content with one.
  uint64_t blocks = 0;          // That were put back on record.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryReport, id, state, failure, holders, absent_holders, awaited_holders,
                                   recovering_remark, awaits_list, datasets, deleted, sealed, warnings, timesteps,
                                   timesteps_done, blocks_put_off, blocks)

}  // namespace dlvr
