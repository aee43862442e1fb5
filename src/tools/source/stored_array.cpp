#include "tools/source/stored_array.h"

#include <algorithm>

#include "common/base/check.h"

namespace dlvr {
namespace {

// `strides` lead to the next voxel of `from` along x, y and z.
void transpose(const IndexBox& box, const std::array<int64_t, 3>& strides, std::span<const float> from,
               std::span<float> to) {
  const int64_t nx = box.size(0), ny = box.size(1), nz = box.size(2);
  for (int64_t y = 0; y < ny; ++y) {
    for (int64_t z = 0; z < nz; ++z) {
      for (int64_t x = 0; x < nx; ++x)
        to[x + nx * (y + ny * z)] = from[x * strides[0] + y * strides[1] + z * strides[2]];
    }
  }
}

void reverse_along(int axis, const IndexBox& box, std::span<float> values) {
  int64_t stride = 1;
  for (int faster = 0; faster < axis; ++faster) stride *= box.size(faster);
  const int64_t length = box.size(axis);
  for (auto line = values.begin(); line != values.end(); line += stride * length) {
    for (int64_t n = 0; n < length / 2; ++n) {
      std::swap_ranges(line + n * stride, line + (n + 1) * stride, line + (length - 1 - n) * stride);
    }
  }
}

}  // namespace

IndexBox StoredArray::in_file_order(IndexBox box) const {
  for (int axis = 0; axis < 3; ++axis) {
    if (!flipped_[axis]) continue;
    const int32_t size = box.size(axis);
    box.low[axis] = layout_.shape[axis] - box.high[axis];
    box.high[axis] = box.low[axis] + size;
  }
  IndexBox stored;
  for (int axis = 0; axis < 3; ++axis) {
    stored.low[in_file_[axis]] = box.low[axis];
    stored.high[in_file_[axis]] = box.high[axis];
  }
  return stored;
}

void StoredArray::take_axes_as(std::string_view order) {
  const Index3 shape = layout_.shape, in_file = in_file_;
  for (int n = 0; n < 3; ++n) {
    layout_.shape[order[n] - 'x'] = shape[2 - n];
    in_file_[order[n] - 'x'] = in_file[2 - n];
  }
}

std::vector<std::byte> StoredArray::stored_bytes_of(const IndexBox& box) const {
  std::vector<std::byte> stored(box.count() * encoding().type.bytes);
  read_stored(in_file_order(box), stored);
  for (const FileStamp& file : files_) file.require_unchanged();
  return stored;
}

void StoredArray::read(const IndexBox& box, std::span<float> values) const {
  DLVR_CHECK(IndexBox({}, shape()).contains(box) && std::ssize(values) == box.count());
  const std::vector<std::byte> stored = stored_bytes_of(box);
  if (std::ranges::is_sorted(in_file_)) {
    decode(encoding(), stored, values);
  } else {
    std::vector<float> turned(values.size());
    decode(encoding(), stored, turned);
    const IndexBox from = in_file_order(box);
    const std::array<int64_t, 3> strides{1, from.size(0), int64_t{from.size(0)} * from.size(1)};
    transpose(box, {strides[in_file_[0]], strides[in_file_[1]], strides[in_file_[2]]}, turned, values);
  }
  for (int axis = 0; axis < 3; ++axis) {
    if (flipped_[axis] && !values.empty()) reverse_along(axis, box, values);
  }
}

FiniteRange StoredArray::measure(const IndexBox& box) const { return dlvr::measure(encoding(), stored_bytes_of(box)); }

}  // namespace dlvr
