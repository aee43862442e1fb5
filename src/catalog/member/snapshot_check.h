// Reads the records in an etcd snapshot, which is a bbolt database. etcd's own hash covers only the transfer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace dlvr {

struct SnapshotContents {
  int64_t revision = 0;
  std::map<std::string, int64_t> records;  // dlvr's current ones, each with the revision of its last change.
  size_t unchecked = 0;                    // Those that have no checksum.
};

// Throws a Fault if a record or the database is damaged.
SnapshotContents check_snapshot(const std::filesystem::path& file);

}  // namespace dlvr
