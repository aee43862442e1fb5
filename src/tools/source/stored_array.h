#pragma once

#include "tools/source/encoding.h"
#include "tools/source/file_stamp.h"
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

// An array in a file. A format supplies the stored bytes of a box, and this class gives them their meaning.
class StoredArray : public VolumeSource {
 public:
  explicit StoredArray(ArrayLayout layout) : layout_(std::move(layout)) {
    if (layout_.fastest == FastestAxis::z) in_file_ = {2, 1, 0};
  }

  Index3 shape() const final { return layout_.shape; }
  void read(const IndexBox& box, std::span<float> values) const final;
  FiniteRange measure(const IndexBox& box) const;

  // These change how the array is understood, so they come before any reading.
  void take_axes_as(std::string_view order);                 // What was taken for "zyx" is in truth this.
  void flip(int axis) { flipped_[axis] = !flipped_[axis]; }  // After that.
  Encoding& encoding() { return layout_.encoding; }
  const Encoding& encoding() const { return layout_.encoding; }

  // From now on, reading throws a Fault once that file has changed.
  void watch(FileStamp file) { files_.push_back(std::move(file)); }

 protected:
  // The whole array, with its axes in the file's order, fastest first.
  IndexBox stored_extent() const { return in_file_order({{}, layout_.shape}); }

 private:
  // `box` and `bytes` have their axes in the file's order.
  virtual void read_stored(const IndexBox& box, std::span<std::byte> bytes) const = 0;

  IndexBox in_file_order(IndexBox box) const;
  std::vector<std::byte> stored_bytes_of(const IndexBox& box) const;

  ArrayLayout layout_;
  Index3 in_file_{0, 1, 2};  // The places of x, y and z among the file's axes, fastest first.
  std::vector<FileStamp> files_;
  std::array<bool, 3> flipped_{};
};

}  // namespace dlvr
