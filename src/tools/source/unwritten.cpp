#include "tools/source/unwritten.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <set>
#include <span>

namespace dlvr {
namespace {

// File systems with larger blocks, such as ZFS and those on a network, may store written zeros as holes too.
constexpr int64_t kBlock = 4096;
constexpr int64_t kMostBlocksRead = 16384;
constexpr double kLeastShareOfBackground = 0.1;
constexpr int32_t kWindow = 256;
constexpr int32_t kMostWritersASide = 16, kLeastShare = 4;
constexpr double kLeastShareVarying = 0.9;

// The ends of the run of zeros there, if it is what an even division of the line among some writers would give to one.
// Padding at both ends is none.
std::optional<std::pair<int32_t, int32_t>> share_around(const std::vector<double>& line, int32_t at) {
  const auto size = static_cast<int32_t>(line.size());
  int32_t start = at, stop = at;
  while (start > 0 && line[start - 1] == 0) --start;
  while (stop < size && line[stop] == 0) ++stop;
  if (line.front() == 0 && line.back() == 0 && stop - start < size) return std::nullopt;
  for (int32_t writers = 1; writers <= std::min(size / kLeastShare, kMostWritersASide); ++writers) {
    // Each writer before it may have one of the spare cells, or the last all.
    const int32_t least = size / writers, spare = size % writers, more = stop - start - least;
    if (start % least <= std::min(start / least, spare) && more >= 0 &&
        more <= (stop == size ? spare : std::min(spare, 1)))
      return std::pair(start, stop);
  }
  return std::nullopt;
}

std::set<int32_t> probed_along(int64_t size) {
  std::set<int32_t> probed;
  for (int n = 0; n < kMostWritersASide; ++n)
    probed.insert(static_cast<int32_t>(size * (2 * n + 1) / 2 / kMostWritersASide));
  return probed;
}

IndexBox line_through(const Index3& point, int axis, const Index3& shape) {
  IndexBox line = IndexBox::of(point);
  line.low[axis] = 0;
  line.high[axis] = shape[axis];
  return line;
}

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

bool lacks_a_share(const Index3& shape, const std::function<std::vector<double>(const IndexBox&)>& read) {
  if (std::ranges::min(shape) < 2) return false;
  std::optional<Index3> zero;
  std::vector<double> above;
  double others = 0, varying = 0;
  for (const int32_t plane : probed_along(shape[2])) {
    for (const int32_t row : probed_along(shape[1])) {
      std::vector<double> own = read(line_through({0, row, plane}, 0, shape));
      if (const auto column = static_cast<int32_t>(std::ranges::find(own, 0) - own.begin()); column < shape[0]) {
        if (!share_around(own, column)) return false;
        if (!zero) zero = Index3{column, row, plane};
      }
      for (size_t n = 1; n < above.size(); ++n) {
        if (own[n] == 0) continue;
        ++others;
        if (own[n] != above[n] && own[n] != own[n - 1]) ++varying;
      }
      above = std::move(own);
    }
  }
  if (!zero || varying <= kLeastShareVarying * others) return false;
  IndexBox share;
  for (int axis = 0; axis < 3; ++axis) {
    const auto ends = share_around(read(line_through(*zero, axis, shape)), (*zero)[axis]);
    if (!ends) return false;
    std::tie(share.low[axis], share.high[axis]) = *ends;
  }
  // Nor is a margin into which the field fades.
  for (int axis = 0; axis < 3; ++axis) {
    const int32_t step = share.low[axis] == 0 ? 1 : -1, edge = step > 0 ? share.high[axis] : share.low[axis] - 1;
    const auto size_at = [&](int32_t at) {
      IndexBox face = share;
      face.low[axis] = at;
      face.high[axis] = at + 1;
      double sum = 0;
      for (const double value : read(face)) sum += std::abs(value);
      return sum;
    };
    const int32_t inside = edge + 2 * step;
    if (inside >= 0 && inside < shape[axis] && 2 * size_at(edge) < size_at(inside)) return false;
  }
  for (IndexBox plane = share; plane.low[2] < share.high[2]; ++plane.low[2]) {
    plane.high[2] = plane.low[2] + 1;
    if (std::ranges::count(read(plane), 0) < plane.count()) return false;
  }
  return true;
}

}  // namespace dlvr
