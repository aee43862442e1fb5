// Each check passes what keeps a promise, and catches what breaks it.
#include <gmock/gmock.h>

#include "tools/source/synthetic.h"
#include "tools/verify/manifest_checks.h"
#include "tools/verify/picture_checks.h"
#include "tools/verify/stream_checks.h"
#include "tools/verify/test_views.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum AnswerKind;

std::vector<std::string> kinds(const std::function<void(Violations&)>& check) {
  Violations found;
  check(found);
  std::vector<std::string> names;
  for (const Violation& violation : found) names.push_back(violation.kind);
  return names;
}

bool keeps_order(const std::vector<Level>& levels, const std::vector<Event>& events = {}) {
  const Manifest manifest{.ids = {7, 8, 9}, .levels = levels, .events = events};
  return kinds([&](Violations& found) { check_order_rule(manifest, found); }).empty();
}

Event timeout(Level level) { return {EventKind::timeout, "h1", level, {7}, 10, 900}; }
Event unsent(const std::string& holder) { return {EventKind::failure, holder, 0, {7}}; }

TEST(OrderRule, ACoarserBlockNeedsAnEventAtTheLaterLevel) {
  EXPECT_TRUE(keeps_order({0, 2, kMissing}));
  EXPECT_FALSE(keeps_order({2, 1, 3}));
  EXPECT_FALSE(keeps_order({kMissing, 3, 3}));
  EXPECT_TRUE(keeps_order({2, 1, 3}, {timeout(1)}));
  EXPECT_FALSE(keeps_order({2, 1, 3}, {timeout(2)}));
  EXPECT_FALSE(keeps_order({2, 2, 1}, {timeout(0)}));
}

TEST(OrderRule, UnsentWorkNeedsTheFailureOfThreeHolders) {
  EXPECT_FALSE(keeps_order({kMissing, 0, 0}, {unsent("h1"), unsent("h2"), unsent("h2")}));
  EXPECT_TRUE(keeps_order({kMissing, 0, 0}, {unsent("h1"), unsent("h2"), unsent("h3")}));
}

TEST(Events, MustBePlausible) {
  const auto passes = [](const Event& event) {
    return kinds(
               [&](Violations& found) { check_events({.ids = {7}, .events = {event}}, {{{"h1", "g1"}}}, 1000, found); })
        .empty();
  };
  EXPECT_TRUE(passes(timeout(0)));
  EXPECT_TRUE(passes(unsent("h1")));
  EXPECT_FALSE(passes(unsent("nobody")));
  EXPECT_FALSE(passes({EventKind::timeout, "h1", 0, {7}}));
  EXPECT_FALSE(passes({EventKind::timeout, "h1", 0, {8}, 10, 900}));
  EXPECT_FALSE(passes({EventKind::timeout, "h1", 0, {7}, 10, 9}));
  EXPECT_FALSE(passes({EventKind::timeout, "h1", 0, {7}, 10, 1100}));
}

TEST(Events, BlameOnlyTheBlocksOwnHoldersAndOnlyWhileTheyWereOut) {
  KnownHolders holders{{{"h1", "g1"}, {"h2", "g2"}, {"h3", "g3"}, {"h4", "g3"}, {"h5", "g1"}, {"h6", "g2"}},
                       [](uint32_t, BlockId) { return std::set<std::string>{"h1", "h2", "h3"}; }};
  const auto judge = [&](const char* a, const char* b, const char* c) {
    const Manifest manifest{.ids = {7, 8}, .levels = {kMissing, 0}, .events = {unsent(a), unsent(b), unsent(c)}};
    return kinds([&](Violations& found) {
      check_events(manifest, holders, 1000, found);
      check_order_rule(manifest, found, holders);
    });
  };
  EXPECT_THAT(judge("h1", "h2", "h3"), IsEmpty());
  EXPECT_THAT(judge("h1", "h3", "h4"), ElementsAre("order.inversion"));
  EXPECT_THAT(judge("h4", "h5", "h6"), ElementsAre("order.event"));
  EXPECT_THAT(judge("h1", "h2", "h4"), IsEmpty()) << "repair may have moved one copy";
  holders.may_have_failed = [](const std::string& name, double, double) { return name != "h5"; };
  EXPECT_THAT(judge("h1", "h2", "h3"), IsEmpty());
  EXPECT_THAT(judge("h1", "h2", "h4"), ElementsAre("order.event"));
  holders.live_holders_of = nullptr;
  EXPECT_THAT(judge("h5", "h2", "h3"), ElementsAre("order.event"));
}

TEST(Events, NameNoStrangerBesideOrInPlaceOfTheBlocksHolders) {
  KnownHolders holders{.live_holders_of = [](uint32_t, BlockId) { return std::set<std::string>{"h1", "h2", "h3"}; }};
  const auto judge = [&](std::vector<Event> events) {
    const Manifest manifest{.ids = {7}, .levels = {kMissing}, .events = std::move(events)};
    return kinds([&](Violations& found) { check_events(manifest, holders, 1000, found); });
  };
  EXPECT_THAT(judge({unsent("h1"), unsent("h2"), unsent("h3"), unsent("h4")}), ElementsAre("order.event"));
  holders.may_have_failed = [](const std::string&, double, double) { return true; };
  EXPECT_THAT(judge({unsent("h1"), unsent("h2")}), IsEmpty());
  EXPECT_THAT(judge({unsent("h1"), unsent("h4")}), ElementsAre("order.event"));
  holders = {};  // No repair gives a block four holders, so this needs no look-up.
  EXPECT_THAT(judge({unsent("h4"), unsent("h5"), unsent("h6")}), IsEmpty());
  EXPECT_THAT(judge({unsent("h1"), unsent("h2"), unsent("h3"), unsent("h4")}), ElementsAre("order.event"));
}

TEST(Listing, HasEachBlockOnceByFallingScore) {
  const auto check = [](const Manifest& manifest) {
    return kinds([&](Violations& found) { check_listing(manifest, 8, found); });
  };
  EXPECT_THAT(check({.ids = {3, 1, 2}, .scores = {2, 2, 1}}), IsEmpty());
  EXPECT_THAT(check({.ids = {3, 3}, .scores = {2, 1}}), ElementsAre("manifest.blocks"));
  EXPECT_THAT(check({.ids = {8}, .scores = {1}}), ElementsAre("manifest.blocks"));
  EXPECT_THAT(check({.ids = {3, 1}, .scores = {1, 2}}), ElementsAre("order.scores_rise"));
}

TEST(Listing, HasABlockWholeOrInPartsButNeverBoth) {
  const auto passes = [](const Geometry& geometry, std::vector<BlockId> ids, std::vector<Part> parts) {
    const Manifest manifest{.ids = std::move(ids), .parts = std::move(parts)};
    Violations found;
    check_listing(manifest, geometry.block_count(), found);
    check_parts(manifest, geometry, found);
    return found.empty();
  };
  const Geometry geometry{{48, 17, 1}, 32};
  EXPECT_TRUE(passes(geometry, {0, 1, 0}, {3, kWholeBlock, 0}));
  EXPECT_TRUE(passes(geometry, {1}, {2}));
  EXPECT_FALSE(passes(geometry, {0, 0}, {3, 3}));
  EXPECT_FALSE(passes(geometry, {0, 0}, {3, kWholeBlock}));
  EXPECT_FALSE(passes(geometry, {0, 0}, {kWholeBlock, 3}));
  EXPECT_FALSE(passes(geometry, {1}, {1})) << "the volume ends at that part's face";
  EXPECT_FALSE(passes(geometry, {0}, {4}));
  EXPECT_FALSE(passes(kFog, {0}, {0})) << "its blocks are too small";
}

TEST(OrderRule, AnEventExcusesOnlyThePartsThatItNames) {
  const auto judge = [](std::vector<Event> events, const std::vector<Part>& named) {
    for (size_t n = 0; n < named.size(); ++n) events[n].parts = {named[n]};
    const Manifest manifest{.ids = {7, 7, 7}, .parts = {4, 5, 6}, .levels = {1, 1, 0}, .events = events};
    return kinds([&](Violations& found) {
      check_events(manifest, {}, 1000, found);
      check_order_rule(manifest, found);
    });
  };
  EXPECT_THAT(judge({timeout(0)}, {}), IsEmpty());
  EXPECT_THAT(judge({timeout(0)}, {kWholeBlock}), IsEmpty());
  EXPECT_THAT(judge({timeout(0), timeout(0)}, {4, 5}), IsEmpty());
  EXPECT_THAT(judge({timeout(0)}, {4}), ElementsAre("order.inversion"));
  EXPECT_THAT(judge({timeout(0), timeout(0)}, {kWholeBlock, 3}), ElementsAre("order.event"));
  EXPECT_THAT(judge({unsent("h1"), unsent("h2"), unsent("h3"), unsent("h3")}, {-1, -1, 4, 5}), IsEmpty());
  EXPECT_THAT(judge({unsent("h1"), unsent("h2"), unsent("h3")}, {-1, -1, 4}), ElementsAre("order.inversion"));
}

TEST(Ranking, IncludesTheParts) {
  const auto check = [](std::vector<Part> other) {
    return kinds([&](Violations& found) {
      check_same_ranking({.ids = {7}, .scores = {1}}, {.ids = {7}, .parts = other, .scores = {1}}, found);
    });
  };
  EXPECT_THAT(check({kWholeBlock}), IsEmpty());
  EXPECT_THAT(check({0}), ElementsAre("order.scores_vary"));
}

TEST(Bits, ResolveTheTransferFunction) {
  const auto fewest = [](Scale scale, double first, double last) {
    Manifest manifest{.request = {.view = {.transfer = {scale, 1, {{first}, {last}}}}}, .bits = kFewestBits};
    while (!kinds([&](Violations& found) { check_bits(manifest, found); }).empty()) ++manifest.bits;
    return manifest.bits;
  };
  EXPECT_EQ(fewest(Scale::linear, 0, 1), 3);
  EXPECT_EQ(fewest(Scale::linear, -1e308, 1e308), 2);
  EXPECT_EQ(fewest(Scale::linear, -1024, -1023), 13);
  EXPECT_EQ(fewest(Scale::linear, 1024, 1025), 14);
  EXPECT_EQ(fewest(Scale::linear, 0, 0), kEveryBit);
  EXPECT_EQ(fewest(Scale::log, 1, 7.3), 3);
  EXPECT_EQ(fewest(Scale::log, 1, 7.4), 2);
}

TEST(Bits, AreAllThereUnderSurfacesAndInAFinalFrameThatAsksForThem) {
  const View view{.transfer = {Scale::linear, 1, {{0}, {1}}}};
  const auto check = [](const FrameRequest& request, bool final) {
    return kinds([&](Violations& found) { check_bits({.request = request, .final = final, .bits = 22}, found); });
  };
  EXPECT_THAT(check({.view = view}, true), IsEmpty());
  for (const FrameRequest& request :
       {FrameRequest{.view = view, .full_detail = true}, {.view = view, .every_bit = true}}) {
    EXPECT_THAT(check(request, false), IsEmpty());
    EXPECT_THAT(check(request, true), ElementsAre("manifest.bits"));
    EXPECT_THAT(kinds([&](Violations& found) { check_echo({.request = {.view = view}}, request, found); }),
                ElementsAre("manifest.echo"));
  }
  FrameRequest lit{.view = view};
  lit.view.surfaces.emplace();
  EXPECT_THAT(check(lit, false), ElementsAre("manifest.bits"));
}

TEST(Rays, AreEnoughAndHaveThePicturesShape) {
  const auto pass = [](Size pixels, Size rays) {
    const Manifest manifest{.request = {.view = {pixels.width, pixels.height}}, .fewer_rays = rays};
    return kinds([&](Violations& found) { check_rays(manifest, found); }).empty();
  };
  EXPECT_TRUE(pass({1000, 500}, {64, 31}));
  EXPECT_TRUE(pass({500, 1000}, {33, 64}));
  EXPECT_TRUE(pass({4096, 1}, {64, 1}));
  EXPECT_TRUE(pass({40, 20}, {40, 20}));
  EXPECT_FALSE(pass({40, 20}, {39, 20}));
  EXPECT_FALSE(pass({1000, 500}, {63, 32}));
  EXPECT_FALSE(pass({1000, 500}, {64, 30}));
  EXPECT_FALSE(pass({500, 1000}, {34, 64}));
}

TEST(Rays, AreAllThereInAFinalFrameThatAsksForThem) {
  for (const FrameRequest& request :
       {FrameRequest{.view = {128, 128}, .full_detail = true}, FrameRequest{.view = {128, 128}, .every_ray = true}}) {
    const auto check = [&](bool final, std::optional<Size> rays) {
      return kinds(
          [&](Violations& found) { check_rays({.request = request, .final = final, .fewer_rays = rays}, found); });
    };
    EXPECT_THAT(check(true, std::nullopt), IsEmpty());
    EXPECT_THAT(check(false, Size{64, 64}), IsEmpty());
    EXPECT_THAT(check(true, Size{128, 127}), ElementsAre("manifest.rays"));
    EXPECT_THAT(kinds([&](Violations& found) { check_echo({.request = {.view = request.view}}, request, found); }),
                ElementsAre("manifest.echo"));
  }
}

// Two requests with a limit of 1 s, at 0 and 100 ms.
std::vector<std::string> stream_kinds(const std::vector<ReceivedAnswer>& answers, double lost_ms = INFINITY) {
  return kinds([&](Violations& found) { check_stream({{{1, 0, 1000}, {2, 100, 1000}}, answers, lost_ms}, 40, found); });
}

TEST(Streams, EndEachRequestOnceAndInTime) {
  EXPECT_THAT(stream_kinds({{1, 150, superseded}, {2, 400, preview}, {2, 1300, final_frame}}), IsEmpty());
  EXPECT_THAT(stream_kinds({{1, 240, refused}, {2, 1301, final_frame}}), ElementsAre("time.late"));
  EXPECT_THAT(stream_kinds({{1, 241, refused}, {2, 900, final_frame}}), ElementsAre("time.late_refusal"));
  EXPECT_THAT(stream_kinds({{1, 90, final_frame}, {2, 400, preview}}), ElementsAre("time.no_ending"));
  EXPECT_THAT(stream_kinds({{1, 90, final_frame}, {2, 400, superseded}}), ElementsAre("time.false_superseded"));
  EXPECT_THAT(stream_kinds({{1, 90, final_frame}, {1, 95, preview}, {2, 900, final_frame}}),
              ElementsAre("stream.after_ending"));
  EXPECT_THAT(stream_kinds({{1, 9, refused}, {2, 50, refused}, {2, 150, refused}}), ElementsAre("stream.unknown_seq"));
}

TEST(Streams, NeverGoBackwardsOrStarve) {
  EXPECT_THAT(stream_kinds({{2, 300, final_frame}, {1, 400, final_frame}}), ElementsAre("stream.backwards"));
  EXPECT_THAT(stream_kinds({{1, 150, superseded}, {2, 1250, final_frame}}), ElementsAre("stream.starved"));
}

TEST(Streams, ExcuseOnlyWhatFallsDueAfterTheirGatewayIsLost) {
  EXPECT_THAT(stream_kinds({}, 500), IsEmpty());
  EXPECT_THAT(stream_kinds({}, 1250), ElementsAre("time.no_ending"));
}

class PictureChecks : public testing::Test {
 protected:
  Image draw() const {
    Image image{view_.width, view_.height};
    for (const auto [x, y] : choose_spots(view_, SIZE_MAX, 0)) {
      const auto grey = static_cast<uint8_t>(std::lround(Reference(fog_, view_).pixel(manifest_.levels, x, y)[0]));
      image.pixels.push_back({grey, grey, grey});
    }
    return image;
  }

  std::vector<std::string> check(const Image& image) const {
    return kinds([&](Violations& found) { picture_.check(image, manifest_, SIZE_MAX, found); });
  }

  const WholeVolume fog_{kFog, one};
  const View view_ = face_on(kFog, 0, 1, white(32));
  const PictureCheck picture_{fog_, view_, choose_spots(view_, SIZE_MAX, 0), 2};
  Manifest manifest_{.request = {.view = view_}, .ids = {0, 1, 2, 3, 4, 5, 6, 7}, .levels = uniform_levels(kFog, 0)};
};

TEST_F(PictureChecks, AllowOneLevelAndNoMore) {
  Image image = draw();
  EXPECT_EQ(picture_.quality_db(image, manifest_), kBestQualityDb);
  ++image.pixels[20 * 65 + 20][2];
  EXPECT_THAT(check(image), IsEmpty());
  ++image.pixels[20 * 65 + 20][2];
  EXPECT_THAT(check(image), ElementsAre("picture.pixels"));
}

TEST_F(PictureChecks, QualityCountsTheForegroundAlone) {
  Image image = draw();
  for (Pixel& pixel : image.pixels) pixel.fill(pixel[0] > 0 ? pixel[0] + 10 : 1);
  EXPECT_NEAR(picture_.quality_db(image, manifest_), 20 * std::log10(25.5), 1e-9);
}

TEST_F(PictureChecks, AHoleNeedsAListingAndAnEventAndStillScoresNothing) {
  manifest_.levels[7] = kMissing;
  const Image image = draw();
  EXPECT_THAT(check(image), ElementsAre("picture.holes"));
  manifest_.events = {timeout(3)};
  EXPECT_THAT(check(image), IsEmpty());
  EXPECT_EQ(picture_.quality_db(image, manifest_), 0);
  manifest_.ids.pop_back();
  manifest_.levels.pop_back();
  EXPECT_THAT(check(image), ElementsAre("picture.unlisted"));
}

// The fog is clear in its upper half in x.
TEST(PartsInAPicture, MustBeListedIfTheyAddAndNeedAnEventOfTheirOwnIfTheyAreMissing) {
  const Geometry geometry{{32, 32, 32}, 32};
  const WholeVolume fog(geometry, [](const Index3& voxel) { return voxel[0] < 12 ? 1.0F : 2.0F; });
  View view = face_on(geometry, 1, 1, {Scale::linear, 16, {{1, {1, 1, 1}, 1}, {2, {1, 1, 1}, 0}}});
  view.width = view.height = 8;
  const PictureCheck picture(fog, view, choose_spots(view, SIZE_MAX, 0), 1);
  const auto check = [&](Manifest manifest) {
    manifest.request.view = view;
    Image image{view.width, view.height};
    for (const auto [x, y] : choose_spots(view, SIZE_MAX, 0))
      image.pixels.emplace_back().fill(std::lround(Reference(fog, view).pixel({manifest, 1}, x, y)[0]));
    return kinds([&](Violations& found) { picture.check(image, manifest, SIZE_MAX, found); });
  };
  EXPECT_THAT(check({.ids = {0, 0, 0}, .parts = {0, 2, 4}, .levels = {0, 0, 0}}), ElementsAre("picture.unlisted"));
  Manifest manifest{.ids = {0, 0, 0, 0}, .parts = {0, 2, 4, 6}, .levels = {0, 1, 2, 3}};
  EXPECT_THAT(check(manifest), IsEmpty());
  manifest.levels[3] = kMissing;
  manifest.events = {{EventKind::timeout, "h1", kCoarsest, {0}, 10, 900, {4}}};
  EXPECT_THAT(check(manifest), ElementsAre("picture.holes"));
  manifest.events[0].parts = {6};
  EXPECT_THAT(check(manifest), IsEmpty());
}

TEST(Enlarging, HasTheWeightsOfCatmullRom) {
  const auto row_from = [](std::array<double, 6> rays) {
    std::array<double, 12> row{};
    for (int x = 0; x < 12; ++x)
      row[x] = enlarged_pixel({x, 0}, {12, 1}, {6, 1}, [&](Spot ray) { return Rgb{rays[ray.x]}; })[0];
    return row;
  };
  EXPECT_THAT(row_from({10, 10, 138, 10, 10, 10}), ElementsAre(10, 7, 1, 39, 121, 121, 39, 1, 7, 10, 10, 10));
  EXPECT_THAT(row_from({128, 0, 0, 0, 0, 0}), ElementsAre(137, 102, 26, 0, 0, 0, 0, 0, 0, 0, 0, 0))
      << "the outermost ray is repeated, and the result is clamped";
}

class FewerRays : public testing::Test {
 protected:
  static constexpr Size kPixels{150, 100}, kRays{67, 45};

  static View wide_view() {
    View view = face_on(kFog, 0, 1, white(32));
    view.width = kPixels.width, view.height = kPixels.height;
    return view;
  }

  Image draw(Size size, Size rays) const {
    const Reference reference(fog_, view_);
    std::vector<Rgb> cast;
    for (const Spot ray : choose_spots({rays.width, rays.height}, SIZE_MAX, 0)) {
      cast.push_back(reference.pixel(manifest_.levels, (ray.x + 0.5) * kPixels.width / rays.width - 0.5,
                                     (ray.y + 0.5) * kPixels.height / rays.height - 0.5));
    }
    Image image{size.width, size.height};
    for (const Spot spot : choose_spots({size.width, size.height}, SIZE_MAX, 0)) {
      const Rgb colour = enlarged_pixel(spot, size, rays, [&](Spot ray) { return cast[ray.y * rays.width + ray.x]; });
      image.pixels.emplace_back().fill(std::lround(colour[0]));
    }
    return image;
  }

  std::vector<std::string> check(const Image& image) const {
    return kinds([&](Violations& found) { picture_.check(image, manifest_, SIZE_MAX, found); });
  }

  const WholeVolume fog_{kFog, one};
  const View view_ = wide_view();
  const PictureCheck picture_{fog_, view_, choose_spots(view_, SIZE_MAX, 0), 2};
  const Manifest manifest_{.fewer_rays = kRays, .ids = {0, 1, 2, 3, 4, 5, 6, 7}, .levels = uniform_levels(kFog, 0)};
};

TEST_F(FewerRays, AllowOneLevelAndNoMoreAtEitherSize) {
  for (const Size size : {kPixels, kRays}) {
    const Image right = draw(size, kRays);
    for (const size_t n : {size_t{0}, right.pixels.size() / 2 + size.width / 3, right.pixels.size() - 1}) {
      Image image = right;
      ++image.pixels[n][1];
      EXPECT_THAT(check(image), IsEmpty());
      ++image.pixels[n][1];
      EXPECT_THAT(check(image), ElementsAre("picture.pixels"));
    }
  }
}

TEST_F(FewerRays, MustBeThoseOfTheManifest) {
  EXPECT_THAT(check(draw(kPixels, kPixels)), ElementsAre("picture.pixels"));
  EXPECT_THAT(check(draw(kPixels, {67, 44})), ElementsAre("picture.pixels"));
}

TEST_F(FewerRays, LoseTheSameQualityAtEitherSize) {
  const double enlarged_db = picture_.quality_db(draw(kPixels, kRays), manifest_);
  EXPECT_LT(enlarged_db, 30);
  EXPECT_NEAR(picture_.quality_db(draw(kRays, kRays), manifest_), enlarged_db, 0.1);
}

// The one ray lies in the face between two layers of blocks, and either may draw it. A hundredth of this pixel is half
// a voxel, over which the colour changes a lot.
TEST(ARayInAFace, MayShowEitherSideButNothingElse) {
  const WholeVolume ramp(kFog, [](const Index3& voxel) { return static_cast<float>(voxel[2]); });
  View view = face_on(kFog, 0, 1, {Scale::linear, 32, {{15, {0, 0, 0}, 1}, {16, {1, 1, 1}, 1}}});
  view.width = view.height = 1;
  const PictureCheck picture(ramp, view, {{0, 0}}, 1);
  const auto drawn = static_cast<uint8_t>(std::lround(Reference(ramp, view).pixel(uniform_levels(kFog, 0), 0, 0)[0]));
  ASSERT_GT(drawn, 20);
  for (const std::vector<BlockId>& absent : {std::vector<BlockId>{0, 1, 2, 3}, {4, 5, 6, 7}}) {
    Manifest manifest{.request = {.view = view}, .ids = {0, 1, 2, 3, 4, 5, 6, 7}, .levels = uniform_levels(kFog, 0)};
    manifest.events = {{EventKind::timeout, "h1", kCoarsest, absent, 10, 900}};
    for (const BlockId block : absent) manifest.levels[block] = kMissing;
    const auto check = [&](uint8_t grey) {
      return kinds([&](Violations& found) { picture.check({1, 1, {{grey, grey, grey}}}, manifest, 1, found); });
    };
    EXPECT_THAT(check(drawn), IsEmpty());
    EXPECT_THAT(check(0), IsEmpty());
    EXPECT_THAT(check(drawn + 3), ElementsAre("picture.pixels"));
  }
}

TEST(LazyVolume, GivesTheSameVoxelsAsAWholeOne) {
  const Geometry geometry{{37, 21, 18}, 16};
  for (const uint32_t timestep : {0, 50}) {
    const WholeVolume whole(geometry, read_voxels(Nova(geometry.shape, timestep), {{}, geometry.shape}).values);
    const LazyVolume lazy(geometry, std::make_unique<Nova>(geometry.shape, timestep));
    for (Level level = 0; level < kLevels; ++level) {
      const IndexBox box = geometry.voxels_of(geometry.grid(), level);
      for (int64_t n = 0; n < box.count(); ++n) ASSERT_EQ(lazy.voxel(level, box.at(n)), whole.voxel(level, box.at(n)));
    }
  }
}

TEST(Streams, SilenceCountsFromTheFirstDeadlineThatNothingFollows) {
  StreamRecord record{{{1, 0, 1000}, {2, 3000, 1000}}, {{1, 50, AnswerKind::preview}}};
  EXPECT_EQ(silent_from_ms(record), 1200) << "it stalled after a preview";
  record.answers.push_back({2, 3050, AnswerKind::preview});
  EXPECT_EQ(silent_from_ms(record), 4200) << "it spoke again, so it still owes the first an ending";
  record.answers.push_back({2, 3100, AnswerKind::final_frame});
  EXPECT_EQ(silent_from_ms(record), INFINITY);
}

}  // namespace
}  // namespace dlvr
