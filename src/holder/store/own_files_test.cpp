#include "holder/store/own_files.h"

#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using OwnFiles = StoreTest;

void put_file(Disk& disk, const std::string& name) {
  disk.open(name, OpenMode::create)->write(0, std::as_bytes(std::span(std::string_view("the owner's own text"))));
}

TEST_F(OwnFiles, AStartClearsAwayOnlyTheStoresUnfinishedFiles) {
  for (const char* name : {"thesis.unfinished", "my.blocks.unfinished", "scrub.unfinished",
                           "0123456789abcdef-7.blocks.unfinished", "0123456789abcdef.dataset.unfinished"})
    put_file(*disk, name);
  restart();
  EXPECT_THAT(disk->list(), testing::UnorderedElementsAre("identity", "thesis.unfinished", "my.blocks.unfinished"));
}

TEST_F(OwnFiles, ANewStoreReplacesNoFile) {
  for (const char* name : {"identity", "cluster", "listing", "holders"}) {
    disk = std::make_shared<FaultyDisk>();
    put_file(*disk, name);
    const FaultyDisk::Bytes before = disk->names[name]->seen;
    EXPECT_THAT([this] { restart(); }, fails_with("anothers_folder"));
    EXPECT_THAT(disk->list(), testing::ElementsAre(name));
    EXPECT_EQ(disk->names[name]->seen, before);
  }
}

TEST_F(OwnFiles, AStoreWhoseIdentityIsOverwrittenKeepsItsBlocks) {
  const SampleBatch batch{{5}};
  batch.put_in(*store);
  put_file(*disk, "identity");
  restart();
  expect_whole(*store, batch.keys[0]);
}

}  // namespace
}  // namespace dlvr
