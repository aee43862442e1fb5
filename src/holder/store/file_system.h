// A check of a copy must read the device, or the cache would hide damage. Not every file system lets it.
#pragma once

#include <filesystem>
#include <string>

namespace dlvr {

// Whether a direct read of the open file may come from the page cache, as one of compressed data on Btrfs does.
bool may_read_page_cache(int file);

// For a version such as "2.2.7-1". Earlier ones ignore O_DIRECT, and nothing empties their own cache.
bool zfs_reads_directly(const std::string& version);

// Throws a Fault that names the cure, if the folder's file system cannot be read past its cache.
void require_direct_reads(const std::filesystem::path& folder);

}  // namespace dlvr
