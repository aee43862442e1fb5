// A catalog member's data folder.
#pragma once

#include <filesystem>
#include <string>

#include "catalog/member/etcd_version.h"
#include "catalog/member/start_rule.h"
#include "common/node/config.h"

namespace dlvr {

// What etcd votes with.
inline std::filesystem::path etcd_dir(const NodeConfig& config) { return config.data_dir / "etcd"; }
// What a learner fills.
inline std::filesystem::path learner_dir(const NodeConfig& config) { return config.data_dir / "learner"; }

// Where a restored disk has its snapshot.
inline std::filesystem::path snapshot_in(const std::filesystem::path& folder) { return folder / "snapshot.db"; }

// Never says `damaged`: only running etcd shows that. Draws a new token for a restored disk.
MemberDisk inspect_disk(const std::filesystem::path& folder);

// From now on the folder counts as intact, until someone copies it or puts other files into it.
void stamp_disk(const std::filesystem::path& folder);

// Notes that the installed etcd makes this folder's files.
void note_etcd(const std::filesystem::path& folder);
CatalogVersion version_of_disk(const std::filesystem::path& folder);

// Notes the etcd and the certificate that the member starts with, if it can.
void note_start(const NodeConfig& config);
// Whether it has been given another certificate since, as when an operator moves a member to this machine.
bool is_issued_anew(const NodeConfig& config);

void agree_to_found(const std::filesystem::path& folder, const std::string& token);

// Whether this member has made the folder's catalog from a back-up.
bool is_from_snapshot(const std::filesystem::path& folder);

// Empties etcd's folder. Any data that it has moves to a new folder under `set-aside`, and stays there.
void set_disk_aside(const NodeConfig& config);

}  // namespace dlvr
