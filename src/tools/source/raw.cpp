#include "tools/source/raw.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace dlvr {
namespace {

// Reads with pread, not mmap: the memory in use stays fixed, and a file that shrinks is an error, not a crash.
class RawArray final : public StoredArray {
 public:
  RawArray(const std::filesystem::path& path, const ArrayLayout& layout, uint64_t header_bytes)
      : StoredArray(layout), path_(path), header_bytes_(header_bytes), fd_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (fd_ < 0) throw bad_file(path, std::strerror(errno));
  }
  RawArray(const RawArray&) = delete;
  RawArray& operator=(const RawArray&) = delete;
  ~RawArray() override { ::close(fd_); }

 private:
  void read_stored(const IndexBox& box, std::span<std::byte> bytes) const override {
    const IndexBox whole = stored_extent();
    const int64_t width = encoding().type.bytes;
    const int64_t run = int64_t{box.size(0)} * (box.size(0) == whole.size(0) ? box.size(1) : 1);
    for (int64_t done = 0; done < box.count(); done += run) {
      read_at(header_bytes_ + whole.offset(box.at(done)) * width, bytes.subspan(done * width, run * width));
    }
  }

  void read_at(uint64_t position, std::span<std::byte> bytes) const {
    while (!bytes.empty()) {
      const ssize_t got = ::pread(fd_, bytes.data(), bytes.size(), static_cast<off_t>(position));
      if (got <= 0) throw bad_file(path_, got < 0 ? std::strerror(errno) : "it became shorter while it was being read");
      position += got;
      bytes = bytes.subspan(got);
    }
  }

  std::filesystem::path path_;
  uint64_t header_bytes_;
  int fd_;
};

}  // namespace

Fault bad_file(const std::filesystem::path& path, std::string_view problem) {
  return {FaultKind::bad_input, "bad_file", fmt::format("{}: {}", path.string(), problem)};
}

std::unique_ptr<StoredArray> open_raw(const std::filesystem::path& path, const ArrayLayout& layout,
                                      uint64_t header_bytes, uint64_t trailer_bytes) {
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
  return std::make_unique<RawArray>(path, layout, header_bytes);
}

}  // namespace dlvr
