// Reads the records in an etcd snapshot, which is a bbolt database. etcd's own hash covers only the transfer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace dlvr {

struct SnapshotContents {
  uint64_t revision = 0;
  size_t records = 0, unchecked = 0;  // dlvr's current ones, and those that have no checksum.
};

// Throws a Fault if a record or the database is damaged.
SnapshotContents check_snapshot(const std::filesystem::path& file);

}  // namespace dlvr
