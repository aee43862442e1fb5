#include "tools/formats/series.h"
#include "tools/source/test_files.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsNan;

class RawFileTest : public VolumeFileTest {
 protected:
  Series open(const std::vector<double>& values, double scale = 1, std::vector<double> fills = {}) const {
    return open_series({write("a.dbl", bytes_of(values))},
                       {.raw_shape = Index3{static_cast<int32_t>(values.size()), 1, 1},
                        .raw_type = *parse_number_type("float64"),
                        .fill_values = std::move(fills),
                        .scale = scale},
                       /*threads=*/2);
  }
};

TEST_F(RawFileTest, RefusesWhatFloat32WouldLoseAndNamesTheCure) {
  EXPECT_THAT([&] { open({1e45, 3e45}); }, refused_with("infinite. Change the units with --scale 1e-45"));
  EXPECT_THAT([&] { open({1e-50, 3e-50}); }, refused_with("zero. Change the units with --scale 1e50"));
  EXPECT_THAT([&] { open({1, 3}, 1e60); }, refused_with("infinite"));
  EXPECT_THAT(read_all(*open({1e45, 3e45}, 1e-45).open(0)), ElementsAre(1, 3));
  EXPECT_THAT(read_all(*open({1e-50, 3e-50}, 1e50).open(0)), ElementsAre(1, 3));
}

TEST_F(RawFileTest, KeepsSmallFieldsVanishingTailsAndHugeFillValues) {
  EXPECT_THAT(read_all(*open({1e-30, 0}).open(0)), ElementsAre(1e-30F, 0));
  EXPECT_THAT(read_all(*open({1, 1e-200}).open(0)), ElementsAre(1, 0));
  EXPECT_THAT(read_all(*open({1, 1e300}, 1, {1e300}).open(0)), ElementsAre(1, IsNan()));
}

TEST_F(RawFileTest, AFillValueIsComparedInTheFilesOwnPrecision) {
  const auto path = write("a.raw", bytes_of(std::vector{1.0F, 1e20F}));
  EXPECT_THAT(read_all(*open_volume_file(path, {.raw_shape = Index3{2, 1, 1}, .fill_values = {1e20}})),
              ElementsAre(1, IsNan()));
}

TEST_F(RawFileTest, ReadsZFastestAndSkipsHeaderAndTrailer) {
  const auto path = write("a.raw", "head" + bytes_of(ramp<float>(FastestAxis::z)) + "tail");
  const ReadOptions options{.raw_shape = kShape, .header_bytes = 4, .trailer_bytes = 4, .axes = "xyz"};
  expect_ramp(*open_volume_file(path, options));
  EXPECT_FALSE(needs_python(path, options));
}

TEST_F(RawFileTest, NamesTheOptionsForAFortranRecord) {
  const auto path = write("a.raw", "size" + bytes_of(ramp<float>()) + "size");
  EXPECT_THAT([&] { open_volume_file(path, {.raw_shape = kShape}); }, refused_with("--trailer-bytes 4"));
}

TEST_F(RawFileTest, AFileThatChangesAfterItsCheckIsRefused) {
  const auto values = write("values", bytes_of(ramp<float>()));
  const auto long_ago = std::filesystem::last_write_time(values) - std::chrono::hours(1);
  std::filesystem::last_write_time(values, long_ago);
  const Series series = open_series({values}, {.raw_shape = kShape}, 1);
  const auto source = series.open(0);
  expect_ramp(*source);
  write("values", bytes_of(ramp<float>(FastestAxis::z)));
  EXPECT_THAT([&] { read_all(*source); }, refused_with("values: it has changed"));
  EXPECT_THAT([&] { series.open(0); }, refused_with("values: it has changed"));
}

TEST_F(RawFileTest, StoredZerosLoadAndAHoleNeedsTheUsersWord) {
  ReadOptions options{.raw_shape = Index3{128, 128, 128}};
  const auto path = write("a.raw", std::string(size_t{8} << 20, '\0'));
  open_series({path}, options, 1);
  std::filesystem::resize_file(path, 4 << 20);
  std::filesystem::resize_file(path, 8 << 20);
  EXPECT_THAT([&] { open_series({path}, options, 1); }, refused_with("--sparse"));
  options.is_sparse = true;
  open_series({path}, options, 1);
}

TEST_F(RawFileTest, RawValuesMayBeNamedBov) {
  const auto path = write("brick.bov", bytes_of(ramp<float>()));
  expect_ramp(*open_volume_file(path, {.raw_shape = kShape}));
}

}  // namespace
}  // namespace dlvr
