#pragma once

#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>

#include "common/base/fault.h"
#include "tools/source/encoding.h"
#include "tools/source/source.h"

namespace dlvr {

// The axis that varies fastest in a file: x for a C-order array of shape (nz, ny, nx), z for a Fortran-order one.
enum class FastestAxis { x, z };

struct ArrayLayout {
  Index3 shape{};  // nx, ny, nz
  FastestAxis fastest = FastestAxis::x;
  Encoding encoding;

  // In floating point, which cannot overflow, and is exact for any file that can exist.
  double bytes() const { return 1.0 * shape[0] * shape[1] * shape[2] * encoding.type.bytes; }
};

// The Fault for a file that cannot be read as a volume.
Fault bad_file(const std::filesystem::path& path, std::string_view problem);

// Changes when a file is written or replaced, but not always when it is written through a mapping.
using FileStamp = std::array<int64_t, 4>;
FileStamp stamp_of(const std::filesystem::path& path);
void require_unchanged(const std::filesystem::path& path, const FileStamp& stamp);

// An array that fills a file but for a header and a trailer. A file of any other length is refused, and reading throws
// a Fault once it has changed.
class StoredArray final : public VolumeSource {
 public:
  StoredArray(const std::filesystem::path& path, const ArrayLayout& layout, uint64_t header_bytes = 0,
              uint64_t trailer_bytes = 0);

  Index3 shape() const override { return layout_.shape; }
  void read(const IndexBox& box, std::span<float> values) const override;
  FiniteRange measure(const IndexBox& box) const;
  bool has_hole() const;  // A writer that sizes its file first leaves one where it has not been yet.

  // These change how the array is understood, so they come before any reading.
  void take_axes_as(std::string_view order);                 // What was taken for "zyx" is in truth this.
  void flip(int axis) { flipped_[axis] = !flipped_[axis]; }  // After that.
  Encoding& encoding() { return layout_.encoding; }
  const Encoding& encoding() const { return layout_.encoding; }

 private:
  void read_at(uint64_t position, std::span<std::byte> bytes) const;
  IndexBox in_file_order(IndexBox box) const;
  // In the file's order. `start` and `count` are in values.
  using TakePlane = std::function<void(int64_t start, int64_t count, std::span<const std::byte> stored)>;
  void read_planes(const IndexBox& part, const TakePlane& take) const;

  std::filesystem::path path_;
  FileStamp stamp_;
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  uint64_t header_bytes_;
  ArrayLayout layout_;
  Index3 in_file_{0, 1, 2};  // The places of x, y and z among the file's axes, fastest first.
  std::array<bool, 3> flipped_{};
};

}  // namespace dlvr
