#include "tools/source/unwritten.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

namespace dlvr {
namespace {

// File systems with larger blocks, such as ZFS and those on a network, may store written zeros as holes too.
constexpr int64_t kBlock = 4096;
constexpr int64_t kMostBlocksRead = 16384;
constexpr double kLeastShareOfBackground = 0.1;
constexpr int32_t kWindow = 256;

}  // namespace

bool has_unwritten_hole(int file, uint64_t start, uint64_t end, int value_bytes) {
  struct stat status{};
  if (::fstat(file, &status) != 0 || status.st_blksize > kBlock) return false;
  const auto first = static_cast<int64_t>(start), stop = static_cast<int64_t>(end);
  const int64_t hole = ::lseek(file, first, SEEK_HOLE);
  if (hole < 0 || hole >= stop) return false;
  int64_t stored = 0, zeros = 0;
  std::array<char, kBlock> bytes{};
  for (int64_t at = first, blocks = 0; blocks < kMostBlocksRead; ++blocks) {
    at = ::lseek(file, at, SEEK_DATA);
    const int64_t size = std::min(kBlock - at % kBlock, stop - at);
    if (at < 0 || size <= 0 || ::pread(file, bytes.data(), size, at) != size) break;
    int64_t own = 0;
    for (int64_t n = 0; n + value_bytes <= size; n += value_bytes, ++stored) {
      own += std::ranges::count(std::span(bytes).subspan(n, value_bytes), 0) == value_bytes ? 1 : 0;
    }
    if (own * value_bytes == kBlock) return true;
    zeros += own;
    at += size;
  }
  return zeros == stored || static_cast<double>(zeros) <= kLeastShareOfBackground * static_cast<double>(stored);
}

bool breaks_off(const Index3& shape, const std::function<std::vector<double>(const IndexBox&)>& read) {
  const int32_t columns = shape[0], rows = shape[1], planes = shape[2];
  if (std::ranges::min(shape) < 2) return false;
  const auto is_written = [&](int32_t plane) { return read(IndexBox::of({columns / 2, rows / 2, plane}))[0] != 0; };
  if (!is_written(0)) return false;
  for (int32_t row = 0; row < rows; ++row) {
    const std::vector<double> ends = read({{0, row, planes - 2}, {columns, row + 1, planes}});
    if (std::ranges::count(ends, 0) < std::ssize(ends)) return false;
  }
  int32_t plane = planes - 1;
  while (plane > 0 && !is_written(plane)) --plane;
  // The writer may have stopped anywhere after the middle of that plane.
  const std::vector<double> last =
      read({{0, 0, plane}, {std::min(columns, kWindow), std::min(rows / 2, kWindow), plane + 1}});
  return std::ranges::count(last, 0) == 0 && std::ranges::none_of(last, [](double v) { return std::isnan(v); }) &&
         std::ranges::min(last) < std::ranges::max(last);
}

}  // namespace dlvr
