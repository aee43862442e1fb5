#include "holder/reducing/block_reducer.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cfloat>
#include <random>

#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/tiles/coded_level.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{75, 41, 37}, 32, {{-3, 0.1, 1e3}}, {{0.5, 0.7, 0.3}}};
const IndexBox kAll{{}, kGeometry.shape};
constexpr int kFields = 3;

// One is smooth, one is noise over many decades, and one has whole numbers of both signs. Each has its own gaps.
float value_at(int field, const Index3& voxel) {
  const uint64_t dice = scramble(kFields * kAll.offset(voxel) + field + 1);
  if (dice % 41 == 0) return std::array{NAN, HUGE_VALF, -HUGE_VALF}[dice % 3];
  if (field == 0)
    return voxel[0] > 60 && voxel[1] > 20 ? NAN : std::sin(0.01F * voxel[0]) + 0.003F * (voxel[1] - voxel[2]);
  if (field == 1) return std::exp(static_cast<float>(dice % 100'000) * 2e-4F - 10);
  return dice % 7 == 0 ? -0.0F : static_cast<float>(dice % 201) - 100;
}

const std::vector<TileSet>& tiles_of(BlockId block, int fields) {
  static std::map<std::pair<BlockId, int>, std::vector<TileSet>> made;
  std::vector<TileSet>& sets = made[{block, fields}];
  const IndexBox box = stored_box(kGeometry, IndexBox::of(kGeometry.block_at(block)), 0);
  while (std::ssize(sets) < fields) {
    std::vector<float> values(box.count());
    for (int64_t n = 0; n < box.count(); ++n) values[n] = value_at(static_cast<int>(sets.size()), box.at(n));
    std::string coded;
    const uint64_t checksum = encode_level(box, values, coded);
    sets.emplace_back(box, checksum, std::move(coded));
  }
  return sets;
}

Totals reduced(const wire::Reduction& reduction, std::span<const BlockId> blocks) {
  const ReductionPlan plan(reduction, BlockTree(kGeometry));
  BlockReducer reducer(plan);
  Totals totals(reduction);
  for (const BlockId block : blocks) {
    const std::vector<TileSet>& fields = tiles_of(block, reduction.ranges_size());
    reducer.reduce(block, fields, reducer.choose(block, fields), [] {});
    reducer.move_into(totals);
  }
  return totals;
}

std::optional<size_t> plain_bin(const wire::BinAxis& axis, const Index3& voxel) {
  Vec3 at{};
  for (int n = 0; n < 3; ++n) at[n] = kGeometry.origin[n] + (voxel[n] + 0.5) * kGeometry.spacing[n];
  double key = axis.by() < 3 ? at[axis.by()] : value_at(static_cast<int>(axis.field()), voxel);
  if (axis.by() == wire::BinAxis::RADIUS) {
    at = at - Vec3{{axis.centre(0), axis.centre(1), axis.centre(2)}};
    for (int n = 0; n < axis.wraps_size(); ++n) {
      if (axis.wraps(n)) at[n] = std::remainder(at[n], kGeometry.shape[n] * kGeometry.spacing[n]);
    }
    key = std::sqrt(dot(at, at));
  }
  const auto& edges = axis.edges();
  if (key < edges[0] || key > *edges.rbegin()) return std::nullopt;
  return std::min<size_t>(std::ranges::upper_bound(edges, key) - edges.begin(), edges.size() - 1) - 1;
}

std::optional<size_t> plain_bin(const wire::Reduction& reduction, const Index3& voxel) {
  for (int field = 0; field < reduction.ranges_size(); ++field) {
    const float value = value_at(field, voxel);
    if (!(value >= reduction.ranges(field).low() && value <= reduction.ranges(field).high())) return std::nullopt;
  }
  if (reduction.has_sphere() && !plain_bin(reduction.sphere(), voxel)) return std::nullopt;
  size_t bin = 0;
  for (const wire::BinAxis& axis : reduction.axes()) {
    const std::optional<size_t> along = plain_bin(axis, voxel);
    if (!along) return std::nullopt;
    bin = bin * (axis.edges_size() - 1) + *along;
  }
  return bin;
}

void expect_plain_result(const wire::Reduction& reduction, const Totals& totals) {
  std::vector<BinSums> sums(totals.size()), sizes(totals.size());
  Extreme highest;
  const IndexBox box = box_of(reduction, 0).voxels;
  for (int64_t n = 0; n < box.count(); ++n) {
    const std::optional<size_t> bin = plain_bin(reduction, box.at(n));
    if (!bin) continue;
    const float value = value_at(0, box.at(n));
    const double weight = reduction.has_weight() ? value_at(static_cast<int>(reduction.weight()), box.at(n)) : 1;
    for (auto [to, w, v] : {std::tuple(&sums[*bin], weight, value), {&sizes[*bin], std::abs(weight), std::abs(value)}})
      *to = {to->count + 1,
             to->weights + w,
             to->values + w * v,
             to->squares + w * v * v,
             std::min<double>(to->low, v),
             std::max<double>(to->high, v)};
    highest.lower_to({-value, box.at(n)});
  }
  if (reduction.kind() == wire::Reduction::EXTREMES) {
    ASSERT_EQ(std::pair(totals.lowest.value, -totals.highest.value), std::pair(sums[0].low, sums[0].high));
    return;
  }
  for (size_t bin = 0; bin < sums.size(); ++bin) {
    const BinSums found = totals.at(bin);
    ASSERT_EQ(found.count, sums[bin].count) << bin;
    ASSERT_NEAR(found.weights, sums[bin].weights, 1e-12 * sizes[bin].weights);
    if (reduction.kind() == wire::Reduction::COUNTS) continue;
    ASSERT_NEAR(found.values, sums[bin].values, 1e-12 * sizes[bin].values);
    ASSERT_NEAR(found.squares, sums[bin].squares, 1e-12 * sizes[bin].squares);
    ASSERT_EQ(std::pair(found.low, found.high), std::pair(sums[bin].low, sums[bin].high));
    if (reduction.axes().empty()) {
      ASSERT_EQ(totals.highest.voxel, highest.voxel);
    }
  }
}

class Dice {
 public:
  explicit Dice(int seed) : random_(seed) {}

  wire::Reduction reduction() {
    wire::Reduction made;
    *made.mutable_geometry() = to_wire(kGeometry);
    const int fields = 1 + below(kFields);
    for (int axis = 0; axis < 3; ++axis) {
      made.add_low(below(3) == 0 ? below(20) : 0);
      made.add_high(kGeometry.shape[axis] - (below(3) == 0 ? below(15) : 0));
    }
    for (int field = 0; field < fields; ++field) {
      wire::ValueRange& range = *made.add_ranges();
      range.set_low(below(5) == 0 ? 0 : -FLT_MAX);
      range.set_high(below(5) == 0 ? 0.5 : FLT_MAX);
    }
    if (below(2) == 0) made.set_weight(below(fields));
    if (below(3) == 0) *made.mutable_sphere() = axis(wire::BinAxis::RADIUS, 0, 1);
    for (int left = below(3); left > 0; --left) {
      const auto by = static_cast<wire::BinAxis::By>(std::min(below(7), 4));
      *made.add_axes() = axis(by, below(fields), std::array{1, 2, 8, 100, 500}[below(5)]);
    }
    made.set_kind(static_cast<wire::Reduction::Kind>(below(made.axes().empty() ? 3 : 2)));
    made.mutable_found()->set_low(HUGE_VALF);
    made.mutable_found()->set_high(-HUGE_VALF);
    return made;
  }

 private:
  int below(int count) { return static_cast<int>(random_() % count); }

  // Many edges fall on voxels' values, centres and radii.
  wire::BinAxis axis(wire::BinAxis::By by, int field, int bins) {
    wire::BinAxis made;
    made.set_by(by);
    made.set_field(field);
    for (int n = 0; n < 3; ++n) made.add_centre(voxel_centre(kGeometry, 0, n, below(50)));
    for (int n = 0; n <= bins; ++n) {
      const double share = static_cast<double>(n) / bins;
      made.add_edges(by == wire::BinAxis::RADIUS ? 15 * share
                     : by < 3 ? voxel_centre(kGeometry, 0, by, 3) + 25 * share * kGeometry.spacing[by]
                              : std::array{share - 0.25, std::exp(16 * share - 8), 100 * share - 50}[field]);
    }
    return made;
  }

  std::mt19937 random_;
};

TEST(BlockReducer, SpheresAndShellsReachAcrossPeriodicFaces) {
  for (int seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    wire::Reduction reduction = Dice(seed).reduction();
    const auto wrap = [&](wire::BinAxis& radii) {
      for (int axis = 0; axis < 3; ++axis) radii.add_wraps(((1 + seed % 7) >> axis & 1) != 0);
    };
    if (reduction.has_sphere()) {
      wrap(*reduction.mutable_sphere());
      reduction.mutable_sphere()->set_edges(1, 1 + seed % 15);
    }
    std::ranges::for_each(*reduction.mutable_axes(), wrap);
    ASSERT_NO_FATAL_FAILURE(
        expect_plain_result(reduction, reduced(reduction, blocks_to_reduce(reduction, BlockTree(kGeometry)))));
  }
}

TEST(BlockReducer, AgreesWithAPlainLoopAndHasTheSameBitsOnEveryProcessor) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    const wire::Reduction reduction = Dice(seed).reduction();
    std::vector<BlockId> blocks = blocks_to_reduce(reduction, BlockTree(kGeometry));
    const Totals totals = reduced(reduction, blocks);
    ASSERT_NO_FATAL_FAILURE(expect_plain_result(reduction, totals));
    if (reduction.kind() == wire::Reduction::EXTREMES) continue;
    std::mt19937 random(seed);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      std::ranges::shuffle(blocks, random);
      const bool is_same = reduced(reduction, blocks).packed() == totals.packed();
      hwy::SetSupportedTargetsForTest(0);
      ASSERT_TRUE(is_same) << hwy::TargetName(target);
    }
  }
}

std::vector<double> projected(const wire::Reduction& reduction, std::span<const BlockId> blocks) {
  const ReductionPlan plan(reduction, BlockTree(kGeometry));
  BlockReducer reducer(plan);
  ColumnTotals totals(reduction);
  for (const BlockId block : blocks) {
    const std::vector<TileSet>& fields = tiles_of(block, reduction.ranges_size());
    reducer.reduce(block, fields, reducer.choose(block, fields), [] {});
    std::string packed;
    reducer.append_to(packed);
    totals.add_packed(std::as_bytes(std::span(packed)));
  }
  return totals.values();
}

void expect_plain_projection(const wire::Reduction& reduction, std::span<const double> found) {
  const int along = reduction.columns().along();
  const IndexBox box = box_of(reduction, 0).voxels, face = face_of(box, along);
  for (int64_t n = 0; n < face.count(); ++n) {
    double sum = 0, weights = 0, size = 0, low = NAN, high = NAN;
    Index3 voxel = face.at(n);
    for (voxel[along] = box.low[along]; voxel[along] < box.high[along]; ++voxel[along]) {
      if (!plain_bin(reduction, voxel)) continue;
      const double value = value_at(0, voxel),
                   weight = reduction.has_weight() ? value_at(static_cast<int>(reduction.weight()), voxel) : 1;
      sum += weight * value;
      size += std::abs(weight * value);
      weights += weight;
      low = std::fmin(low, value);
      high = std::fmax(high, value);
    }
    const double plain = std::array{sum * kGeometry.spacing[along], weights != 0 ? sum / weights : NAN, high,
                                    low}[reduction.columns().of()];
    ASSERT_EQ(std::isnan(found[n]), std::isnan(plain));
    if (!std::isnan(plain)) {
      ASSERT_NEAR(found[n], plain, 1e-12 * (size + std::abs(plain)));
    }
  }
}

void expect_same_bits_everywhere(const wire::Reduction& reduction, std::span<const double> values) {
  std::vector<BlockId> blocks = blocks_to_reduce(reduction, BlockTree(kGeometry));
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::ranges::reverse(blocks);
    const std::vector<double> again = projected(reduction, blocks);
    hwy::SetSupportedTargetsForTest(0);
    ASSERT_TRUE(std::ranges::equal(std::as_bytes(std::span(again)), std::as_bytes(values)));
  }
}

TEST(BlockReducer, ProjectsAsAPlainLoopDoesToTheSameBitsOnEveryProcessor) {
  for (int seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    wire::Reduction reduction = Dice(seed).reduction();
    reduction.clear_axes();
    reduction.clear_kind();
    reduction.mutable_columns()->set_along(seed % 3);
    reduction.mutable_columns()->set_of(static_cast<wire::Columns::Of>(seed % 4));
    if (takes_extremes(reduction.columns())) reduction.clear_weight();
    const std::vector<double> values = projected(reduction, blocks_to_reduce(reduction, BlockTree(kGeometry)));
    ASSERT_NO_FATAL_FAILURE(expect_plain_projection(reduction, values));
    ASSERT_NO_FATAL_FAILURE(expect_same_bits_everywhere(reduction, values));
  }
}

// Its directions are the rows of a reflection. Small whole numbers make rays run along faces and through edges.
wire::PicturePlane plane_for(int seed) {
  std::mt19937 random(seed);
  const Vec3 mirror{{random() % 4 - 1.0, random() % 3 - 1.0, random() % 3 + 1.0}};
  wire::PicturePlane plane;
  for (int n = 0; n < 2; ++n) {
    wire::PicturePlane::Side& side = *plane.add_sides();
    side.set_length(35);
    side.set_pixels(static_cast<int>(20 + random() % 60));
    side.set_low(n);
    side.set_high(side.pixels());
  }
  for (int axis = 0; axis < 3; ++axis) {
    const auto reflected = [&](int row) {
      return (row == axis ? 1 : 0) - 2 * mirror[row] * mirror[axis] / dot(mirror, mirror);
    };
    for (int n = 0; n < 2; ++n) plane.mutable_sides(n)->add_direction(reflected(n));
    plane.add_normal(reflected(2));
    plane.add_centre(kGeometry.origin[axis] + 20 * kGeometry.spacing[axis]);
  }
  plane.set_depth(std::array{DBL_MAX, 5.0, 0.0}[seed % 3]);
  return plane;
}

// tests/cluster/test_oblique.py holds the values against NumPy and yt.
TEST(BlockReducer, FollowsRaysToTheSameBitsOnEveryProcessor) {
  int64_t filled = 0;
  for (int seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    wire::Reduction reduction = Dice(seed).reduction();
    reduction.clear_axes();
    reduction.clear_kind();
    *reduction.mutable_columns()->mutable_plane() = plane_for(seed);
    reduction.mutable_columns()->set_of(static_cast<wire::Columns::Of>(seed % 4));
    if (takes_extremes(reduction.columns())) reduction.clear_weight();
    const std::vector<double> values = projected(reduction, blocks_to_reduce(reduction, BlockTree(kGeometry)));
    filled += std::ranges::count_if(values, [](double value) { return std::isnormal(value); });
    ASSERT_NO_FATAL_FAILURE(expect_same_bits_everywhere(reduction, values));
  }
  EXPECT_GT(filled, 10'000);
}

TEST(ValueBins, FindsTheSlotsOfTheFloatsNextToEachEdge) {
  std::mt19937 random(7);
  std::uniform_real_distribution<double> between(-1, 1);
  const auto values = std::make_unique<TileArray<float>>();
  const auto slots = std::make_unique<TileArray<int32_t>>();
  int calculated = 0;
  for (int round = 0; round < 600; ++round) {
    const int bins = 50 + static_cast<int>(random() % 2000);
    const double start = 80 * between(random), length = std::exp(5 * between(random));
    wire::BinAxis axis;
    for (int n = 0; n <= bins; ++n) {
      const double even = start + length * n / bins;
      axis.add_edges(std::array{even, std::exp(even), even * even * even}[round % 3]);
    }
    const ValueBins binned(axis);
    calculated += binned.spacing ? 1 : 0;
    constexpr int kCount = 8192;
    // A vector's lanes are alike, or one in doubt would have the others searched for too.
    for (int n = 0; n < kCount; n += kSumLanes) {
      const float edge = float_at_least(axis.edges(static_cast<int>(random() % (bins + 1))));
      const uint32_t steps = random() % (1U << random() % 32);
      const auto value = std::bit_cast<float>(std::bit_cast<uint32_t>(edge) + (random() % 2 == 0 ? steps : -steps));
      std::fill_n(values->data() + n, kSumLanes, std::isfinite(value) ? value : 0);
    }
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      find_slots(binned, {0, bins + 1}, values->data(), kCount, slots->data());
      hwy::SetSupportedTargetsForTest(0);
      for (int n = 0; n < kCount; n += kSumLanes) {
        const double value = (*values)[n];
        const auto below = std::ranges::upper_bound(axis.edges(), value) - axis.edges().begin();
        ASSERT_EQ((*slots)[n], value == axis.edges(bins) ? bins : below) << round << " " << value;
      }
    }
  }
  EXPECT_GT(calculated, 200);
}

TEST(BlockReducer, ChoosesOnlyTilesThatCanCount) {
  wire::Reduction reduction;
  *reduction.mutable_geometry() = to_wire(kGeometry);
  for (int axis = 0; axis < 3; ++axis) {
    reduction.add_low(0);
    reduction.add_high(axis == 2 ? 10 : 32);
  }
  reduction.add_ranges()->set_low(0.3F);
  reduction.mutable_ranges(0)->set_high(FLT_MAX);
  const ReductionPlan plan(reduction, BlockTree(kGeometry));
  EXPECT_EQ(BlockReducer(plan).choose(0, tiles_of(0, 1)),
            (std::vector{false, true, false, true, false, false, false, false}));
}

}  // namespace
}  // namespace dlvr
