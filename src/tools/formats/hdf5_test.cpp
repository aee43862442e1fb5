#include "common/base/parallel.h"
#include "tools/formats/hdf5_library.h"
#include "tools/formats/series.h"
#include "tools/source/test_files.h"

namespace dlvr {
namespace {

using h5::check;
using h5::Handle;
using testing::ElementsAre;
using testing::IsNan;

class Hdf5Test : public VolumeFileTest {
 protected:
  void SetUp() override {
    VolumeFileTest::SetUp();
    const Handle creation(H5Pcreate(H5P_FILE_CREATE));
    check(H5Pset_userblock(creation, 512));
    file.emplace(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, creation, H5P_DEFAULT));
  }

  // No values leave it unwritten.
  Handle add(const char* name, hid_t type, const std::vector<hsize_t>& sizes, const std::vector<double>& values,
             hid_t creation = H5P_DEFAULT) const {
    const Handle space(H5Screate_simple(static_cast<int>(sizes.size()), sizes.data(), nullptr));
    const Handle linking(H5Pcreate(H5P_LINK_CREATE));
    check(H5Pset_create_intermediate_group(linking, 1));
    Handle array(H5Dcreate2(*file, name, type, space, linking, creation, H5P_DEFAULT));
    if (!values.empty()) check(H5Dwrite(array, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()));
    return array;
  }

  static void set(hid_t array, const char* name, double value, hid_t type = H5T_NATIVE_DOUBLE) {
    const Handle attribute(H5Acreate2(array, name, type, Handle(H5Screate(H5S_SCALAR)), H5P_DEFAULT, H5P_DEFAULT));
    check(H5Awrite(attribute, H5T_NATIVE_DOUBLE, &value));
  }

  static Handle compressed_in_chunks(int axes = 3) {
    Handle creation(H5Pcreate(H5P_DATASET_CREATE));
    std::vector<hsize_t> chunk(axes, 1);
    chunk.back() = 2;
    check(H5Pset_chunk(creation, axes, chunk.data()));
    check(H5Pset_shuffle(creation));
    check(H5Pset_deflate(creation, 1));
    check(H5Pset_fletcher32(creation));
    return creation;
  }

  std::unique_ptr<StoredArray> open(const std::string& array = "") {
    file.reset();
    return open_volume_file(path, {.array = array}).array;
  }

  const std::filesystem::path path = folder / "no-telling-name";
  std::optional<Handle> file;
};

TEST_F(Hdf5Test, ReadsContiguousAndCompressedArraysOfAnyType) {
  add("plain", H5T_IEEE_F32BE, {5, 4, 3}, ramp<double>());
  add("packed", H5T_STD_I16BE, {5, 4, 3}, ramp<double>(), compressed_in_chunks());
  add("wide", H5T_NATIVE_LDOUBLE, {5, 4, 3}, ramp<double>());
  add("padded", H5T_IEEE_F64LE, {5, 1, 4, 3}, ramp<double>(), compressed_in_chunks(4));
  for (const char* name : {"plain", "packed", "wide", "padded"}) expect_ramp(*open(name));
}

TEST_F(Hdf5Test, ManyThreadsReadAtOnce) {
  add("packed", H5T_IEEE_F32LE, {5, 4, 3}, ramp<double>(), compressed_in_chunks());
  const auto array = open();
  for_each_in_parallel(200, 8, [&](size_t) { expect_ramp(*array); });
}

TEST_F(Hdf5Test, ListsTheArraysWhenTheChoiceIsUnclear) {
  add("x", H5T_IEEE_F32LE, {3}, {});
  add("vars/rho", H5T_IEEE_F32LE, {5, 4, 3}, ramp<double>());
  add("vars/vx", H5T_IEEE_F32LE, {2, 2, 2}, std::vector<double>(8, 7));
  EXPECT_THAT([&] { open(); }, refused_with("--array NAME:\n  vars/rho  (5, 4, 3)\n  vars/vx  (2, 2, 2)"));
  EXPECT_THAT([&] { open("vars/nothing/here"); }, refused_with("vars/rho"));
  EXPECT_THAT([&] { open("x"); }, refused_with("shape (3) is no volume"));
  expect_ramp(*open("/vars/rho"));
  expect_ramp(*open("rho"));
  EXPECT_THAT(read_all(*open("vx")), testing::Each(7));
}

TEST_F(Hdf5Test, FollowsTheAttributesForPackedAndMissingValues) {
  {
    const Handle array = add("t", H5T_STD_I16LE, {1, 1, 5}, {10, -99, -1, 5000, 0});
    set(array, "scale_factor", 0.5);
    set(array, "add_offset", 100);
    set(array, "_FillValue", -99);
    set(array, "missing_value", -1);
    set(array, "valid_max", 4000, H5T_STD_I16LE);
  }
  EXPECT_THAT(read_all(*open()), ElementsAre(105, IsNan(), IsNan(), IsNan(), 100));
}

TEST_F(Hdf5Test, DropsTheSpacesThatFortranPadsTextWith) {
  const Handle type(H5Tcopy(H5T_FORTRAN_S1));
  check(H5Tset_size(type, 8));
  const Handle array = add("rho", H5T_IEEE_F32LE, {5, 4, 3}, ramp<double>());
  const Handle attribute(H5Acreate2(array, "units", type, Handle(H5Screate(H5S_SCALAR)), H5P_DEFAULT, H5P_DEFAULT));
  check(H5Awrite(attribute, type, "g cm-3  "));
  EXPECT_EQ(h5::text_attribute(array, "units"), "g cm-3");
}

TEST_F(Hdf5Test, UnwrittenValuesAreMissingOnlyUnderNetcdfsDefaultFill) {
  for (const auto& [name, fill] : {std::pair{"netcdf", 9.9692099683868690e+36F}, {"plain", 2.0F}}) {
    const Handle creation = compressed_in_chunks();
    check(H5Pset_fill_value(creation, H5T_NATIVE_FLOAT, &fill));
    add(name, H5T_IEEE_F32LE, {1, 1, 2}, {}, creation);
  }
  EXPECT_THAT(read_all(*open("netcdf")), testing::Each(IsNan()));
  EXPECT_THAT([&] { open("plain"); }, refused_with("never written"));
  EXPECT_THAT(read_all(*open_volume_file(path, {.array = "plain", .is_sparse = true}).array), testing::Each(2));
  EXPECT_THAT(read_all(*open_volume_file(path, {.array = "plain", .fill_values = {2}}).array), testing::Each(IsNan()));
}

TEST_F(Hdf5Test, AFourthAxisIsTimeOnlyIfTheUserSaysSo) {
  std::vector<double> values(60, -1);
  std::ranges::copy(ramp<double>(), std::back_inserter(values));
  add("plain", H5T_IEEE_F32LE, {2, 5, 4, 3}, values);
  add("packed", H5T_IEEE_F32LE, {2, 5, 4, 3}, values, compressed_in_chunks(4));
  for (const char* name : {"plain", "packed"}) {
    EXPECT_THAT([&] { open(name); }, refused_with("--first-axis-is-time"));
    const FileSeries series({path}, {.array = name, .first_axis_is_time = true}, 1);
    ASSERT_EQ(series.size(), 2);
    EXPECT_THAT(read_all(*series.open(0)), testing::Each(-1));
    expect_ramp(*series.open(1));
  }
}

TEST_F(Hdf5Test, NamesAFilterThatIsNotInstalled) {
  const Handle creation = compressed_in_chunks();
  check(H5Pset_filter(creation, 32001, H5Z_FLAG_OPTIONAL, 0, nullptr));
  add("blosc", H5T_IEEE_F32LE, {5, 4, 3}, {}, creation);
  EXPECT_THAT([&] { open(); }, refused_with("filter 32001"));
}

TEST_F(Hdf5Test, RefusesAFileThatIsCutShort) {
  add("plain", H5T_IEEE_F32LE, {5, 4, 3}, ramp<double>());
  file.reset();
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 4);
  EXPECT_THAT([&] { open(); }, refused_with("truncated"));
}

}  // namespace
}  // namespace dlvr
