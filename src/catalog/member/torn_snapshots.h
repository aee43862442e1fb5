// While etcd 3.6 replays its log, it may save a snapshot that has Raft's voters of that moment, but the database's
// members of now. From such a snapshot it skips the later changes of members, and then never knows who votes.
// See journal/etcd-versions.md.
#pragma once

#include <filesystem>

namespace dlvr {

// etcd then replays from the snapshot before. These files hold no records. etcd must not be running.
void remove_torn_snapshots(const std::filesystem::path& etcd_dir);

}  // namespace dlvr
