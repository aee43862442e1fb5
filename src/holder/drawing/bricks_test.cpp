#include "holder/drawing/bricks.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/protocol/convert.h"
#include "common/tiles/coded_level.h"
#include "holder/store/faulty_disk.h"
#include "holder/store/part_copies.h"
#include "holder/store/sample_blocks.h"
#include "image/render/brick.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{128, 64, 64}, 64};
const IndexBox kFirst = IndexBox::of({0, 0, 0});

// Rough, and from 1 to 2 in the lowest quarter, from 2 to 3 in the next, and so on.
float value_at(const Index3& at) {
  return 1 + (at[2] >> 4) + 0x1p-24F * (scramble(1 + at[0] + 200 * (at[1] + 200 * at[2])) >> 40);
}

Transfer above(double foot, double opacity = 1) {
  return {Scale::linear, 64, {{foot, {}, 0}, {foot + 1, {1, 1, 1}, opacity}}};
}

class BrickReaderTest : public testing::Test {
 protected:
  explicit BrickReaderTest(const Geometry& stored = kGeometry) : geometry(stored) {
    std::array<std::string, kLevels> coded;
    NewItem item{.coded = true};
    for (Level level = 0; level < kLevels; ++level) {
      const IndexBox box = stored_box(geometry, kFirst, level);
      std::vector<float> values(box.count());
      for (int64_t n = 0; n < box.count(); ++n) values[n] = value_at(box.at(n));
      item.item.checksums[level] = encode_level(box, values, coded[level]);
      item.levels[level] = std::as_bytes(std::span(coded[level]));
    }
    store.put({}, geometry, {&item, 1}, Time(), [] {});
    block = store.blocks().at(0);
  }

  std::shared_ptr<Job> job_for(const Transfer& transfer, Level level = 0) {
    const View view{64, 64, {{{-300, 32, 32}}, {{0, 32, 32}}, {{0, 0, 1}}}, transfer, clip};
    const Task task{.scenes = {{kFirst}},
                    .levels = std::make_shared<const std::vector<Level>>(1, level),
                    .fingerprints = {block.fingerprint},
                    .stripes = ~StripeMask{0},
                    .end_stripe = 8,
                    .bits = bits};
    auto job = std::make_shared<Job>(0, 0, std::make_shared<const Subject>(TimestepKey(), geometry, view), task);
    fetcher.provide_for(*job);
    return job;
  }

  std::optional<ResultKind> read(const std::shared_ptr<Job>& job, const std::function<void()>& between = [] {}) {
    for (Fetch& fetch = job->fetches.at(0); !fetch.state.is_loaded(); between()) {
      ReadStep step = fetcher.start(job, fetch, 1e9);
      step.most_bytes = 50'000;
      reader.read(step);
      fetcher.finish(step, 1e9, Time());
      if (step.failure) return step.failure;
    }
    return std::nullopt;
  }

  std::shared_ptr<const Brick> use(const Transfer& transfer, Level level = 0) {
    const std::shared_ptr<Job> job = job_for(transfer, level);
    EXPECT_EQ(read(job), std::nullopt);
    return reader.scenes_for(*job).at(0).bricks.at(0);
  }

  uint64_t bytes_for(const Transfer& transfer) {
    const uint64_t before = store.bytes_read();
    use(transfer);
    return store.bytes_read() - before;
  }

  const std::shared_ptr<FaultyDisk> disk = std::make_shared<FaultyDisk>();
  Store store{disk, 0};
  Geometry geometry;
  int bits = kEveryBit;
  std::optional<Box> clip;
  BlockKey block;
  BrickCache cache{1 << 30};
  BrickReader reader{store, cache};
  Fetcher fetcher{cache, std::bind_front(&BrickReader::look_up, &reader)};
};

TEST_F(BrickReaderTest, ReadsOnlyTheTilesAndBitsThatAViewNeedsAndEachOnce) {
  EXPECT_EQ(use(above(9)), nullptr);
  EXPECT_EQ(store.bytes_read(), TileIndex::bytes_for(stored_box(kGeometry, kFirst, 0)));
  bits = 4;
  const uint64_t whole = store.bytes_of(block, 0, 0), rounded = bytes_for(above(4.1));
  EXPECT_LT(rounded, whole / 8);
  EXPECT_EQ(bytes_for(above(4.1)), 0);
  bits = kEveryBit;
  EXPECT_NEAR(bytes_for(above(4.1)) + rounded, whole / 2.0, whole / 10.0);
  EXPECT_EQ(fetcher.totals().hits, 1);
  const std::shared_ptr<const Brick> brick = use(above(4.1, 100));
  EXPECT_NEAR(brick->voxels.at({5, 6, 60}), value_at({5, 6, 60}), 1e-5);
  EXPECT_LT(brick->voxels.box.size(2), 40);
}

TEST_F(BrickReaderTest, APartServesNoTaskWithMoreBitsEvenFromMemory) {
  wire::CutPart request;
  add_key(*request.mutable_block(), block);
  *request.mutable_geometry() = to_wire(kGeometry);
  request.set_bits(6);
  const auto answer = cut_part(store, request, [] {});
  BundleDraft draft(kGeometry, {.finest = 0, .bits = 6});
  draft.add(draft.check(std::array{block.block}, answer), answer);
  store.put({}, kGeometry, draft.items(), Time(), [] {});

  const auto read_part = [&](int its_bits) {
    const std::shared_ptr<Job> job = job_for(above(0.5));
    job->task.scenes = {TreeRange::of(TreeBox().octant(0))};
    job->task.from_parts = true;
    job->task.bits = its_bits;
    job->fetches.clear();
    fetcher.provide_for(*job);
    return read(job);
  };
  EXPECT_EQ(read_part(9), ResultKind::absent);
  EXPECT_EQ(read_part(6), std::nullopt);
  EXPECT_EQ(read_part(4), std::nullopt);
  EXPECT_EQ(read_part(9), ResultKind::absent);
  EXPECT_EQ(read_part(kEveryBit), ResultKind::absent);
}

TEST_F(BrickReaderTest, AHotSmallBrickStaysDecodedUntilAViewNeedsMoreOfIt) {
  for (int n = 0; n < 5; ++n) use(above(2.1), 1);
  const std::shared_ptr<const Brick> again = use(above(2.1), 1);
  EXPECT_EQ(use(above(2.1), 1), again);
  EXPECT_EQ(use(above(2.2), 1), again);
  EXPECT_NEAR(use(above(0.5), 1)->voxels.at({5, 6, 7}), value_at({5, 6, 7}), 1e-2);
}

TEST_F(BrickReaderTest, AHotLargeBrickIsDecodedWholeOnlyByAPrefetchAndThenServesEveryView) {
  use(above(4.1));
  EXPECT_EQ(fetcher.next_prefetch(), nullptr);
  for (int n = 0; n < 10; ++n) use(above(4.1));
  EXPECT_EQ(cache.used_bytes(BrickForm::decoded), 0);
  const std::shared_ptr<Job> prefetch = fetcher.next_prefetch();
  ASSERT_NE(prefetch, nullptr);
  EXPECT_EQ(read(prefetch), std::nullopt);
  const std::shared_ptr<const Brick> kept = use(above(4.1));
  EXPECT_EQ(use(above(0.5, 100)), kept);
  EXPECT_EQ(kept->voxels.at({5, 6, 7}), value_at({5, 6, 7}));
  EXPECT_EQ(fetcher.next_prefetch(), nullptr);
}

class LargerBrickTest : public BrickReaderTest {
 protected:
  LargerBrickTest() : BrickReaderTest({{128, 128, 128}, 128}) {}
};

TEST_F(LargerBrickTest, ItIsKeptDecodedOnlyWithEveryBit) {
  for (const int wanted : {4, 9, kEveryBit}) {
    bits = wanted;
    for (int n = 0; n < 10; ++n) use(above(4.1));
    EXPECT_EQ(fetcher.next_prefetch() != nullptr, bits == kEveryBit);
  }
}

TEST_F(BrickReaderTest, LargeBricksThatAreDrawnOnceTakeNoFreshPages) {
  use(above(0));
  const size_t fresh_bytes = PagePool::shared().fresh_bytes();
  for (const int wanted : {4, kEveryBit, 6, 10}) {
    bits = wanted;
    EXPECT_GT(use(above(0))->voxels.bytes(), PagePool::kLeastBytes);
  }
  EXPECT_EQ(PagePool::shared().fresh_bytes(), fresh_bytes);
}

TEST_F(BrickReaderTest, AnotherThreadMayDecodeAtTheSameTime) {
  const std::shared_ptr<Job> job = job_for(above(0));
  ASSERT_EQ(read(job), std::nullopt);
  const std::jthread helper([&] { reader.decode_ahead(*job, job->fetches.at(0)); });
  EXPECT_NEAR(reader.scenes_for(*job).at(0).bricks.at(0)->voxels.at({1, 2, 3}), value_at({1, 2, 3}), 1e-2);
}

TEST_F(BrickReaderTest, ABrickThatIsKeptDecodedServesOnlyItsOwnBits) {
  for (const Level level : {0, 1}) {
    for (const int wanted : {kEveryBit, 4, 3, 10, 4, kEveryBit}) {
      bits = wanted;
      for (int n = 0; n < 10; ++n) {
        ASSERT_EQ(use(above(0), level)->voxels.at({5, 6, 7}), with_bits(value_at({5, 6, 7}), bits));
        if (const std::shared_ptr<Job> prefetch = fetcher.next_prefetch()) read(prefetch);
      }
      EXPECT_EQ(use(above(0), level), use(above(0), level));
    }
  }
  store.drop(std::vector<ItemKey>{block});
  EXPECT_EQ(cache.used_bytes(), 0);
}

TEST_F(BrickReaderTest, ABrickThatIsKeptDecodedLeavesOutTilesThatWereReadForFewerBits) {
  bits = 4;
  use(above(0), 1);
  bits = kEveryBit;
  clip = Box{{{0, 0, 44}}, {{64, 64, 64}}};
  for (int n = 0; n < 6; ++n) use(above(0), 1);
  ASSERT_GT(cache.used_bytes(BrickForm::decoded), 0);
  EXPECT_GT(use(above(0), 1)->voxels.box.low[2], 0);
  clip.reset();
  EXPECT_EQ(use(above(0), 1)->voxels.at({5, 6, 7}), value_at({5, 6, 7}));
}

TEST_F(BrickReaderTest, StillDrawsWhatTheCacheHasLostMeanwhile) {
  const std::shared_ptr<Job> job = job_for(above(0));
  EXPECT_EQ(read(job, [&] { cache.clear(); }), std::nullopt);
  EXPECT_NEAR(reader.scenes_for(*job).at(0).bricks.at(0)->voxels.at({1, 2, 3}), value_at({1, 2, 3}), 1e-2);
}

TEST_F(BrickReaderTest, ForgetsWhatTheStoreDropsEvenBetweenSteps) {
  use(above(0), kCoarsest);
  EXPECT_EQ(read(job_for(above(0)), [&] { store.drop(std::vector<ItemKey>{block}); }), ResultKind::absent);
  EXPECT_EQ(cache.used_bytes(), 0);
  EXPECT_EQ(store.usage().damaged_copies, 0);
}

TEST_F(BrickReaderTest, NeverServesAnotherUploadOrAnotherGeometry) {
  use(above(0));
  geometry.shape[1] = 65;
  EXPECT_EQ(read(job_for(above(0))), ResultKind::absent);
  geometry = kGeometry;
  ++block.fingerprint;
  EXPECT_EQ(read(job_for(above(0))), ResultKind::absent);
}

TEST_F(BrickReaderTest, AFailingDiskIsNotAnAbsentCopy) {
  disk->fail_reads(2, EMFILE);
  EXPECT_EQ(read(job_for(above(0))), ResultKind::unreadable);
  EXPECT_EQ(read(job_for(above(0))), std::nullopt);
}

TEST_F(BrickReaderTest, DamageInATileIsFoundAndTheCopyIsNoLongerListed) {
  for (const std::string& name : disk->list()) {
    if (is_pack_name(name)) disk->open(name, OpenMode::update)->write(5000, std::as_bytes(std::span("rot")));
  }
  EXPECT_EQ(read(job_for(above(0))), ResultKind::absent);
  EXPECT_FALSE(store.has(block));
}

// A row of six blocks of 16³, in two packs.
class SmallBricksTest : public BrickReaderTest {
 protected:
  SmallBricksTest() {
    for (const SampleBatch& batch : {SampleBatch({0, 1, 2}), SampleBatch({3, 4, 5})}) {
      batch.put_in(store);
      keys.insert(keys.end(), batch.keys.begin(), batch.keys.end());
    }
  }

  std::shared_ptr<Job> row_at(Level level) {
    const View view{64, 64, {{{45, -300, 8}}, {{45, 8, 8}}, {{0, 0, 1}}}, above(-1)};
    Task task{.scenes = {{{{}, {6, 1, 1}}}},
              .levels = std::make_shared<const std::vector<Level>>(6, level),
              .stripes = ~StripeMask{0},
              .end_stripe = 8};
    for (const BlockKey& key : keys) task.fingerprints.push_back(key.fingerprint);
    auto job =
        std::make_shared<Job>(0, 0, std::make_shared<const Subject>(kSampleTimestep, kSampleGeometry, view), task);
    fetcher.provide_for(*job);
    return job;
  }

  // A step ends early if its thread loses its core, so it may take several.
  std::optional<ResultKind> read_row(const std::shared_ptr<Job>& job) {
    std::vector<Fetch*> all;
    for (Fetch& fetch : job->fetches) all.push_back(&fetch);
    for (Fetch* fetch : all) {
      if (fetch->state.is_loaded()) continue;
      ReadStep step = fetcher.start(job, *fetch, 1e9, all);
      EXPECT_EQ(step.further.size(), all.back() - fetch);
      reader.read(step);
      fetcher.finish(step, 1e9, Time());
      if (const auto failure = step.reads().back()->failure) return failure;
    }
    return std::nullopt;
  }

  std::vector<BlockKey> keys;
};

TEST_F(SmallBricksTest, OneStepReadsManyAndTheTiniestAreKeptOnlyDecoded) {
  for (const Level level : {3, 2, 1, 0}) {
    const std::shared_ptr<Job> job = row_at(level);
    ASSERT_EQ(read_row(job), std::nullopt);
    const Scene scene = reader.scenes_for(*job).at(0);
    for (int n = 0; n < 6; ++n) {
      const float centre = ((1 << level) - 1) / 2.0F;
      EXPECT_FLOAT_EQ(scene.bricks.at(n)->voxels.at({16 * n >> level, 0, 0}), 16 * n + 10'101 * centre);
    }
    EXPECT_EQ(cache.used_bytes(BrickForm::coded) > 0, level == 0);
    const std::shared_ptr<Job> again = row_at(level);
    for (const Fetch& fetch : again->fetches) EXPECT_TRUE(fetch.state.is_loaded());
  }
}

TEST_F(SmallBricksTest, AStepEndsAtAnAbsentOneAndKeepsThoseBefore) {
  store.drop(std::vector<ItemKey>{keys[4]});
  const std::shared_ptr<Job> job = row_at(kCoarsest);
  EXPECT_EQ(read_row(job), ResultKind::absent);
  const std::shared_ptr<Job> again = row_at(kCoarsest);
  for (int n = 0; n < 6; ++n) {
    EXPECT_EQ(again->fetches[n].state.is_loaded(), n < 4);
    EXPECT_EQ(fetcher.can_start(again->fetches[n]), n >= 4);
  }
}

}  // namespace
}  // namespace dlvr
