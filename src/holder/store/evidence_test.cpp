#include <gmock/gmock.h>

#include "holder/store/dataset_notes.h"
#include "holder/store/faulty_disk.h"
#include "holder/store/folder_note.h"
#include "holder/store/holder_notes.h"
#include "holder/store/receipts.h"
#include "holder/store/sample_blocks.h"
#include "holder/store/set_aside.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

wire::KeepDatasetNotes note_of(DatasetId id, uint32_t version, const std::string& record, bool deleted = false) {
  wire::KeepDatasetNotes request;
  wire::DatasetNote& note = *request.add_notes();
  note.set_id(id);
  note.set_version(version);
  note.set_record(record);
  note.set_deleted(deleted);
  return request;
}

TEST(DatasetNotes, OnlyAHigherVersionOrADeletionReplacesANote) {
  FaultyDisk disk;
  DatasetNotes notes(disk);
  notes.keep(note_of(7, 2, "first"));
  notes.keep(note_of(7, 2, "rival"));
  notes.keep(note_of(7, 1, "older"));
  EXPECT_EQ(notes.read(7).record(), "first");
  notes.keep(note_of(7, 3, "grown"));
  disk.restart_after_power_cut();
  EXPECT_EQ(DatasetNotes(disk).read(7).record(), "grown");
  notes.keep(note_of(7, 0, "", true));
  const wire::NotedDatasets noted = DatasetNotes(disk).keep(note_of(7, 4, "late"));
  EXPECT_THAT(noted.deleted(), ElementsAre(7));
  EXPECT_TRUE(noted.described().empty());
}

TEST(Receipts, OutlastAPowerCutAndATornWriteButNotTheirDataset) {
  const BlockKey old{{7, 0}, 1, 10}, newest{{7, 1}, 0, 11}, repeated{{7, 0}, 2, 12};
  FaultyDisk disk;
  wire::KeepReceipts first, second;
  add_key(*first.mutable_first(), old);
  add_key(*second.mutable_first(), newest);
  add_key(*second.mutable_again(), repeated);
  Receipts(disk).keep(first);
  const std::vector<std::byte> torn(50, std::byte{1});
  disk.open("0000000000000007.receipts", OpenMode::update)->write(32, torn);
  Receipts(disk).keep(second);
  disk.restart_after_power_cut();
  EXPECT_THAT(from_wire(Receipts(disk).read({7, 0}).blocks()), ElementsAre(old, repeated));
  EXPECT_THAT(from_wire(Receipts(disk).read({7, 1}).blocks()), ElementsAre(newest));

  wire::NotedDatasets deleted;
  deleted.add_deleted(7);
  Receipts(disk).complete(deleted);
  EXPECT_THAT(disk.list(), IsEmpty());
}

TEST(DatasetNotes, ANewNameReplacesTheSameVersion) {
  FaultyDisk disk;
  DatasetNotes notes(disk);
  notes.keep(note_of(7, 2, "record"));
  for (const uint32_t version : {2, 1}) {
    wire::KeepDatasetNotes renamed = note_of(7, version, "record");
    renamed.mutable_notes(0)->set_name("name" + std::to_string(version));
    notes.keep(renamed);
  }
  EXPECT_EQ(notes.read(7).name(), "name2");
}

TEST(DatasetNotes, ADeletionCoversOnlyTheStampsThatItKnew) {
  FaultyDisk disk;
  DatasetNotes notes(disk);
  const auto is_deleted_after = [&](bool deleted, uint32_t edits, uint64_t generation = 1) {
    wire::KeepDatasetNotes request = note_of(7, 1, "", deleted);
    *request.mutable_notes(0)->mutable_stamp() = to_wire(DatasetStamp{{{generation, edits}}});
    return !notes.keep(request).deleted().empty();
  };
  EXPECT_TRUE(is_deleted_after(true, 5));
  EXPECT_TRUE(is_deleted_after(false, 5));
  EXPECT_FALSE(is_deleted_after(false, 6));
  EXPECT_FALSE(is_deleted_after(true, 5));
  EXPECT_TRUE(is_deleted_after(true, 6));
  EXPECT_FALSE(is_deleted_after(false, 1, 2));
  EXPECT_FALSE(is_deleted_after(false, 1000));
  EXPECT_FALSE(is_deleted_after(true, 1000));
}

TEST(DatasetNotes, ADeletionOfAnEarlierReleaseOrSiteIsSignedAnew) {
  FaultyDisk disk;
  DatasetNotes notes(disk);
  wire::KeepDatasetNotes request = note_of(7, 0, "", true);
  for (const uint64_t authority : {0, 1, 2}) {
    request.mutable_notes(0)->set_authority(authority);
    request.mutable_notes(0)->set_proof(std::string(authority, 's'));
    EXPECT_EQ(notes.keep(request).authorities().at(7), authority);
    EXPECT_EQ(notes.read(7).proof().size(), authority);
  }
}

TEST(DatasetNotes, OneThatCannotBeReadIsNeitherNoneNorReplacedByARecoveringCatalog) {
  FaultyDisk disk;
  DatasetNotes(disk).keep(note_of(7, 0, "", true));
  disk.fail_reads(2, EIO);
  DatasetNotes notes(disk);
  EXPECT_THAT(notes.keep(note_of(7, 1, "restored")).unreadable(), ElementsAre(7));
  EXPECT_THAT(notes.keep({}).deleted(), ElementsAre(7));
}

TEST(FolderNote, AnEmptyFolderHasGapsUntilTheyAreClosed) {
  FaultyDisk disk;
  FolderNote(disk, 1).note_joined();
  DatasetNotes(disk).keep(note_of(7, 1, "record"));
  EXPECT_TRUE(FolderNote(disk, 1).has_gaps());
  FolderNote(disk, 1).set_gaps(false);
  EXPECT_FALSE(FolderNote(disk, 1).has_gaps());
  EXPECT_EQ(FolderNote(disk, 1).other_authority(), 0);
  EXPECT_EQ(FolderNote(disk, 2).other_authority(), 1);
}

TEST(HolderNotes, ForgetNobody) {
  FaultyDisk disk;
  wire::HolderList list;
  list.add_holders()->set_name("h0");
  list.add_holders()->set_name("h1");
  HolderNotes(disk).keep(list);
  list.mutable_holders()->RemoveLast();
  list.mutable_holders(0)->set_draining(true);
  HolderNotes(disk).keep(list);
  disk.restart_after_power_cut();
  const wire::HolderList kept = HolderNotes(disk).read();
  ASSERT_EQ(kept.holders_size(), 2);
  EXPECT_TRUE(kept.holders(0).draining());
  EXPECT_EQ(kept.holders(1).name(), "h1");
}

TEST(DatasetNotes, NoFlippedBitIsBelieved) {
  FaultyDisk disk;
  DatasetNotes(disk).keep(note_of(7, 2, "record"));
  for (std::byte& byte : disk.names.begin()->second->seen) {
    byte ^= std::byte{1};
    EXPECT_EQ(DatasetNotes(disk).keep({}).ByteSizeLong(), 0);
    byte ^= std::byte{1};
  }
}

class SetAsideTest : public testing::Test {
 protected:
  SetAsideTest() {
    batch.put_in(store);
    *unsaved.add_unsaved() = *superseded.add_superseded() = *take_back.add_take_back() = batch.set();
    unsaved.set_drop_expired(true);
    superseded.set_drop_expired(true);
    refused = superseded;
    refused.set_refused(true);
  }

  SetAsideMarks restarted() { return {store, 1h, 24h}; }

  const SetAsideMarks::Date start{1000h};
  const SampleBatch batch{{5}};
  Store store{std::make_shared<FaultyDisk>(), 0};
  wire::SetAside unsaved, superseded, refused, take_back;
};

TEST_F(SetAsideTest, AnUnsavedCopyIsNeverDropped) {
  SetAsideMarks marks = restarted();
  EXPECT_EQ(marks.apply(unsaved, start).overdue(), 0);
  EXPECT_EQ(marks.bytes(start), 0);
  EXPECT_EQ(marks.apply(unsaved, start + 10000h).overdue(), 1);
  EXPECT_EQ(marks.bytes(start + 1h), store.usage().block_bytes);
  EXPECT_TRUE(store.has(batch.keys[0]));
  EXPECT_THAT(marks.apply(take_back, start + 10000h).unsaved(), IsEmpty());
}

TEST_F(SetAsideTest, ASupersededCopyStaysUnlessItsUploadWasRefused) {
  restarted().apply(superseded, start);
  EXPECT_EQ(restarted().apply(superseded, start + 10000h).superseded_size(), 1);
  EXPECT_TRUE(store.has(batch.keys[0]));
}

TEST_F(SetAsideTest, ARefusedCopyGoesOnlyWhenItIsNamedAgainAfterItsTime) {
  restarted().apply(refused, start);
  restarted().apply(superseded, start + 23h);
  EXPECT_EQ(restarted().apply(unsaved, start + 25h).superseded_size(), 1);
  EXPECT_TRUE(store.has(batch.keys[0]));
  EXPECT_THAT(restarted().apply(superseded, start + 25h).superseded(), IsEmpty());
  EXPECT_FALSE(store.has(batch.keys[0]));
}

TEST_F(SetAsideTest, TakingACopyBackStartsItsTimeAgain) {
  restarted().apply(refused, start);
  restarted().apply(take_back, start + 1h);
  restarted().apply(refused, start + 25h);
  EXPECT_TRUE(store.has(batch.keys[0]));
}

}  // namespace
}  // namespace dlvr
