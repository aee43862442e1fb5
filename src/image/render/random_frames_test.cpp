// Random frames of random datasets, drawn as holders draw them: from the tiles and bits that the view needs.
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numbers>
#include <random>
#include <set>

#include "common/tiles/coded_level.h"
#include "common/tiles/tile_chooser.h"
#include "common/tiles/tile_set.h"
#include "common/view/margin.h"
#include "common/volume/far_places.h"
#include "image/render/test_picture.h"
#include "image/render/tile_source.h"

namespace dlvr {
namespace {

// Magnitudes span all floats. Fields are smooth, steep, labelled or masked, and views and functions lie on their edges.
class RandomFrames {
 public:
  RandomFrames(uint64_t seed, bool is_crowded) : random_(seed), is_crowded_(is_crowded) {}

  Geometry geometry() {
    Geometry geometry{{}, any_of({16, 16, 32, 64})};
    const double unit = any_of({1.0, 1.0, 0.1, double{0.1F}, 1e-10, 3.086e18});
    const bool is_even = one_in(2), is_shifted = one_in(3);
    for (int axis = 0; axis < 3; ++axis) {
      geometry.shape[axis] = any_of({1, 7, 16, 17, 20, 33, 36, 41});
      geometry.spacing[axis] = unit * (is_even ? 1 : any_of({1.0, 2.0, 0.5, 3.3, 20.0}));
      geometry.origin[axis] = is_shifted ? unit * between(-1000, 1000) : 0;
    }
    return geometry;
  }

  std::vector<float> values(const Geometry& geometry) {
    const IndexBox box{{}, geometry.shape};
    const Wave smooth = wave(), other = wave(), mask = wave();
    const int kind = random_() % 9;
    const double contrast = power(0.5, one_in(2) ? 5 : 12), ripple = power(-6.5, -1);
    const double fill = any_of({-9999.0, 1e20, -1e30, 9.97e36, -3.4e38});
    const auto value_at = [&](const Index3& at) -> double {
      const double wave = smooth.at(at), noise = between(-1, 1);
      const double by_kind[] = {wave,
                                noise,
                                std::pow(contrast, wave),
                                std::pow(contrast, noise),
                                std::round(3 * wave) + 4,
                                noise > 0.95 ? wave + 2 : 0,
                                1 + ripple * wave,
                                (2 + wave) * (other.at(at) > 0.2 ? contrast : 1),
                                other.at(at) > 0.3 ? fill : wave};
      return by_kind[kind];
    };
    const double size = kind == 8 || one_in(2) ? 1 : any_of({power(-44, 25), power(-41, -35), power(30, 38)});
    const float no_data = any_of({NAN, INFINITY, -INFINITY});
    const bool is_masked = one_in(3);
    std::vector<float> values;
    for (int64_t n = 0; n < box.count(); ++n) {
      const float value = std::clamp(size * value_at(box.at(n)), -3.4e38, 3.4e38);
      values.push_back(is_masked && mask.at(box.at(n)) > 0.4 ? no_data : value);
    }
    return values;
  }

  View view(const Geometry& geometry, std::span<const float> values) {
    const Box bounds = geometry.bounds_of(geometry.grid());
    const double size = length(bounds.max - bounds.min);
    View view{any_of({1, 9, 17, 24}), any_of({1, 9, 16, 17}), camera(geometry, size), transfer(values, size)};
    if (one_in(3)) {
      const Vec3 one = point(geometry), other = point(geometry);
      view.clip = bounds;
      for (int axis = 0; axis < 3; ++axis)
        (one_in(2) ? view.clip->min : view.clip->max)[axis] = (one_in(2) ? one : other)[axis];
    }
    return view;
  }

  // Its pixels become the rays of a larger picture, whose columns and rows seldom have the same pitch.
  View enlarged(View view) {
    view.fewer_rays = view.pixels();
    view.width += any_of({0, 1, 10, 37, 700});
    view.height += any_of({0, 1, 2, 37, 300});
    return view;
  }

  // The same picture from very far away, through a longer lens.
  Camera from_afar(Camera camera, const Geometry& geometry) {
    const Vec3 away = camera.position - camera.target;
    const double times = power(7, 11.9) * std::ranges::max(geometry.spacing) / length(away);
    camera.position = camera.target + times * away;
    if (camera.lens == Lens::perspective)
      camera.opening = CameraAxes(camera).half_height / times * 360 / std::numbers::pi;
    return camera;
  }

  Geometry far_from_zero(Geometry geometry) {
    for (int axis = 0; axis < 3; ++axis)
      geometry.origin[axis] = any_of({-1, 1}) * power(10, 14) * geometry.spacing[axis];
    return geometry;
  }

  // Planes along the axes, almost so and oblique; and boxes inside the volume or reaching out of it.
  Cut cut(const Geometry& geometry) {
    Cut cut;
    for (int n = any_of({0, 0, 1, 1, 3}); n > 0; --n) {
      Vec3 normal = any_of({0.0, power(-9, -2), 3.0, 3.0}) * vector(-1, 1);
      normal[random_() % 3] = any_of({-1, 1});
      cut.planes.push_back({point(geometry), normal});
    }
    if (!cut.planes.empty() && one_in(2)) return cut;
    const Vec3 one = point(geometry), other = point(geometry);
    Box& box = cut.box.emplace(geometry.bounds_of(geometry.grid()));
    for (int axis = 0; axis < 3; ++axis) {
      if (!one_in(3)) box.min[axis] = std::min(one[axis], other[axis]);
      if (!one_in(3)) box.max[axis] = std::max(one[axis], other[axis]);
    }
    return cut;
  }

  // Half of them have the very value of some voxels.
  Surfaces surfaces(std::span<const float> values) {
    std::set<double> places;
    for (int n = any_of({1, 1, 2, 5}); n > 0; --n) {
      const double one = values[random_() % values.size()], other = values[random_() % values.size()];
      places.insert(!std::isfinite(one + other) ? 0 : one_in(2) ? one : std::lerp(one, other, between(0, 1)));
    }
    Surfaces surfaces{{}, {vector(-1, 1), between(0, 1), between(0, 1), between(0, 1)}, transfer(values, 1)};
    for (const double place : places) {
      surfaces.list.push_back({place, vector(0, 1), any_of({1.0, between(0.1, 1)}),
                               any_of({Solid::none, Solid::none, Solid::above, Solid::below})});
    }
    return surfaces;
  }

  ColourBy colour_by(std::span<const float> values) { return {"second", transfer(values, 1)}; }

  int bits() { return any_of({2, 4, 4, 5, 6, 6, 7, 15}); }
  Level level() { return random_() % kLevels; }

 private:
  struct Wave {
    Vec3 rates, phases;
    double at(const Index3& voxel) const {
      const auto along = [&](int axis) { return std::sin(rates[axis] * voxel[axis] + phases[axis]); };
      return (along(0) * along(1) + along(2)) / 2;
    }
  };

  template <class T>
  T any_of(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }
  bool one_in(uint32_t count) { return random_() % count == 0; }
  double between(double low, double high) { return low + (high - low) * (random_() >> 11) * 0x1p-53; }
  double power(double low, double high) { return std::pow(10, between(low, high)); }
  Vec3 vector(double low, double high) { return {{between(low, high), between(low, high), between(low, high)}}; }
  Wave wave() { return {vector(0.03, 0.6), vector(0, 6)}; }

  // Half of them lie on a plane of some level's voxel centres, or just beside it.
  Vec3 point(const Geometry& geometry) {
    Vec3 point{};
    const bool is_on_grid = one_in(2) || is_crowded_;
    for (int axis = 0; axis < 3; ++axis) {
      const double size = geometry.shape[axis];
      double voxels = is_crowded_ ? any_of({0.0, size / 2, std::min(size, 16.0), size}) : between(0, size);
      if (is_on_grid) voxels = std::round(2 * voxels) / 2 + (one_in(2) ? 0 : any_of({-1, 1}) * power(-7, -2));
      point[axis] = geometry.origin[axis] + voxels * geometry.spacing[axis];
    }
    return point;
  }

  Camera camera(const Geometry& geometry, double size) {
    const Vec3 target = point(geometry);
    Vec3 away = unit(vector(-1, 1)), up = vector(-1, 1);
    double distance = size * any_of({power(-3, -0.3), between(0.7, 2), power(1, 4)});
    if (one_in(2)) {
      const int axis = random_() % 3;
      away = any_of({0.0, 0.0, 1e-16, power(-9, -2)}) * away, up = {};
      away[axis] = any_of({-1, 1}), up[(axis + 1) % 3] = 1;
      distance = geometry.spacing[axis] * any_of({8, 48, 1024});
    }
    // Small pictures stand for parts of large ones, whose rays lie close together.
    const double height = size * any_of({between(0.2, 1.2), power(-3, -1), power(-3, -1), power(-6, -3)});
    if (one_in(2)) return {target + distance * away, target, up, Lens::orthographic, height};
    const double fov_deg = std::atan(height / 2 / distance) * 360 / std::numbers::pi;
    return {target + distance * away, target, up, Lens::perspective, fov_deg};
  }

  Transfer transfer(std::span<const float> values, double size) {
    Transfer transfer{one_in(2) ? Scale::log : Scale::linear, size / any_of({1, 4, 16})};
    const auto is_allowed = [&](double value) {
      return std::isfinite(value) && (transfer.scale == Scale::linear || value > 0);
    };
    std::set<double> places;
    for (int n = any_of({1, 2, 3, 6, 40}); n > 0; --n) {
      const double value = values[random_() % values.size()], gap = std::abs(value) * power(one_in(2) ? -10 : -2, 0);
      for (const double place : {value, one_in(2) ? value - gap : value, one_in(2) ? value + gap : value}) {
        if (is_allowed(place)) places.insert(place);
      }
    }
    if (one_in(4) || places.empty()) places.insert(any_of({1e-300, 1e-20, 1.0, 1e39, 1e300}));
    if (one_in(8) && is_allowed(-1)) places.insert(any_of({-1e39, -1e300}));
    const double densest = power(-0.5, any_of({1, 1, 2, 6}));
    for (const double place : places) {
      transfer.points.push_back(
          {place, vector(0, 1), one_in(3) ? 0 : densest * std::pow(between(0, 1), any_of({1, 4}))});
    }
    return transfer;
  }

  std::mt19937_64 random_;
  bool is_crowded_;
};

std::shared_ptr<const Brick> brick_from_tiles(const VoxelSource& volume, const TileChooser& chooser, Level level,
                                              int bits) {
  const Geometry& geometry = volume.geometry();
  Voxels voxels{level, geometry.voxels_of(geometry.grid(), level), {}};
  for (int64_t n = 0; n < voxels.box.count(); ++n) voxels.values.push_back(volume.voxel(level, voxels.box.at(n)));
  std::string coded;
  const uint64_t checksum = encode_level(voxels.box, voxels.values, coded);
  const TileSet tiles(voxels.box, checksum, coded);
  return decode_brick(geometry, level, tiles, chooser.choose(tiles.index(), level, geometry.grid(), {}, bits), bits);
}

std::vector<Light> draw_from_tiles(const VoxelSource& volume, const VoxelSource& second, const View& view, Level level,
                                   int bits) {
  const Geometry& geometry = volume.geometry();
  Scene scene{geometry.grid(), {geometry.block_count(), brick_from_tiles(volume, {geometry, view}, level, bits)}};
  if (view.colour_by)
    scene.colours.assign(geometry.block_count(),
                         brick_from_tiles(second, TileChooser::for_colours(geometry, view), level, kEveryBit));
  std::vector<Light> picture(view.rays().width * view.rays().height);
  const Caster caster(geometry, view, make_optics(view.transfer), scene);
  Stripe stripe;
  for (int index = 0; index < stripe_count(view.rays().height); ++index) {
    caster.draw(index, false, stripe);
    blend_behind(stripe, view, picture);
  }
  return picture;
}

// Whether the true pixel changes when the camera, the clip box and the cut move by a few roundings of a double.
bool hangs_on_last_bits(const VoxelSource& volume, const VoxelSource& second, const View& view, const Detail& levels,
                        double x, double y) {
  const Box bounds = volume.geometry().bounds_of(volume.geometry().grid());
  const double doubt = 4e-15 * std::max({length(bounds.min), length(bounds.max), length(view.camera.position)});
  const Light unmoved = Reference(volume, view, &second).trace(levels, x, y);
  for (int signs = 0; signs < 8; ++signs) {
    const Vec3 shift = doubt * Vec3{{signs & 1 ? 1.0 : -1.1, signs & 2 ? 1.2 : -1.3, signs & 4 ? 1.4 : -1.5}};
    View moved = view;
    moved.camera.position = view.camera.position + shift, moved.camera.target = view.camera.target + shift;
    moved.clip = Box{view.clip.value_or(bounds).min + shift, view.clip.value_or(bounds).max + shift};
    for (CutPlane& plane : moved.cut.planes) plane.point = plane.point + shift;
    if (view.cut.box) moved.cut.box = Box{view.cut.box->min + shift, view.cut.box->max + shift};
    const Light light = Reference(volume, moved, &second).trace(levels, x, y);
    double change = std::abs(light.transmittance - unmoved.transmittance);
    for (int c = 0; c < 3; ++c) change = std::max(change, std::abs(light.colour[c] - unmoved.colour[c]));
    if (255 * change > 0.1) return true;
  }
  return false;
}

class RandomFramesTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

struct Kind {
  bool fewer_rays = false, cut = false, surfaces = false, colour_by = false;
  bool block_by_block = false;  // From whole bricks, in a scene each.
  bool crowded = false;         // Cameras, cuts and the faces of boxes share a few planes.
  bool far_eye = false, far_origin = false, fewer_bits = false;
};

// Set GTEST_RANDOM_SEED, with --gtest_shuffle and --gtest_repeat, to try others.
void check_random_frames(const Kind& kind) {
  constexpr double kMostError = kCasterMargin;
  const uint64_t seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1;
  int64_t pixels = 0, unjudged = 0;
  for (int dataset = 0; dataset < 60; ++dataset) {
    RandomFrames random(1000 * seed + dataset, kind.crowded);
    const Geometry geometry = kind.far_origin ? random.far_from_zero(random.geometry()) : random.geometry();
    const std::vector<float> values = random.values(geometry);
    const WholeVolume volume(geometry, values);
    const std::vector<float> second_values = kind.colour_by ? random.values(geometry) : values;
    const WholeVolume second(geometry, second_values);
    for (int frame = 0; frame < 8; ++frame) {
      View view = random.view(geometry, values);
      if (kind.far_eye) view.camera = random.from_afar(view.camera, geometry);
      const bool is_far = kind.far_eye || kind.far_origin;
      if (is_far && (view.camera.position == view.camera.target || !can_aim(geometry, view))) continue;
      if (kind.fewer_rays) view = random.enlarged(view);
      if (kind.cut) view.cut = random.cut(geometry);
      if (kind.surfaces) view.show(random.surfaces(values));
      if (kind.colour_by) view.colour_by = random.colour_by(second_values);
      const Level level = random.level();
      const int bits = kind.fewer_bits ? random.bits() : kEveryBit;
      const std::vector<Level> levels = uniform_levels(geometry, level);
      const std::vector<Light> picture = kind.block_by_block ? draw_picture(volume, view, levels, 1, &second)
                                                             : draw_from_tiles(volume, second, view, level, bits);
      const Reference reference(volume, view, &second);
      const Detail detail(levels, bits);
      double worst = 0;
      for (int n = 0; n < std::ssize(picture); ++n, ++pixels) {
        const auto [x, y] = place_of_ray(n, view);
        double error = pixel_error(reference, detail, x, y, picture[n]);
        if (error > kMostError) error = std::min(error, error_from_nearest_side(reference, detail, x, y, picture[n]));
        if (error > kMostError && hangs_on_last_bits(volume, second, view, detail, x, y)) error = 0, ++unjudged;
        worst = std::max(worst, error);
      }
      EXPECT_LE(worst, kMostError) << fmt::format("seed {}, dataset {}, frame {}", seed, dataset, frame);
    }
  }
  EXPECT_LT(unjudged, pixels / 50);
}

TEST_P(RandomFramesTest, EqualTheReference) { check_random_frames({}); }

TEST_P(RandomFramesTest, EqualTheReferenceWithFewerRaysThanPixels) { check_random_frames({.fewer_rays = true}); }

TEST_P(RandomFramesTest, EqualTheReferenceWithFewerBits) {
  check_random_frames({.fewer_bits = true});
  check_random_frames({.fewer_rays = true, .cut = true, .colour_by = true, .fewer_bits = true});
}

TEST_P(RandomFramesTest, EqualTheReferenceWithCuts) { check_random_frames({.cut = true}); }

TEST_P(RandomFramesTest, EqualTheReferenceInTheColoursOfASecondField) { check_random_frames({.colour_by = true}); }

TEST_P(RandomFramesTest, EqualTheReferenceWithCutsAndColoursInManyScenes) {
  check_random_frames({.fewer_rays = true, .cut = true, .colour_by = true, .block_by_block = true});
}

TEST(RandomSurfacesTest, EqualTheReference) { check_random_frames({.surfaces = true}); }

TEST(RandomSurfacesTest, EqualTheReferenceWithCutsAndColours) {
  check_random_frames({.fewer_rays = true, .cut = true, .surfaces = true, .colour_by = true});
}

TEST(RandomSurfacesTest, EqualTheReferenceWithCutsInManyScenes) {
  check_random_frames({.cut = true, .surfaces = true, .block_by_block = true});
}

TEST(RandomSurfacesTest, EqualTheReferenceWhereRaysStartOnFacesOrRunInThem) {
  check_random_frames({.cut = true, .surfaces = true, .crowded = true});
  check_random_frames({.cut = true, .surfaces = true, .block_by_block = true, .crowded = true});
}

TEST(RandomFarFramesTest, EqualTheReferenceFromADistantEye) {
  check_random_frames({.cut = true, .far_eye = true});
  check_random_frames({.cut = true, .surfaces = true, .block_by_block = true, .far_eye = true});
}

TEST(RandomFarFramesTest, EqualTheReferenceFarFromZero) {
  check_random_frames({.cut = true, .far_origin = true});
  check_random_frames({.cut = true, .surfaces = true, .block_by_block = true, .far_origin = true});
}

TEST(RandomCutsTest, EqualTheReferenceWhereRaysStartOnFacesOrRunInThem) {
  check_random_frames({.cut = true, .crowded = true});
}

INSTANTIATE_TEST_SUITE_P(Targets, RandomFramesTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
