#include "catalog/member/torn_snapshots.h"

#include <boost/crc.hpp>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/protocol/quorum.pb.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;
using Ids = std::vector<uint64_t>;

// Its log has one entry, a change of members with the index 50.
class TornSnapshots : public testing::Test {
 protected:
  TornSnapshots() {
    wire::WalEntry entry;
    entry.set_type(1);
    entry.set_index(50);
    wire::WalRecord record;
    record.set_type(2);
    record.set_data(entry.SerializeAsString());
    boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc;
    crc.process_bytes(record.data().data(), record.data().size());
    record.set_crc(crc.checksum());
    const uint64_t length = record.ByteSizeLong();
    write_private_text(folder_ / "member/wal/0-0.wal",
                       std::string(reinterpret_cast<const char*>(&length), sizeof length) + record.SerializeAsString());
  }
  ~TornSnapshots() override { fs::remove_all(folder_); }

  bool keeps(const std::string& bytes) {
    const fs::path file = folder_ / "member/snap/1-1.snap";
    write_private_text(file, bytes);
    remove_torn_snapshots(folder_);
    return fs::exists(file);
  }

 private:
  const fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("torn-{:x}", random_id());
};

// etcd's own list has the voters 0xa and 0x1b, and the learner 0xc.
std::string snapshot(uint64_t index, const Ids& voters, const Ids& learners) {
  nlohmann::json store;
  auto& members = store["Root"]["Children"]["0"]["Children"]["members"]["Children"];
  for (const char* id : {"a", "1b"}) members[id]["Children"]["raftAttributes"]["Value"] = R"({"peerURLs":[]})";
  members["c"]["Children"]["raftAttributes"]["Value"] = R"({"peerURLs":[],"isLearner":true})";
  wire::SnapFile file;
  file.mutable_snapshot()->set_store(store.dump());
  wire::SnapFile::Metadata& metadata = *file.mutable_snapshot()->mutable_metadata();
  metadata.set_index(index);
  metadata.mutable_seats()->mutable_voters()->Add(voters.begin(), voters.end());
  metadata.mutable_seats()->mutable_learners()->Add(learners.begin(), learners.end());
  return file.SerializeAsString();
}

TEST_F(TornSnapshots, OneWhoseListsAgreeStays) { EXPECT_TRUE(keeps(snapshot(49, {0x1b, 0xa}, {0xc}))); }

TEST_F(TornSnapshots, OneThatIsAheadOfItsPlaceInTheLogGoes) {
  EXPECT_FALSE(keeps(snapshot(49, {0xa, 0x1b}, {})));
  EXPECT_FALSE(keeps(snapshot(49, {0xa, 0xd}, {0xc})));
  EXPECT_FALSE(keeps(snapshot(49, {0xa}, {0x1b, 0xc})));
}

TEST_F(TornSnapshots, OneThatNoLaterChangeExplainsStays) { EXPECT_TRUE(keeps(snapshot(50, {0xa, 0x1b}, {}))); }

TEST_F(TornSnapshots, ADamagedOneIsLeftToEtcd) {
  EXPECT_TRUE(keeps(""));
  EXPECT_TRUE(keeps("no snapshot"));
}

}  // namespace
}  // namespace dlvr
