// What operators see of a cluster. Each struct converts to and from its JSON in the public API.
#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/protocol/region_status.h"

namespace dlvr {

// Each includes those before it.
enum class Rights { read, write, admin };

const char* to_string(Rights rights);
Rights parse_rights(const std::string& text);  // Throws a Fault.
void to_json(nlohmann::json& json, Rights rights);
void from_json(const nlohmann::json& json, Rights& rights);

// The bearer of a token.
struct User {
  std::string name;  // Empty for the cluster's own token, which has no per-user limits.
  Rights rights = Rights::read;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(User, name, rights)

struct BlockHolder {
  std::string holder, group;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BlockHolder, holder, group)

struct HolderStatus {
  std::string name, group, address;
  std::string state;  // "up", "slow" or "down".
  bool draining = false, revoked = false;
  double speed = 0, usual_speed = 0;  // In effort a second.
  uint64_t free_bytes = 0, used_bytes = 0;
  uint64_t copies = 0;  // On record.
  bool part_time = false;
  double grace_s = 0;  // How long it may be absent before its copies are made again.
  bool full = false;   // It has used nearly all of its room.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HolderStatus, name, group, address, state, draining, revoked, speed,
                                                usual_speed, free_bytes, used_bytes, copies, part_time, grace_s, full)

struct RepairStatus {
  std::string director;            // The gateway that directs repair. Empty between two.
  uint64_t blocks_short = 0;       // With fewer than three live copies, whether or not the grace period is over.
  uint64_t blocks_unreadable = 0;  // With none.
  uint64_t copies_to_make = 0;
  uint64_t copies_to_move = 0;  // To holders that are far below their share. They wait while there are copies to make.
  uint64_t copies_made = 0;     // Or moved, since there were last none of either.
  double seconds_left = 0;      // For the copies to make, or else for those to move.
  uint64_t copies_unrecorded = 0;  // On holders, of blocks that the catalog lacks. `dlvr recover` records them.
  uint64_t copies_stuck = 0;       // To be made, but no holder can take them.
  // Of blocks_short, those that have a live copy, and lack only those of part-time holders that are expected back.
  uint64_t blocks_short_for_now = 0;
  uint64_t blocks_without_steady_copy = 0;
  bool current = true;  // If not, there may be more than these figures say.
  bool operator==(const RepairStatus&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RepairStatus, director, blocks_short, blocks_unreadable, copies_to_make,
                                                copies_to_move, copies_made, seconds_left, copies_unrecorded,
                                                copies_stuck, blocks_short_for_now, blocks_without_steady_copy, current)

struct DrainProgress {
  bool done = false;         // The holder is revoked, and can be destroyed.
  uint64_t copies_left = 0;  // To move, or to check.
  std::string remark;        // For a person: what holds the drain up, or what could not be checked.
  double seconds_left = 0;   // Until all copies of the cluster are made, this holder's among them. 0 if none wait.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DrainProgress, done, copies_left, remark, seconds_left)

struct CatalogRoomStatus {
  uint64_t used_bytes = 0, limit_bytes = 0;
  bool full = false;  // New datasets and uploads are refused.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogRoomStatus, used_bytes, limit_bytes, full)

struct DatasetStatus {
  uint32_t timesteps = 0, ready_timesteps = 0;
  uint64_t disk_bytes = 0;                               // All copies and regions, as the holders last told.
  uint64_t coarse_copies = 0, coarse_copies_wanted = 0;  // Of its ready timesteps' regions.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatasetStatus, timesteps, ready_timesteps, disk_bytes, coarse_copies,
                                   coarse_copies_wanted)

// See catalog/records/deletions.h.
struct HiddenDataset {
  std::string id;
  std::string name;  // Empty if no holder has its description.
  uint32_t timesteps = 0;
  uint64_t disk_bytes = 0;           // As in DatasetStatus.
  std::vector<std::string> told_by;  // Up to three of the holders that knew of the deletion when the catalog did not.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HiddenDataset, id, name, timesteps, disk_bytes, told_by)

struct ClusterStatus {
  bool catalog_up = false;
  std::map<std::string, std::string> catalog_members;  // By address: "up", "joining", "damaged" or "down".
  uint64_t catalog_seats = 0;  // The voters on etcd's own record. More than the members if one was left behind.
  uint64_t datasets = 0, blocks = 0;
  uint64_t hidden_datasets = 0;  // They are not among those.
  bool blocks_counted = true;    // If not, the gateway has read only part of the catalog, so its counts are too low.
  std::vector<std::string> gateways;  // Their URLs.
  std::map<std::string, std::string> gateways_by_name;
  std::vector<HolderStatus> holders;
  RepairStatus repair;
  RegionStatus regions;
  CatalogRoomStatus catalog_room;
  std::map<std::string, DatasetStatus> datasets_by_name;
  nlohmann::json policy = nlohmann::json::object();    // The gateway's `policy` keys.
  std::map<std::string, int64_t> certificates_expire;  // See gateway/cluster/certificates.h.
  bool recovering = false;                             // The catalog may lack saved data.
  std::string recovering_remark;                       // For a person: what it waits for.
  std::vector<std::string> awaited_holders;            // Those that it waits for, and that are down.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterStatus, catalog_up, catalog_members, catalog_seats, datasets,
                                                hidden_datasets, blocks, blocks_counted, gateways, gateways_by_name,
                                                holders, repair, regions, catalog_room, datasets_by_name, policy,
                                                certificates_expire, recovering, recovering_remark, awaited_holders)

}  // namespace dlvr
