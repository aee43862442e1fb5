// Reads the records in an etcd snapshot, which is a bbolt database. etcd's own hash covers only the transfer.
#pragma once

#include <cstddef>
#include <filesystem>

namespace dlvr {

// Throws a Fault if a record or the database is damaged. Gives how many current records have no checksum.
size_t check_snapshot(const std::filesystem::path& file);

}  // namespace dlvr
