#include <gmock/gmock.h>

#include "common/protocol/holder_names.h"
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

wire::KeepDatasetNotes deletion_note(uint64_t deletion, bool only_hides) {
  wire::KeepDatasetNotes request = note_of(7, 0, "", true);
  request.mutable_notes(0)->set_deletion(deletion);
  request.mutable_notes(0)->set_only_hides(only_hides);
  return request;
}

wire::KeepDatasetNotes overruling(uint64_t deletion) {
  wire::KeepDatasetNotes request = note_of(7, 0, "");
  request.mutable_notes(0)->add_overruled(deletion);
  return request;
}

TEST(DatasetNotes, ADeletionThatOnlyHidesKeepsTheDescriptionAndTheReceipts) {
  FaultyDisk disk;
  DatasetNotes(disk).keep(note_of(7, 1, "first"));
  const wire::NotedDatasets noted = DatasetNotes(disk).keep(deletion_note(5, true));
  EXPECT_EQ(noted.deletions().at(7), 5);
  EXPECT_THAT(noted.deleted(), IsEmpty());
  EXPECT_EQ(DatasetNotes(disk).read(7).record(), "first");
  EXPECT_EQ(DatasetNotes(disk).keep(note_of(7, 2, "grown")).deletions().at(7), 5);
  EXPECT_EQ(DatasetNotes(disk).read(7).record(), "grown");
}

TEST(DatasetNotes, KeepingOverrulesOneDeletionForGoodAndNoOther) {
  FaultyDisk disk;
  DatasetNotes notes(disk);
  notes.keep(note_of(7, 1, "record"));
  notes.keep(deletion_note(5, true));
  EXPECT_TRUE(notes.keep(overruling(4)).deletions().contains(7));
  EXPECT_FALSE(notes.keep(overruling(5)).deletions().contains(7));
  EXPECT_THAT(DatasetNotes(disk).keep(deletion_note(5, false)).deleted(), IsEmpty());
  EXPECT_EQ(DatasetNotes(disk).read(7).record(), "record");
  EXPECT_THAT(DatasetNotes(disk).keep(deletion_note(6, false)).deleted(), ElementsAre(7));
  EXPECT_EQ(DatasetNotes(disk).read(7).record(), "");
}

TEST(DatasetNotes, AStampOfAnEarlierReleaseCountsAsTheSumOfItsEdits) {
  FaultyDisk disk;
  DatasetNotes notes(disk);
  wire::KeepDatasetNotes request = note_of(7, 1, "stamped");
  const std::string two_generations = "\x0a\x10" + std::string(16, 'g') + "\x12\x02\x03\x04";
  ASSERT_TRUE(request.mutable_notes(0)->mutable_edits()->ParseFromString(two_generations));
  EXPECT_EQ(notes.keep(request).edits().at(7), 7);
  for (const uint64_t edits : {7, 8}) {
    request = note_of(7, 1, "counted");
    request.mutable_notes(0)->mutable_edits()->add_counts(edits);
    notes.keep(request);
    EXPECT_EQ(notes.read(7).record(), edits == 7 ? "stamped" : "counted");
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

TEST(HolderNotes, AreSentUnlessTheCatalogHasEveryHolderInThem) {
  FaultyDisk disk;
  HolderNotes notes(disk);
  wire::HolderList list;
  list.add_holders()->set_name("h0");
  list.add_holders()->set_name("h1");
  notes.keep(list);
  list.mutable_holders()->SwapElements(0, 1);
  EXPECT_EQ(notes.read(digest_of_names(list)).holders_size(), 0);
  list.mutable_holders()->RemoveLast();
  notes.keep(list);
  EXPECT_EQ(notes.read(digest_of_names(list)).holders_size(), 2);
}

TEST(HolderNotes, ChangesCountOnlyOnTopOfTheListThatTheyAreOf) {
  FaultyDisk disk;
  HolderNotes notes(disk);
  wire::HolderList list;
  list.add_holders()->set_name("h0");
  list.set_digest(1);
  notes.keep(list);
  list.mutable_holders(0)->set_name("h1");
  list.set_digest(3);
  notes.keep(list, 2);
  EXPECT_EQ(notes.digest(), 1);
  notes.keep(list, 1);
  EXPECT_EQ(notes.digest(), 3);
  EXPECT_EQ(notes.read().holders_size(), 2);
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

TEST_F(SetAsideTest, AMarkThatCannotBeWrittenFailsOnlyThoseWhoChangeMarks) {
  SetAsideMarks marks = restarted();
  const auto apply_read_only = [&](const wire::SetAside& request) {
    dynamic_cast<FaultyDisk&>(store.disk()).fail_after(0, EROFS);
    return marks.apply(request, start);
  };
  EXPECT_THROW(apply_read_only(superseded), Fault);
  EXPECT_EQ(apply_read_only({}).superseded_size(), 1);
  EXPECT_THROW(apply_read_only(superseded), Fault);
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
