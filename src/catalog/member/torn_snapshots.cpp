#include "catalog/member/torn_snapshots.h"

#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include <map>

#include "catalog/member/wal.h"
#include "common/base/text_file.h"
#include "common/protocol/quorum.pb.h"

namespace dlvr {
namespace {

using nlohmann::json;
using Learns = std::map<uint64_t, bool>;  // By a member's id.

Learns known_to_raft(const wire::SnapFile::Seats& seats) {
  Learns learns;
  for (const uint64_t id : seats.voters()) learns[id] = false;
  for (const uint64_t id : seats.learners()) learns[id] = true;
  return learns;
}

Learns known_to_etcd(const json& store) {
  Learns learns;
  for (const auto& [id, member] : store.at("/Root/Children/0/Children/members/Children"_json_pointer).items()) {
    const std::string attributes = member.at("/Children/raftAttributes/Value"_json_pointer);
    learns[std::strtoull(id.c_str(), nullptr, 16)] = json::parse(attributes).value("isLearner", false);
  }
  return learns;
}

bool is_torn(const std::filesystem::path& etcd_dir, const std::filesystem::path& path) {
  try {
    wire::SnapFile file;
    if (path.extension() != ".snap" || !file.ParseFromString(read_text(path))) return false;
    const wire::SnapFile::Metadata& metadata = file.snapshot().metadata();
    return known_to_etcd(json::parse(file.snapshot().store())) != known_to_raft(metadata.seats()) &&
           changes_members_after(etcd_dir, metadata.index());
  } catch (const std::exception&) {
    return false;  // What to make of a damaged file is for etcd to say.
  }
}

}  // namespace

void remove_torn_snapshots(const std::filesystem::path& etcd_dir) {
  std::error_code no_folder;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(etcd_dir / "member/snap", no_folder)) {
    if (!is_torn(etcd_dir, file)) continue;
    spdlog::info("{} has two lists of members that differ, so it is removed", file.string());
    std::filesystem::remove(file);
  }
}

}  // namespace dlvr
