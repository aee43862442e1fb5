#include "common/volume/picture_kind.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

// A spacing that was once a float puts the face between two blocks a hair from where its user cuts.
TEST(PictureKind, ASolidBlockShowsAFaceThatLiesASliverInFrontOfIt) {
  const Geometry geometry{{64, 48, 48}, 16, {}, {{0.1F, 0.1F, 0.1F}}};
  View view;
  view.cut.planes = {{{{1.6, 0, 0}}, {{-1, 0, 0}}}};
  view.surfaces = {{{0.5, {1, 1, 1}, 1, Solid::above}}};
  const PictureKind kind(geometry, view);
  EXPECT_TRUE(kind.shows(geometry.bounds_of(IndexBox::of({1, 1, 1})), 1, 2));
  EXPECT_FALSE(kind.shows(geometry.bounds_of(IndexBox::of({2, 1, 1})), 1, 2));
}

TEST(PictureKind, ACutIsTheSameWhateverTheLengthOfItsNormal) {
  for (const auto& [cell, size] : {std::pair{1.0, 1.7e308}, {1e-30, 1e-300}, {1e30, 1e300}}) {
    const Geometry geometry{{48, 16, 16}, 16, {}, {{cell, cell, cell}}};
    const PictureKind kind(geometry, {.cut = {{{{{20.3 * cell, 0, 0}}, {{size, 0, 0}}}}}});
    for (const int x : {0, 1, 2})
      EXPECT_EQ(kind.shows(geometry.bounds_of(IndexBox::of({x, 0, 0})), 0, 1), x < 2) << size;
  }
}

}  // namespace
}  // namespace dlvr
