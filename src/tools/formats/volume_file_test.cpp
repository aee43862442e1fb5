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
  EXPECT_THAT(read_all(*open_volume_file(path, {.raw_shape = Index3{2, 1, 1}, .fill_values = {1e20}}).array),
              ElementsAre(1, IsNan()));
}

TEST_F(RawFileTest, ReadsZFastestAndSkipsHeaderAndTrailer) {
  const auto path = write("a.raw", "head" + bytes_of(ramp<float>(FastestAxis::z)) + "tail");
  const ReadOptions options{.raw_shape = kShape, .header_bytes = 4, .trailer_bytes = 4, .axes = "xyz"};
  expect_ramp(*open_volume_file(path, options).array);
  EXPECT_FALSE(needs_python(path, options));
}

class BovTest : public VolumeFileTest {
 protected:
  static constexpr const char* kLeast = "DATA_FILE: the values\nDATA_SIZE: 3 4 5\nDATA_FORMAT: FLOAT\n";

  VolumeFile open(const std::string& header, const std::string& values = bytes_of(ramp<float>())) const {
    write("the values", values);
    return open_volume_file(write("a.bov", header), {});
  }
};

TEST_F(BovTest, ReadsAHeaderAsPeopleSaveIt) {
  const VolumeFile file = open(
      "\xEF\xBB\xBF# by hand\r\n\r\ntime: 1.5D+01\r\nDATA_FILE:\t\"the values\"\r\n  DATA_SIZE :  3  4\t5 # cells\r\n"
      "DATA_FORMAT: double\r\nDATA_ENDIAN: Big\r\nVARIABLE: gas density\r\nCENTERING: zonal\r\n"
      "BRICK_ORIGIN: -1. 0 +2\r\nBRICK_SIZE: 3 8 .5",
      bytes_of(ramp<double>(), std::endian::big));
  expect_ramp(*file.array);
  EXPECT_EQ(file.field, "gas density");
  EXPECT_EQ(file.time, 15);
  EXPECT_EQ(file.origin, (Vec3{{-1, 0, 2}}));
  EXPECT_EQ(file.spacing, (Vec3{{1, 2, 0.1}}));
}

TEST_F(BovTest, AHeaderIsKnownByItsContent) {
  write("the values", bytes_of(ramp<float>()));
  const auto path = write("header.txt", kLeast);
  expect_ramp(*open_volume_file(path, {}).array);
  EXPECT_THAT([&] { open_volume_file(path, {.axes = "xyz"}); }, refused_with("Leave out --axes"));
}

TEST_F(BovTest, NodalValuesLieOnTheBricksFaces) {
  const VolumeFile file = open(kLeast + std::string("CENTERING: nodal\nBRICK_SIZE: 2 3 8\n"));
  EXPECT_EQ(file.origin, (Vec3{{-0.5, -0.5, -1}}));
  EXPECT_EQ(file.spacing, (Vec3{{1, 1, 2}}));
}

TEST_F(BovTest, ReadsWhatVisItExports) {
  const std::string exported =
      "#BOV version: 1.0\nDATA_FILE: the values\nDATA SIZE: 3 4 5\nVARIABLE: \"rho\"\nVARIABLE PALETTE MIN: 0\n"
      "VARIABLE PALETTE MAX: 432\nBRICK X_AXIS: 1.000 0.000 0.000\nBRICK Y_AXIS: 0.000 1.000 0.000\n"
      "BRICK Z_AXIS: 0.000 0.000 1.000\n";
  expect_ramp(*open(exported + "DATA FORMAT: FLOATS").array);
  EXPECT_THAT([&] { open(exported + "DATA FORMAT: BYTE"); }, refused_with("--scale"));
  EXPECT_THAT([&] { open(kLeast + std::string("BRICK X_AXIS: 0 1 0")); }, refused_with("unturned"));
}

TEST_F(BovTest, FilesThatStateOneTimeAreNoSeries) {
  write("the values", bytes_of(ramp<float>()));
  const std::string header = kLeast + std::string("TIME: 1");
  const std::vector paths{write("0.bov", header), write("1.bov", header + "0"), write("2.bov", header + "0")};
  EXPECT_THAT([&] { open_series(paths, {}, 1); }, refused_with("the same time"));
  EXPECT_EQ(open_series(paths, {}, 1, {{"times", {1, 2, 3}}}).found.timesteps, 3);
}

TEST_F(BovTest, ReadsAFortranRecord) {
  EXPECT_THAT([&] { open(kLeast, "size" + bytes_of(ramp<float>()) + "size"); }, refused_with("BYTE_OFFSET: 4"));
  expect_ramp(*open(kLeast + std::string("BYTE_OFFSET: 4\n"), "size" + bytes_of(ramp<float>()) + "size").array);
}

TEST_F(BovTest, RefusesWhatItCouldMisread) {
  const std::vector<std::pair<std::string, std::string>> cases{{"DATA_ENDAIN: BIG", "line 4"},
                                                               {"DATA_ENDIAN: MIDDLE", "DATA_ENDIAN is 'MIDDLE'"},
                                                               {"BRICK_SIZE: 1,5 1,5 1,5", "BRICK_SIZE"},
                                                               {"DATA_COMPONENTS: 3", "one scalar field"},
                                                               {"DATA_SIZE: 5 4 3", "a second value"},
                                                               {"DATA_BRICKLETS: 3 4 1", "several files"}};
  for (const auto& refusal : cases) EXPECT_THAT([&] { open(kLeast + refusal.first); }, refused_with(refusal.second));
  EXPECT_THAT([&] { open("DATA_FILE: x\nDATA_SIZE: 3 4 5\n"); }, refused_with("no DATA_FORMAT"));
}

TEST_F(BovTest, ASeriesHasOneShapeAndCollectsItsTimes) {
  write("the values", bytes_of(ramp<float>()));
  const auto early = write("0.bov", kLeast + std::string("TIME: 1")),
             late = write("1.bov", kLeast + std::string("TIME: 2"));
  EXPECT_THAT(open_series({early, late}, {}, 1).found.times, ElementsAre(1, 2));
  const Series sorted = open_series({late, early}, {}, 1);
  EXPECT_THAT(sorted.found.times, ElementsAre(1, 2));
  const auto turned = write("2.bov", "DATA_FILE: the values\nDATA_SIZE: 5 4 3\nDATA_FORMAT: FLOAT\n");
  EXPECT_THAT([&] { open_series({early, turned}, {}, 1); }, refused_with("2.bov: it has 5 x 4 x 3 voxels"));
}

TEST_F(RawFileTest, AFileThatChangesAfterItsCheckIsRefused) {
  const auto values = write("values", bytes_of(ramp<float>()));
  const auto header = write("a.bov", "DATA_FILE: values\nDATA_SIZE: 3 4 5\nDATA_FORMAT: FLOAT\n");
  const auto long_ago = std::filesystem::last_write_time(values) - std::chrono::hours(1);
  std::filesystem::last_write_time(values, long_ago);
  const Series series = open_series({header}, {}, 1);
  const auto source = series.open(0);
  expect_ramp(*source);
  write("values", bytes_of(ramp<float>(FastestAxis::z)));
  EXPECT_THAT([&] { read_all(*source); }, refused_with("values: it has changed"));
  EXPECT_THAT([&] { series.open(0); }, refused_with("values: it has changed"));
}

TEST_F(RawFileTest, RawValuesMayBeNamedBov) {
  const auto path = write("brick.bov", bytes_of(ramp<float>()));
  expect_ramp(*open_volume_file(path, {.raw_shape = kShape}).array);
}

}  // namespace
}  // namespace dlvr
