#include "gateway/delivery/delivery.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>

namespace dlvr {
namespace {

using namespace std::chrono_literals;
enum Kind { preview, unshown, final };

constexpr Time kStart = Time() + 1h;
constexpr double kWide = 1e12, kFiveMbit = 625e3;

class DeliveryTest : public testing::Test {
 protected:
  struct Link : ClientLink {
    Link(const Time& now, double bytes_per_s) : now(now), bytes_per_s(bytes_per_s) {}
    Duration time_to_send(size_t bytes) const override { return from_seconds(bytes / bytes_per_s); }
    Duration time_to_drain() const override { return std::max(drained - now, Duration()); }
    double shared_bytes_per_s() const override { return shared; }

    const Time& now;
    double bytes_per_s, shared = HUGE_VAL;
    Time drained;
  };

  StreamId open(double bytes_per_s, const std::string& user = "") {
    links.emplace_back(now, bytes_per_s);
    delivery.open(links.size() - 1, user, links.back());
    return links.size() - 1;
  }

  FrameId ask(StreamId stream, Duration limit = 2s, int side = 1000) {
    streams.push_back(stream);
    const FrameRequest request{.timestep = timestep,
                               .limit_ms = static_cast<int>(limit / 1ms),
                               .view = {.width = side, .height = side, .camera = camera, .background = background}};
    delivery.add(streams.size() - 1, stream, request, true, now, now);
    lacking = delivery.admit(streams.size() - 1, ranking, lost_blocks, 0, 100ms, now);
    return streams.size() - 1;
  }

  // Any but the final picture is its sketch.
  bool make(FrameId frame, Kind kind, size_t bytes, bool has_timeouts = false) {
    const Png png{bytes, [bytes](bool) { return std::string(bytes, 0); }};
    const bool is_kept = delivery.put(frame, png, {0, kind != final, now - 30ms, has_timeouts}, now);
    if (kind == preview) delivery.show(frame);
    if (kind == final) delivery.finish(frame);
    return is_kept;
  }

  std::optional<Delivery::Departure> take() {
    std::optional<Delivery::Departure> left = delivery.take(now);
    if (!left) return left;
    Link& link = links[streams[left->frame]];
    link.drained = std::max(link.drained, now) + link.time_to_send(left->png.size());
    if (left->final) delivery.release(left->frame);
    return left;
  }

  Delivery::Departure wait_for_png() {
    for (const Time end = now + 100s; now < end; now += 5ms) {
      if (std::optional<Delivery::Departure> left = take()) return *left;
    }
    throw std::runtime_error("no PNG left");
  }

  Time now = kStart;
  double gateway_bytes_per_s = kWide;
  Delivery delivery{[this] { return gateway_bytes_per_s; }};
  std::deque<Link> links;
  std::vector<StreamId> streams;  // By frame.
  Camera camera{.position = {{0, 0, 10}}};
  uint32_t timestep = 0;
  Rgb background{};
  Ranking ranking;
  size_t lost_blocks = 0;
  Duration lacking{};
};

class NarrowGateway : public DeliveryTest {
 protected:
  // A PNG of this size is expected, and takes 100 ms.
  static constexpr size_t kBytes = 1'004'096;
  NarrowGateway() { gateway_bytes_per_s = 10.0 * kBytes; }
};

TEST_F(NarrowGateway, FramesThatFallDueTogetherGetSlotsOneAfterAnother) {
  const FrameId first = ask(open(kWide)), second = ask(open(kWide), 2010ms), third = ask(open(kWide), 2020ms);
  const auto gap = [&](FrameId a, FrameId b) {
    return to_seconds(delivery.drawing_deadline(b) - delivery.drawing_deadline(a));
  };
  EXPECT_NEAR(gap(first, second), 0.1, 1e-3);
  EXPECT_NEAR(gap(second, third), 0.1, 1e-3);

  const Time before = delivery.drawing_deadline(first);
  ask(open(kWide), 9s);
  EXPECT_EQ(delivery.drawing_deadline(first), before);
  delivery.release(second);
  EXPECT_NEAR(to_seconds(delivery.drawing_deadline(first) - before), 0.1, 1e-3);
}

TEST_F(NarrowGateway, PngsLeaveOneAtATimeAndTheMostPressingFirst) {
  const FrameId sent = ask(open(kWide), 9s), patient = ask(open(kWide), 6s), pressing = ask(open(kWide), 1s);
  make(sent, final, kBytes);
  ASSERT_TRUE(take());
  make(patient, final, kBytes);
  make(pressing, final, kBytes);
  EXPECT_EQ(wait_for_png().frame, pressing);
  EXPECT_NEAR(to_seconds(now - kStart), 0.1, 0.02);
  EXPECT_EQ(wait_for_png().frame, patient);
  EXPECT_NEAR(to_seconds(now - kStart), 0.2, 0.02);
}

TEST_F(NarrowGateway, ALargePatientPngCostsOthersNothingAndGivesWayUntilItsOwnSlot) {
  const FrameId pressing = ask(open(kWide));
  const Time alone = delivery.drawing_deadline(pressing);
  const FrameId patient = ask(open(kWide), 60s, 4000);
  EXPECT_EQ(delivery.drawing_deadline(pressing), alone);

  now += 1s;
  make(patient, final, 16 * kBytes);
  EXPECT_FALSE(take());
  delivery.release(pressing);
  now = kStart + 56s;
  ask(open(kWide), 2s);
  now += 1s;
  EXPECT_EQ(wait_for_png().frame, patient);
  EXPECT_NEAR(to_seconds(now - kStart), 60.2 - 1.6 - 0.1, 0.03);
}

TEST_F(NarrowGateway, WhileAnExportsPngLeavesOtherFramesHaveHalfOfTheLinkAndOtherExportsWait) {
  const FrameId first = ask(open(kWide), 600s, 4000), second = ask(open(kWide), 601s, 4000);
  for (const FrameId frame : {first, second}) make(frame, final, 30 * kBytes);
  EXPECT_EQ(wait_for_png().frame, first);
  const FrameId pressing = ask(open(kWide), 1s);
  EXPECT_LE(lacking, 0s);
  make(pressing, final, kBytes);
  EXPECT_EQ(wait_for_png().frame, pressing);
  EXPECT_EQ(now, kStart);
  EXPECT_NEAR(to_seconds(delivery.sent_by() - now), 0.2, 0.01);
  EXPECT_EQ(wait_for_png().frame, second);
  EXPECT_NEAR(to_seconds(now - kStart), 3.1, 0.02);
}

// A known issue, so this is expected to fail.
TEST_F(NarrowGateway, AnExportsPngThatFindsNoGapGetsOthersRefusedAtItsOwnSlot) {
  const FrameId patient = ask(open(kWide), 60s, 4000);
  make(patient, final, 30 * kBytes);
  FrameId other = ask(open(kWide));
  while (!take()) {
    delivery.release(other);
    now += 100ms;
    other = ask(open(kWide));
  }
  delivery.release(other);
  ask(open(kWide));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lacking, 0s), "lacking");
}

TEST_F(NarrowGateway, APngOfTheSameSizeKeepsOutOfAnEarlierFramesSlotToo) {
  const FrameId pressing = ask(open(kWide)), patient = ask(open(kWide), 9s);
  const Time deadline = delivery.drawing_deadline(pressing);
  now = deadline - 30ms;
  for (const Kind kind : {preview, final}) {
    make(patient, kind, kBytes);
    EXPECT_FALSE(take());
  }
  now = deadline - 110ms;
  EXPECT_TRUE(take());
}

TEST_F(NarrowGateway, ALaterFrameIsRefusedRatherThanTakeMuchOfAnAdmittedOnesTime) {
  for (int frame = 0; frame < 5; ++frame) {
    ask(open(kWide));
    EXPECT_LE(lacking, 0s) << frame;
  }
  ask(open(kWide));
  EXPECT_GT(lacking, 0s);
}

TEST_F(NarrowGateway, SketchesThatAreLateTogetherAllLeaveInTime) {
  std::vector<FrameId> frames(4);
  for (FrameId& frame : frames) frame = ask(open(kWide));
  while (!frames.empty() && now < kStart + 3s) {
    now += 5ms;
    for (const FrameId frame : frames) {
      if (!delivery.has_png(frame) && now >= delivery.drawing_deadline(frame)) make(frame, unshown, kBytes);
    }
    if (const auto png = take()) std::erase(frames, png->frame);
  }
  EXPECT_LE(delivery.sent_by(), kStart + 2200ms);
}

TEST_F(NarrowGateway, ASmallSketchAndALargePictureThatAreLateTogetherBothLeaveInTime) {
  gateway_bytes_per_s = 3.0 * kBytes;
  const FrameId small = ask(open(kWide), 2s, 64), large = ask(open(kWide), 2010ms);
  now = kStart + 1890ms;
  make(small, unshown, 4000);
  make(large, final, 0.9 * kBytes);
  EXPECT_EQ(wait_for_png().frame, small);
  EXPECT_LE(delivery.sent_by(), kStart + 2200ms);
  EXPECT_EQ(wait_for_png().frame, large);
  EXPECT_LE(delivery.sent_by(), kStart + 2210ms);
}

TEST_F(NarrowGateway, NoPreviewSharesTheLinkWithAFinalPictureThatHasLostItsMargin) {
  const FrameId tight = ask(open(kWide)), other = ask(open(kWide), 9s);
  const Time due = delivery.due(tight);
  now = due - 105ms;
  make(tight, final, kBytes);
  make(other, preview, kBytes);
  EXPECT_EQ(wait_for_png().frame, tight);
  const Time crossed = delivery.sent_by();
  EXPECT_EQ(wait_for_png().frame, other);
  const Duration shared = std::max(crossed - now, Duration());
  EXPECT_LE(to_seconds(crossed + shared - due), 0);
}

TEST_F(DeliveryTest, ALinkThatSeemsToCollapseDoesNotEndACrowdsSketchesAtTheirStart) {
  std::vector<FrameId> frames(16);
  for (FrameId& frame : frames) frame = ask(open(kWide));
  gateway_bytes_per_s *= to_seconds(delivery.time_on_outlet(frames[0])) / 0.125;
  delivery.tick(now += 200ms);
  for (const FrameId frame : frames) {
    EXPECT_FALSE(now >= delivery.drawing_deadline(frame) && make(frame, unshown, 1000, true));
  }
  EXPECT_GT(delivery.drawing_deadline(frames[0]), kStart + 1s);
}

TEST_F(DeliveryTest, AGatewayLinkThatNarrowsOutwardsEndsDrawingSooner) {
  const FrameId frame = ask(open(kWide));
  const Time before = delivery.drawing_deadline(frame);
  links[0].shared = 2e6;
  delivery.tick(now);
  EXPECT_NEAR(to_seconds(before - delivery.drawing_deadline(frame)), 0.5, 0.01);
}

TEST_F(DeliveryTest, ALimitThatOnlyOthersHaveMetRefusesNoFastClient) {
  const StreamId colleague = open(1e6);
  links[0].shared = 1e6;
  make(ask(colleague, 4s), final, 2'000'000);
  wait_for_png();
  ask(colleague, 4s);
  ask(open(kWide), 500ms);
  EXPECT_LE(lacking, 0s);
}

TEST(PngSizes, ATinyPictureHasRoomForTheTransferFunctionInItsManifest) {
  FrameRequest request{.view = {.width = 1, .height = 1}};
  request.view.transfer.points.resize(1024);
  EXPECT_GT(Shot(request).most_bytes(0), 1024 * 5 * sizeof(double));
}

TEST_F(DeliveryTest, AFinalPictureTakesThePlaceOfAPreviewThatHasNotLeft) {
  const FrameId frame = ask(open(kWide));
  make(frame, preview, 1000);
  make(frame, final, 1000);
  EXPECT_TRUE(wait_for_png().final);
  EXPECT_FALSE(take());
}

TEST_F(DeliveryTest, ALaggingLoopEndsDrawingSoonerUntilItHasRecovered) {
  const FrameId frame = ask(open(kWide));
  const Time calm = delivery.drawing_deadline(frame);
  delivery.tick(now += 1s);
  EXPECT_LT(delivery.lag(), 40ms) << "one stall is no overload";
  for (int tick = 0; tick < 10; ++tick) delivery.tick(now += 80ms);
  EXPECT_GT(delivery.lag(), 60ms);
  EXPECT_LT(delivery.drawing_deadline(frame), calm - 160ms);
  for (int tick = 0; tick < 4000; ++tick) delivery.tick(now += 1ms);
  EXPECT_LT(delivery.lag(), 40ms);
  for (int tick = 0; tick < 16'000; ++tick) delivery.tick(now += 1ms);
  EXPECT_GT(delivery.drawing_deadline(frame), calm - 10ms);
}

TEST_F(DeliveryTest, ALaggingLoopMustDecideOnARefusalSooner) {
  const StreamId stream = open(kWide);
  EXPECT_TRUE(delivery.can_refuse(ask(stream), kStart + 140ms));
  for (int tick = 0; tick < 20; ++tick) delivery.tick(now += 100ms);
  const FrameId frame = ask(stream);
  EXPECT_TRUE(delivery.can_refuse(frame, now + 40ms));
  EXPECT_FALSE(delivery.can_refuse(frame, now + 110ms));
}

TEST_F(DeliveryTest, OnlyAFrameThatHasAPictureKeepsTimeForASendThatStalls) {
  const FrameId frame = ask(open(125e6));
  EXPECT_NEAR(to_seconds(delivery.drawing_deadline(frame) - kStart), 2.2 - 0.1 - 0.04 - 0.008, 0.002);
  make(frame, unshown, 500'000);
  delivery.expect_pass(frame, 0, now);
  EXPECT_NEAR(to_seconds(delivery.drawing_deadline(frame) - kStart), 2.2 - 0.25 - 0.02 - 0.007, 0.002);
}

TEST_F(DeliveryTest, ASmallSketchGivesASlowClientsFrameItsTimeBack) {
  const FrameId frame = ask(open(kFiveMbit));
  EXPECT_LE(lacking, 0s);
  EXPECT_LT(delivery.drawing_deadline(frame), kStart + 500ms);
  now += 200ms;
  make(frame, unshown, 200'000);
  delivery.expect_pass(frame, 0, now);
  EXPECT_GT(delivery.drawing_deadline(frame), kStart + 1300ms);
}

TEST_F(DeliveryTest, APictureThatIsTooLargeGivesWayToTheLastThatFits) {
  const FrameId frame = ask(open(kFiveMbit));
  EXPECT_TRUE(make(frame, unshown, 300'000));
  EXPECT_TRUE(make(frame, unshown, 500'000));
  EXPECT_FALSE(make(frame, final, 2'100'000));
  const Delivery::Departure left = wait_for_png();
  EXPECT_TRUE(left.final);
  EXPECT_EQ(left.png.size(), 500'000);
  EXPECT_LT(links[0].drained, kStart + 2200ms);
}

TEST_F(DeliveryTest, ASketchLeavesInTimeIfNoBetterPictureComes) {
  make(ask(open(kFiveMbit)), unshown, 300'000);
  EXPECT_TRUE(wait_for_png().final);
  EXPECT_THAT(links[0].drained, testing::AllOf(testing::Gt(kStart + 2050ms), testing::Lt(kStart + 2150ms)));
}

TEST_F(DeliveryTest, APictureThatWasTakenTooSoonForItsTimeoutsGivesItsFrameMoreTime) {
  const FrameId frame = ask(open(kFiveMbit));
  const Time deadline = now = delivery.drawing_deadline(frame);
  EXPECT_FALSE(make(frame, unshown, 1000, true));
  EXPECT_GT(delivery.drawing_deadline(frame), deadline + 1s);
  now += 300ms;
  EXPECT_TRUE(make(frame, unshown, 700'000));
  EXPECT_EQ(wait_for_png().png.size(), 700'000);
  EXPECT_LT(links[0].drained, kStart + 2200ms);
}

TEST_F(DeliveryTest, AdmissionLearnsEachLooksSizeAndTrustsItMostNearby) {
  const StreamId stream = open(kFiveMbit);
  const auto lacks_time = [&](Duration limit) {
    delivery.release(ask(stream, limit));
    return lacking > 0s;
  };
  EXPECT_TRUE(lacks_time(800ms));
  const FrameId frame = ask(stream);
  make(frame, preview, 300'000);
  delivery.release(frame);
  EXPECT_FALSE(lacks_time(800ms));
  camera.position = {{10, 0, 0}};
  EXPECT_TRUE(lacks_time(800ms));
  EXPECT_FALSE(lacks_time(1200ms));
}

TEST_F(DeliveryTest, ASlowClientGetsAPreviewOnlyIfItsFinalPictureStillFits) {
  for (const size_t bytes : {300'000, 600'000}) {
    make(ask(open(kFiveMbit)), preview, bytes);
    EXPECT_EQ(take().has_value(), bytes == 300'000);
  }
}

TEST_F(DeliveryTest, InADragNoPictureLeavesThatTheNextViewCouldNotFollow) {
  const StreamId stream = open(kFiveMbit);
  const FrameId first = ask(stream);
  make(first, final, 1'200'000);
  EXPECT_FALSE(take()) << "a newer view may be about to come";
  now += 100ms;
  const FrameId second = ask(stream);
  EXPECT_GT(lacking, 0s);
  delivery.release(second);
  EXPECT_THAT(wait_for_png().png, testing::IsEmpty());
}

TEST_F(DeliveryTest, OneUsersLargeFramesHoldTheirPartsInTurnAndHoldUpNobodyElse) {
  constexpr double kLarge = 0.4 * Delivery::kUserPartBytes;
  std::vector<FrameId> frames(4);
  for (FrameId& frame : frames) frame = ask(open(kWide, "ann"), 600s);
  EXPECT_TRUE(delivery.hold(frames[0], kLarge));
  EXPECT_TRUE(delivery.hold(frames[1], kLarge));
  EXPECT_FALSE(delivery.hold(frames[2], kLarge));
  EXPECT_TRUE(delivery.hold(frames[3], 1e6));
  EXPECT_TRUE(delivery.hold(ask(open(kWide, "bob")), kLarge));
  EXPECT_FALSE(delivery.hold(frames[1], 3 * kLarge));
  EXPECT_TRUE(delivery.hold(frames[0], 3 * kLarge));
  delivery.release(frames[0]);
  EXPECT_TRUE(delivery.hold(frames[2], kLarge));
}

TEST_F(DeliveryTest, APlainSketchSaysNothingOfAnotherTimestepOrOfACloserView) {
  const StreamId stream = open(kFiveMbit);
  const auto fits_a_short_limit = [&] {
    delivery.release(ask(stream, 500ms));
    return lacking <= 0s;
  };
  ranking = {{.pixels = 1e4}};
  const FrameId plain = ask(stream, 3s);
  make(plain, preview, 20'000);
  delivery.release(plain);
  EXPECT_TRUE(fits_a_short_limit());
  timestep = 1;
  EXPECT_FALSE(fits_a_short_limit());
  timestep = 0;
  ranking = {{.pixels = 1e6}};
  EXPECT_FALSE(fits_a_short_limit());
}

TEST_F(DeliveryTest, ASketchSizesLikeTimestepsButNoBusierViewAndNoOtherBackground) {
  const StreamId stream = open(kFiveMbit);
  const auto fits_a_short_limit = [&](float error) {
    ranking = {{.error = {0, error, error, error}, .pixels = 1e6}};
    delivery.release(ask(stream, 500ms));
    return lacking <= 0s;
  };
  EXPECT_FALSE(fits_a_short_limit(1));
  const FrameId first = ask(stream, 3s);
  make(first, preview, 80'000);
  delivery.release(first);
  for (timestep = 0; timestep < 2; ++timestep) {
    camera.position = {{10, 0, 0}};
    EXPECT_TRUE(fits_a_short_limit(1.5));
    EXPECT_FALSE(fits_a_short_limit(30));
  }
  timestep = 0;
  background = {1, 1, 1};
  EXPECT_FALSE(fits_a_short_limit(1));
}

TEST_F(DeliveryTest, AFlatFaceSaysNothingOfTheOtherSide) {
  const StreamId stream = open(kFiveMbit);
  ranking = {{.error = {0, 1, 1, 1}, .pixels = 1e6}};
  const FrameId flat = ask(stream, 3s);
  make(flat, preview, 20'000);
  delivery.release(flat);
  delivery.release(ask(stream, 500ms));
  EXPECT_LE(lacking, 0s);
  camera.position = {{0, 0, -10}};
  ask(stream, 500ms);
  EXPECT_GT(lacking, 0s);
}

TEST_F(DeliveryTest, TheEventsOfLostBlocksCountThoughEarlierSketchesWereSmall) {
  const StreamId stream = open(kFiveMbit);
  const FrameId whole = ask(stream, 300ms, 256);
  ASSERT_LE(lacking, 0s);
  make(whole, preview, 20'000);
  delivery.release(whole);
  lost_blocks = 32'768;
  ask(stream, 300ms, 256);
  EXPECT_GT(lacking, 0s);
}

TEST_F(DeliveryTest, NoEventMaySayThatTimeIsUpBeforeItIsThoughNoWorkIsOut) {
  const FrameId frame = ask(open(kWide));
  const auto is_kept_at = [&](Duration age) {
    now = kStart + age;
    const Png png{1000, [](bool) { return std::string(1000, 0); }};
    return delivery.put(frame, png, {.taken = now, .says_time_is_up = true}, now);
  };
  EXPECT_FALSE(is_kept_at(1500ms));
  EXPECT_TRUE(is_kept_at(1950ms));
}

}  // namespace
}  // namespace dlvr
