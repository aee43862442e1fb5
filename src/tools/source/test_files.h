// For tests that write their own small volume files.
#pragma once

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "common/base/fault.h"
#include "tools/source/stored_array.h"

namespace dlvr {

class VolumeFileTest : public testing::Test {
 protected:
  static constexpr Index3 kShape{3, 4, 5};

  void SetUp() override { std::filesystem::create_directories(folder); }
  void TearDown() override { std::filesystem::remove_all(folder); }

  std::filesystem::path write(const std::string& name, std::string_view bytes) const {
    std::ofstream(folder / name, std::ios::binary) << bytes;
    return folder / name;
  }

  // The field x + 10y + 100z on kShape.
  template <typename Number>
  static std::vector<Number> ramp(FastestAxis fastest = FastestAxis::x) {
    const IndexBox box{{}, fastest == FastestAxis::x ? kShape : Index3{kShape[2], kShape[1], kShape[0]}};
    std::vector<Number> values;
    for (int64_t n = 0; n < box.count(); ++n) {
      const auto [first, y, last] = box.at(n);
      values.push_back(fastest == FastestAxis::x ? first + 10 * y + 100 * last : last + 10 * y + 100 * first);
    }
    return values;
  }

  template <typename Number>
  static std::string bytes_of(const std::vector<Number>& values, std::endian order = std::endian::little) {
    std::string bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Number));
    for (auto at = bytes.begin(); order == std::endian::big && at != bytes.end(); at += sizeof(Number)) {
      std::reverse(at, at + sizeof(Number));
    }
    return bytes;
  }

  static std::vector<float> read_all(const VolumeSource& source) {
    return read_voxels(source, {{}, source.shape()}).values;
  }

  static void expect_ramp(const VolumeSource& source) {
    ASSERT_EQ(source.shape(), kShape);
    EXPECT_EQ(read_all(source), ramp<float>());
    EXPECT_THAT(read_voxels(source, {{1, 1, 3}, {3, 2, 5}}).values, testing::ElementsAre(311, 312, 411, 412));
  }

  static auto refused_with(const std::string& words) {
    return testing::ThrowsMessage<Fault>(testing::HasSubstr(words));
  }

  const std::filesystem::path folder = testing::TempDir() + "dlvr-files-" + std::to_string(getpid());
};

}  // namespace dlvr
