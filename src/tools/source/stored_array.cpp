#include "tools/source/stored_array.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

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

Fault bad_file(const std::filesystem::path& path, std::string_view problem) {
  return {FaultKind::bad_input, "bad_file", fmt::format("{}: {}", path.string(), problem)};
}

FileStamp stamp_of(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};
  return {static_cast<int64_t>(status.st_ino), status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

void require_unchanged(const std::filesystem::path& path, const FileStamp& stamp) {
  if (stamp_of(path) == stamp) return;
  throw bad_file(path, "it has changed since the upload began. Load a copy that stays as it is.");
}

StoredArray::StoredArray(const std::filesystem::path& path, const ArrayLayout& layout, uint64_t header_bytes,
                         uint64_t trailer_bytes)
    : path_(path),
      stamp_(stamp_of(path)),
      file_(std::fopen(path.c_str(), "re"), std::fclose),
      header_bytes_(header_bytes),
      layout_(layout) {
  if (!file_) throw bad_file(path, std::strerror(errno));
  if (layout.fastest == FastestAxis::z) in_file_ = {2, 1, 0};
  const auto [nx, ny, nz] = layout.shape;
  if (std::min({nx, ny, nz}) < 1) throw bad_file(path, fmt::format("{} x {} x {} voxels is no volume", nx, ny, nz));
  std::error_code error;
  const uint64_t length = std::filesystem::file_size(path, error);
  if (error) throw bad_file(path, error.message());
  const double needed = static_cast<double>(header_bytes + trailer_bytes) + layout.bytes();
  if (static_cast<double>(length) != needed) {
    const char* hint = static_cast<double>(length) == layout.bytes() + 8
                           ? " A Fortran record takes --header-bytes 4 --trailer-bytes 4."
                           : "";
    throw bad_file(path, fmt::format("it has {} bytes, but a header of {} and {} x {} x {} values of {} bytes make "
                                     "{:.0f}. Either the file is incomplete, or its shape or type is another.{}",
                                     length, header_bytes, nx, ny, nz, layout.encoding.type.bytes, needed, hint));
  }
}

// With pread, not mmap: the memory in use stays fixed, and a file that shrinks is an error, not a crash.
void StoredArray::read_at(uint64_t position, std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t got = ::pread(fileno(file_.get()), bytes.data(), bytes.size(), static_cast<off_t>(position));
    if (got <= 0) throw bad_file(path_, got < 0 ? std::strerror(errno) : "it became shorter while it was being read");
    position += got;
    bytes = bytes.subspan(got);
  }
}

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

void StoredArray::read_planes(const IndexBox& part, const TakePlane& take) const {
  const IndexBox whole = in_file_order({{}, layout_.shape});
  const int64_t width = encoding().type.bytes, area = int64_t{part.size(0)} * part.size(1);
  const int64_t run = part.size(0) == whole.size(0) ? area : part.size(0);
  std::vector<std::byte> stored(area * width);
  for (int64_t start = 0; start < part.count(); start += area) {
    for (int64_t done = 0; done < area; done += run) {
      read_at(header_bytes_ + whole.offset(part.at(start + done)) * width,
              std::span(stored).subspan(done * width, run * width));
    }
    take(start, area, stored);
  }
  require_unchanged(path_, stamp_);
}

void StoredArray::read(const IndexBox& box, std::span<float> values) const {
  DLVR_CHECK(IndexBox({}, shape()).contains(box) && std::ssize(values) == box.count());
  const auto decode_into = [&](std::span<float> all) {
    read_planes(in_file_order(box), [&](int64_t start, int64_t count, std::span<const std::byte> stored) {
      decode(encoding(), stored, all.subspan(start, count));
    });
  };
  if (std::ranges::is_sorted(in_file_)) {
    decode_into(values);
  } else {
    std::vector<float> turned(values.size());
    decode_into(turned);
    const IndexBox from = in_file_order(box);
    const std::array<int64_t, 3> strides{1, from.size(0), int64_t{from.size(0)} * from.size(1)};
    transpose(box, {strides[in_file_[0]], strides[in_file_[1]], strides[in_file_[2]]}, turned, values);
  }
  for (int axis = 0; axis < 3; ++axis) {
    if (flipped_[axis] && !values.empty()) reverse_along(axis, box, values);
  }
}

FiniteRange StoredArray::measure(const IndexBox& box) const {
  FiniteRange found;
  read_planes(in_file_order(box),
              [&](int64_t, int64_t, std::span<const std::byte> stored) { found += dlvr::measure(encoding(), stored); });
  return found;
}

bool StoredArray::has_hole() const {
  const auto start = static_cast<off_t>(header_bytes_);
  const off_t hole = ::lseek(fileno(file_.get()), start, SEEK_HOLE);
  return hole >= 0 && hole < start + static_cast<off_t>(layout_.bytes());
}

}  // namespace dlvr
