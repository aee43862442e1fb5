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

}  // namespace
}  // namespace dlvr
