#include "tools/source/npy.h"

#include <fmt/core.h>

#include "tools/source/test_files.h"

namespace dlvr {
namespace {

class NpyTest : public VolumeFileTest {
 protected:
  std::unique_ptr<StoredArray> open(std::string_view descr, std::string_view shape, const std::string& values,
                                    bool fortran = false) const {
    const std::string header =
        fmt::format("{{'descr': {}, 'fortran_order': {}, 'shape': {}, }}\n", descr, fortran ? "True" : "False", shape);
    const std::string version_and_length{1, 0, static_cast<char>(header.size()), 0};
    return open_npy(write("a.npy", std::string(kNpyMagic) + version_and_length + header + values));
  }
};

TEST_F(NpyTest, ReadsBothByteOrdersInBothAxisOrders) {
  for (const FastestAxis fastest : {FastestAxis::x, FastestAxis::z}) {
    const bool fortran = fastest == FastestAxis::z;
    expect_ramp(*open("'<f4'", "(5, 4, 3)", bytes_of(ramp<float>(fastest)), fortran));
    expect_ramp(*open("'>f4'", "(5, 4, 3)", bytes_of(ramp<float>(fastest), std::endian::big), fortran));
  }
}

TEST_F(NpyTest, ReadsDoublesAndIntegers) {
  expect_ramp(*open("'>f8'", "(5, 4, 3)", bytes_of(ramp<double>(), std::endian::big)));
  expect_ramp(*open("'<i8'", "(5, 4, 3)", bytes_of(ramp<int64_t>())));
  expect_ramp(*open("'>u2'", "(1, 5, 4, 3)", bytes_of(ramp<uint16_t>(), std::endian::big)));
  EXPECT_THAT(read_all(*open("'|i1'", "(1, 1, 2)", "\xFF\x7F")), testing::ElementsAre(-1, 127));
  EXPECT_THAT(read_all(*open("'|u1'", "(1, 1, 2)", "\xFF\x7F")), testing::ElementsAre(255, 127));
}

TEST_F(NpyTest, RefusesWhatIsNoVolume) {
  const std::string values = bytes_of(ramp<float>());
  EXPECT_THAT([&] { open("'<f4'", "(20, 3)", values); }, refused_with("shape (20, 3)"));
  EXPECT_THAT([&] { open("'<f4'", "(5, 2, 2, 3)", values); }, refused_with("shape (5, 2, 2, 3)"));
  EXPECT_THAT([&] { open("'<c8'", "(5, 2, 3)", values); }, refused_with("'<c8'"));
  EXPECT_THAT([&] { open("[('a', '<f4')]", "(5, 4, 3)", values); }, refused_with("records"));
  EXPECT_THAT([&] { open("'<f4'", "(5, 4, 3)", values.substr(4)); }, refused_with("incomplete"));
  EXPECT_THAT([&] { open_npy(write("cut.npy", kNpyMagic)); }, refused_with("cut.npy"));
}

using RawTest = VolumeFileTest;

TEST_F(RawTest, RefusesTheWrongLength) {
  const auto path = write("a.raw", bytes_of(ramp<float>()));
  expect_ramp(StoredArray(path, {.shape = kShape}));
  EXPECT_THAT([&] { StoredArray(path, {.shape = {3, 4, 4}}); }, refused_with("it has 240 bytes"));
  EXPECT_THAT([&] { StoredArray(path, {.shape = {3, 4, 6}}); }, refused_with("it has 240 bytes"));
}

TEST_F(RawTest, FindsTheLastVoxelOfMoreThanFourBillion) {
  const Geometry geometry{.shape = {1536, 1536, 1900}, .block = 64};
  const auto path = write("sparse.raw", "");
  std::filesystem::resize_file(path, IndexBox{{}, geometry.shape}.count() * sizeof(float) - sizeof(float));
  std::ofstream(path, std::ios::binary | std::ios::app) << bytes_of(std::vector{7.0F});

  for (const FastestAxis fastest : {FastestAxis::x, FastestAxis::z}) {
    const auto source = std::make_unique<StoredArray>(path, ArrayLayout{.shape = geometry.shape, .fastest = fastest});
    const Voxels corner = read_levels(*source, geometry, geometry.block_count() - 1)[0];
    EXPECT_EQ(corner.at({1535, 1535, 1899}), 7);
    EXPECT_EQ(std::ranges::count(corner.values, 0.0F), std::ssize(corner.values) - 1);
  }
}

}  // namespace
}  // namespace dlvr
