#include "image/score/bit_errors.h"

#include <gtest/gtest.h>

#include "image/score/test_volume.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{32, 32, 32}, 16};

View view_of(double first, double last) {
  return {64,
          64,
          {{{90, 70, 60}}, {{16, 16, 16}}, {{0, 0, 1}}},
          {.unit_length = 8, .points = {{first, {1, 1, 1}, 0}, {last, {1, 1, 1}, 4}}}};
}

template <class Field>
BitErrors errors_of(const View& view, const Field& field) {
  const std::vector<Summary> summaries = summarize_field(kGeometry, field);
  const BlockTree tree(kGeometry);
  return estimate_bit_errors(tree, summaries, view, Ranker(tree, summaries).rank(view));
}

float ramp(int x, int y, int z) { return 0.031F * x + 0.017F * y + 0.011F * z; }

TEST(BitErrors, FallWithMoreBitsToNothing) {
  const BitErrors errors = errors_of(view_of(0, 2), ramp);
  EXPECT_LT(errors[0], 5);
  EXPECT_GT(errors[0], 4 * errors[1]);
  EXPECT_TRUE(std::ranges::is_sorted(errors, std::greater()));
  EXPECT_EQ(errors.back(), 0);
}

TEST(BitErrors, RuleOutBitsThatCannotResolveTheTransferFunction) {
  const BitErrors errors = errors_of(view_of(0.45, 0.49), ramp);
  EXPECT_TRUE(std::isinf(errors[sections_for(6) - 1]));
  EXPECT_TRUE(std::isfinite(errors[sections_for(9) - 1]));
}

TEST(BitErrors, RuleOutAllRoundingOfSurfaces) {
  View view = view_of(0, 2);
  view.show({.list = {{.value = 1}}});
  EXPECT_EQ(errors_of(view, ramp), only_every_bit());
}

TEST(BitErrors, AllowForAThinLayerHoweverLittleOfItsBlockItIs) {
  const auto speck = [](int x, int y, int z) { return x == 8 && y == 8 && z == 8 ? 5 : ramp(x, y, z); };
  const auto with_layer_at = [&](double value) {
    View view = view_of(0, 2);
    view.transfer.points.back().opacity = 0.1;
    view.transfer.points.insert(view.transfer.points.end(),
                                {{value - 0.1, {}, 0}, {value, {1, 1, 1}, 9}, {value + 0.1}});
    return errors_of(view, speck);
  };
  EXPECT_GT(with_layer_at(4.5)[0], 10);
  EXPECT_LT(with_layer_at(4.5)[2], 0.1);
  EXPECT_LT(with_layer_at(6)[0], 1);
}

// With 4 bits, 1 becomes 1.03, and 1.06 does too.
TEST(BitErrors, SeeThatAClearMediumWouldTurnIntoFog) {
  const auto in_medium = [](float medium) {
    const auto field = [=](int x, int y, int z) { return x % 16 + y % 16 + z % 16 < 6 ? 3 : medium; };
    return errors_of(view_of(medium, 3), field)[0];
  };
  EXPECT_GT(in_medium(1), 20);
  EXPECT_LT(in_medium(1.06F), 5);
}

}  // namespace
}  // namespace dlvr
