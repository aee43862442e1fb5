#include "image/score/ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <map>
#include <random>
#include <thread>

#include "common/base/fault.h"
#include "common/view/stripe.h"
#include "image/score/test_volume.h"

namespace dlvr {
namespace {

const Transfer kFog{Scale::linear, 64, {{-2, {0, 0, 1}, 0.1}, {2, {1, 1, 0}, 1}}};

float ripples(int x, int y, int z) { return std::sin(0.9f * x) * std::sin(0.7f * y + 0.3f * z) + 0.01f * z; }

View view_from(const Vec3& position, const Vec3& target, const Transfer& transfer = kFog) {
  return {64, 64, {position, target, {{0, 0, 1}}}, transfer};
}

struct Met {
  int rays = 0, top = 1 << 30, bottom = -1;
  double path = 0;
};

// Tries every pixel's ray against every block.
std::map<BlockId, Met> blocks_met(const Geometry& geometry, const View& view) {
  const CameraAxes axes(view.camera);
  const bool perspective = view.camera.lens == Lens::perspective;
  std::map<BlockId, Met> met;
  for (int pixel = 0; pixel < view.width * view.height; ++pixel) {
    const int row = pixel / view.width;
    const double x = (2 * (pixel % view.width) + 1.0 - view.width) / view.height, y = 1 - (2 * row + 1.0) / view.height;
    const Vec3 offset = axes.half_height * (x * axes.right + y * axes.up);
    const Vec3 start = perspective ? view.camera.position : view.camera.position + offset;
    const Vec3 direction = perspective ? unit(axes.forward + offset) : axes.forward;
    for (BlockId id = 0; id < geometry.block_count(); ++id) {
      const Box box = geometry.bounds_of(IndexBox::of(geometry.block_at(id)));
      double enter = 0, leave = HUGE_VAL;
      for (int axis = 0; axis < 3; ++axis) {
        const double low = std::max(box.min[axis], view.clip.value_or(box).min[axis]) - start[axis];
        const double high = std::min(box.max[axis], view.clip.value_or(box).max[axis]) - start[axis];
        if (low >= high || (direction[axis] == 0 && (low > 0 || high <= 0))) leave = 0;
        if (direction[axis] == 0) continue;
        enter = std::max(enter, std::min(low / direction[axis], high / direction[axis]));
        leave = std::min(leave, std::max(low / direction[axis], high / direction[axis]));
      }
      if (enter >= leave) continue;
      Met& block = met[id];
      block = {block.rays + 1, std::min(block.top, row), row, block.path + leave - enter};
    }
  }
  return met;
}

// Half of the coordinates lie exactly on blocks' faces.
View random_view(std::mt19937& random, const Geometry& geometry) {
  const auto between = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  const auto point = [&](double reach) {
    Vec3 p;
    for (int axis = 0; axis < 3; ++axis) {
      const double voxel = between(-reach, 1 + reach) * geometry.shape[axis];
      p[axis] = geometry.origin[axis] + geometry.spacing[axis] * (random() % 2 ? voxel : 16 * std::round(voxel / 16));
    }
    return p;
  };
  View view = view_from(point(random() % 2 ? 0 : 2), point(0));
  view.width = 1 + random() % 40;
  view.height = 1 + random() % 100;
  view.camera.opening = between(5, 170);
  if (random() % 3 == 0) {
    view.camera.lens = Lens::orthographic;
    view.camera.opening *= geometry.spacing[0];
  }
  if (random() % 3 == 0) {
    const Vec3 a = point(0.2), b = point(0.2);
    view.clip = Box{a, b};
    for (int axis = 0; axis < 3; ++axis)
      std::tie(view.clip->min[axis], view.clip->max[axis]) = std::minmax(a[axis], b[axis]);
  }
  view.transfer.unit_length *= geometry.spacing[0];
  const Vec3 direction = view.camera.target - view.camera.position;
  return direction[0] == 0 && direction[1] == 0 ? random_view(random, geometry) : view;
}

void expect_well_formed(const Ranking& ranking) {
  EXPECT_TRUE(
      std::ranges::is_sorted(ranking, {}, [](const RankedBlock& block) { return std::pair(-block.score, block.id); }));
  for (const RankedBlock& block : ranking) {
    ASSERT_TRUE(std::isfinite(block.score + block.error[3] + block.effort[0] + block.pixels));
    ASSERT_EQ(block.error[0], 0);
    ASSERT_TRUE(std::ranges::is_sorted(block.error));
    ASSERT_TRUE(std::ranges::is_sorted(block.effort, std::greater()));
    ASSERT_GT(block.effort[3], 0);
    ASSERT_LT(block.first_stripe, block.end_stripe);
  }
}

TEST(Ranking, AnOffsetOrAMaskAddsLittleToTheExpectedEffort) {
  const Geometry geometry{{64, 64, 64}, 16};
  const auto effort_of = [&](float offset, bool is_masked) {
    const auto summaries = summarize_field(geometry, [&](int x, int y, int z) {
      return is_masked && x % 16 == 3 && y % 16 == 3 ? NAN : offset + ripples(x, y, z);
    });
    const Transfer layer{Scale::linear, 1, {{offset + 0.2, {}, 0}, {offset + 0.25, {}, 2}, {offset + 0.3, {}, 0}}};
    View inside = view_from({{20.2, 30.1, 33.3}}, {{64, 32, 32}}, layer);
    inside.width = inside.height = 1024;
    double effort = 0;
    for (const RankedBlock& block : Ranker(geometry, summaries).rank(inside)) effort += block.effort[0];
    return effort;
  };
  EXPECT_LT(effort_of(290, false), 1.5 * effort_of(0, false));
  EXPECT_LT(effort_of(0, true), 1.5 * effort_of(0, false));
}

class RankingAtScale : public testing::TestWithParam<double> {};

TEST_P(RankingAtScale, ListsEveryBlockThatARayMeetsAndFewOthers) {
  const double scale = GetParam();
  const Geometry geometry{{70, 48, 33}, 16, scale * Vec3{{-3, 100, 0.1}}, scale * Vec3{{1, 0.7, 2}}};
  const auto summaries = summarize_field(geometry, ripples);
  const Ranker ranker(geometry, summaries);
  std::mt19937 random(1);
  size_t needed = 0, listed = 0, spare_stripes = 0;
  for (int n = 0; n < 300; ++n) {
    const View view = random_view(random, geometry);
    const Ranking ranking = ranker.rank(view);
    expect_well_formed(ranking);
    for (const auto& [id, met] : blocks_met(geometry, view)) {
      const auto block = std::ranges::find(ranking, id, &RankedBlock::id);
      ASSERT_NE(block, ranking.end()) << "view " << n << ", block " << id;
      ASSERT_LE(block->first_stripe, met.top / kStripeRows);
      ASSERT_GT(block->end_stripe, met.bottom / kStripeRows);
      ASSERT_LE(block->end_stripe, stripe_count(view.height));
      spare_stripes += block->end_stripe - block->first_stripe - (met.bottom / kStripeRows + 1 - met.top / kStripeRows);
      ++needed;
    }
    listed += ranking.size();
  }
  EXPECT_GT(needed, 3000);
  EXPECT_LT(listed, 1.1 * needed);
  EXPECT_LT(spare_stripes, 0.2 * needed);
}

INSTANTIATE_TEST_SUITE_P(, RankingAtScale, testing::Values(1, 1e22, 1e-9));

std::vector<BlockId> ids_of(const Ranking& ranking) {
  std::vector<BlockId> ids;
  for (const RankedBlock& block : ranking) ids.push_back(block.id);
  return ids;
}

// Four blocks in a row along x.
const Geometry kRow{{64, 16, 16}, 16};
const Vec3 kMiddleOfRow{{32, 8, 8}}, kBesideRow{{32, -150, 8}};

TEST(Ranking, CellsOfEndlessStepsCostMoreThanAnyFleetHas) {
  for (const double height : {1e-15, 1e-30, 1e-37, 1e-50, 1e-100}) {
    const Geometry geometry{{16, 16, 16}, 16, {}, {{1, 1, height}}};
    const std::vector<Summary> summaries = summarize_field(geometry, ripples);
    const Camera along{{{-1, 8, 8 * height}}, {{8, 8, 8 * height}}, {{0, 0, 1}}, Lens::orthographic, height};
    const Ranking ranking = Ranker(geometry, summaries).rank({64, 64, along, kFog});
    ASSERT_EQ(ranking.size(), 1) << height;
    EXPECT_GT(ranking[0].effort[kCoarsest], 1e15) << height;
  }
}

TEST(Ranking, TheBackgroundChangesNoScore) {
  const Geometry geometry{{64, 64, 64}, 16};
  const std::vector<Summary> summaries = summarize_field(geometry, ripples);
  const Ranker ranker(geometry, summaries);
  View view = view_from({{150, 110, 90}}, {{32, 32, 32}});
  const Ranking on_black = ranker.rank(view);
  view.background = {1, 1, 1};
  const Ranking on_white = ranker.rank(view);
  ASSERT_GT(on_black.size(), 1);
  EXPECT_TRUE(std::ranges::equal(on_black, on_white, [](const RankedBlock& a, const RankedBlock& b) {
    return a.id == b.id && a.score == b.score;
  }));
}

TEST(Ranking, LeavesOutBlocksThatAreClearOverTheirWholeRange) {
  const auto summaries = summarize_field(kRow, [](int x, int, int) { return x < 47 ? x : NAN; });
  const auto shown = [&](double low, double high) {
    const Transfer layer{Scale::linear, 1, {{low, {}, 0}, {(low + high) / 2, {1, 1, 1}, 1}, {high, {}, 0}}};
    std::vector<BlockId> ids = ids_of(Ranker(kRow, summaries).rank(view_from(kBesideRow, kMiddleOfRow, layer)));
    std::ranges::sort(ids);
    return ids;
  };
  EXPECT_EQ(shown(20.5, 20.5 + 1e-9), (std::vector<BlockId>{1}));
  EXPECT_EQ(shown(16, 31), (std::vector<BlockId>{1}));
  EXPECT_EQ(shown(15.99, 31.01), (std::vector<BlockId>{0, 1, 2}));
  EXPECT_EQ(shown(46, 1e300), (std::vector<BlockId>{}));
}

TEST(Ranking, AClipBoxOnBlocksFacesLeavesOutTheNeighbours) {
  const auto summaries = summarize_field(kRow, ripples);
  View view = view_from(kBesideRow, kMiddleOfRow);
  view.clip = Box{{{16, 0, 0}}, {{32, 16, 16}}};
  EXPECT_EQ(ids_of(Ranker(kRow, summaries).rank(view)), std::vector<BlockId>{1});
}

TEST(Ranking, PutsDetailFirst) {
  const auto summaries = summarize_field(kRow, [](int x, int y, int z) { return x / 16 == 2 ? ripples(x, y, z) : 0; });
  EXPECT_EQ(Ranker(kRow, summaries).rank(view_from(kBesideRow, kMiddleOfRow)).front().id, 2);
}

TEST(Ranking, ListsHiddenBlocksLast) {
  const auto summaries = summarize_field(kRow, ripples);
  const Ranker ranker(kRow, summaries);
  Transfer dense = kFog;
  dense.unit_length = 4;
  EXPECT_EQ(ids_of(ranker.rank(view_from({{-100, 8, 8}}, kMiddleOfRow, dense))), (std::vector<BlockId>{0, 1, 2, 3}));
  EXPECT_EQ(ids_of(ranker.rank(view_from({{164, 8, 8}}, kMiddleOfRow, dense))), (std::vector<BlockId>{3, 2, 1, 0}));
}

TEST(Ranking, KnowsWhichPartOfABlockHidesWhat) {
  // The nearer block is dense in its lower half, and the farther one has detail in one of its halves.
  const auto error_of_far_block = [](bool detail_is_low) {
    const Geometry geometry{{64, 32, 32}, 32};
    const auto summaries = summarize_field(geometry, [&](int x, int y, int z) {
      if (x < 32) return x < 28 && z < 16 ? 10.0f : 0;
      return x > 36 && (z < 16) == detail_is_low ? 1 + std::sin(1.0f * x) * std::sin(1.0f * y) : 0;
    });
    const Transfer transfer{Scale::linear, 32, {{0, {1, 0, 0}, 0}, {2, {1, 1, 0}, 1}, {10, {1, 1, 1}, 20}}};
    const Ranking ranking = Ranker(geometry, summaries).rank(view_from({{-100, 16, 16}}, {{0, 16, 16}}, transfer));
    return std::ranges::find(ranking, 1, &RankedBlock::id)->error[1];
  };
  EXPECT_GT(error_of_far_block(false), 3 * error_of_far_block(true));
}

// The error at level 2 of one block of the row, seen along the row.
float error_along_row(const std::vector<Summary>& summaries, const Transfer& transfer, BlockId id) {
  View view = view_from({{-100, 8, 8}}, kMiddleOfRow, transfer);
  view.camera.lens = Lens::orthographic;
  view.camera.opening = 16;
  const Ranking ranking = Ranker(kRow, summaries).rank(view);
  return std::ranges::find(ranking, id, &RankedBlock::id)->error[2];
}

TEST(Ranking, ErrorsThatGoOneWayAddUpAlongRays) {
  // Averaging wears away the ripples' crests, which alone show, so every rippled block grows darker.
  const Transfer crests{Scale::linear, 64, {{0.3, {1, 1, 1}, 0}, {1, {1, 1, 1}, 0.3}}};
  const auto error_of_first = [&](int rippled_blocks) {
    const auto field = [&](int x, int y, int z) { return x < 16 * rippled_blocks ? ripples(x, y, z) : 0; };
    return error_along_row(summarize_field(kRow, field), crests, 0);
  };
  EXPECT_GT(error_of_first(4), 1.2 * error_of_first(2));
}

TEST(Ranking, ASmoothBlockErrsBesideARoughOne) {
  const auto error_of_first = [](float roughness) {
    const auto field = [&](int x, int y, int z) { return x >= 28 && x < 32 ? roughness * ripples(x, y, z) : 0; };
    return error_along_row(summarize_field(kRow, field), kFog, 0);
  };
  EXPECT_GT(error_of_first(2), 2 * error_of_first(0));
}

TEST(Ranking, ScoresDifferEvenForAConstant) {
  const Geometry geometry{{64, 64, 64}, 16};
  const auto summaries = summarize_field(geometry, [](int, int, int) { return 1.0f; });
  const Ranking ranking = Ranker(geometry, summaries).rank(view_from({{200, 90, 70}}, {{32, 32, 32}}));
  ASSERT_EQ(ranking.size(), 64);
  EXPECT_GT(ranking.front().score, ranking.back().score);
}

TEST(Ranking, ScoresDifferEvenForAConstantSlabWithoutPerspective) {
  const Geometry geometry{{64, 16, 64}, 16};
  const auto summaries = summarize_field(geometry, [](int, int, int) { return 1.0f; });
  View view = view_from({{32, -10, 32}}, {{32, 0, 32}});
  view.camera.lens = Lens::orthographic;
  view.camera.opening = 64;
  view.width = view.height = 48;
  const Ranking ranking = Ranker(geometry, summaries).rank(view);
  ASSERT_EQ(ranking.size(), 16);
  EXPECT_GT(ranking.front().score, 1.02 * ranking.back().score);
}

TEST(Ranking, DoesNotDependOnEarlierCallsOrOtherThreads) {
  const auto summaries = summarize_field(kRow, ripples);
  const auto scores = [](const Ranker& ranker, int number) {
    View view = view_from(kBesideRow, kMiddleOfRow);
    view.transfer.points[0].opacity += number % 11;
    std::vector<float> all;
    for (const RankedBlock& block : ranker.rank(view)) all.push_back(block.score);
    return all;
  };
  const Ranker shared(kRow, summaries);
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int n = 0; n < 30; ++n) EXPECT_EQ(scores(shared, n), scores(Ranker(kRow, summaries), n));
    });
  }
}

TEST(Ranking, AnyBytesAndAbsurdViewsGiveAWellFormedList) {
  const Geometry geometry{{48, 48, 48}, 16};
  std::mt19937 random(1);
  const auto extreme = [&] { return std::array{1e-300, 1e-30, 1.0, 1e30, 1e300}[random() % 5]; };
  auto summaries = summarize_field(geometry, ripples);
  size_t listed = 0;
  for (int n = 0; n < 1000; ++n) {
    std::array<uint8_t, sizeof(Summary)> bytes;
    std::ranges::generate(bytes, std::ref(random));
    summaries[random() % 14] = std::bit_cast<Summary>(bytes);
    View view = view_from({{extreme(), -extreme(), 24}}, {{24, 24, 24}});
    view.width = view.height = 9;
    view.camera.lens = n % 2 ? Lens::perspective : Lens::orthographic;
    view.camera.opening = n % 2 ? std::min(extreme(), 179.9999) : extreme();
    const double first = extreme();
    view.transfer = {n % 3 ? Scale::linear : Scale::log, extreme(), {{first, {1, 0, 1}, extreme()}}};
    if (n % 5) view.transfer.points.push_back({std::min(2 * first + extreme(), 1e308), {0, 1, 1}, extreme()});
    const Ranking ranking = Ranker(geometry, summaries).rank(view);
    expect_well_formed(ranking);
    listed += ranking.size();
  }
  EXPECT_GT(listed, 1000);
}

TEST(Ranking, OneThatIsStoppedGivesNoListAndKeepsNothing) {
  const auto summaries = summarize_field(kRow, ripples);
  const Ranker ranker(kRow, summaries);
  const View view = view_from(kBesideRow, kMiddleOfRow);
  std::stop_source stop;
  stop.request_stop();
  EXPECT_THROW(ranker.rank(view, stop.get_token()), Fault);
  EXPECT_EQ(ranker.kept_bytes(), 0);
  EXPECT_EQ(ranker.rank(view).size(), kRow.block_count());
  EXPECT_THROW(ranker.rank(view, stop.get_token()), Fault);
}

TEST(Ranking, NoLargeBlockInFullViewIsThoughtToLoseNothing) {
  const Geometry geometry{{384, 16, 16}, 128};
  const auto summaries = summarize_field(geometry, [](int x, int y, int z) { return x < 100 ? ripples(x, y, z) : 1; });
  const Ranking ranking = Ranker(geometry, summaries).rank(view_from({{192, -800, 8}}, {{192, 8, 8}}));
  ASSERT_EQ(ranking.front().id, 0);
  for (const RankedBlock& block : ranking)
    EXPECT_GT(block.error[1] / block.weight, 1e-3 * ranking.front().error[1] / ranking.front().weight) << block.id;
}

}  // namespace
}  // namespace dlvr
