// Reads the records in an etcd snapshot, which is a bbolt database. etcd's own hash covers only the transfer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "catalog/member/etcd_version.h"

namespace dlvr {

struct SnapshotContents {
  int64_t revision = 0;
  std::map<std::string, int64_t> records;  // dlvr's current ones, each with the revision of its last change.
  size_t unchecked = 0;                    // Those that have no checksum.
};

// Throws a Fault if a record or the database is damaged.
SnapshotContents check_snapshot(const std::filesystem::path& file);

// Of a snapshot, or of a stopped member's database. Nothing if it has none, or is absent or damaged.
std::optional<EtcdVersion> catalog_version_in(const std::filesystem::path& file);

}  // namespace dlvr
