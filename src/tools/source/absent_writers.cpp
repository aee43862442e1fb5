#include "tools/source/absent_writers.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <set>

namespace dlvr {
namespace {

using Reader = std::function<std::vector<double>(const IndexBox&)>;
using Runs = std::set<std::pair<int32_t, int32_t>>;  // Each one's start and stop.

constexpr int32_t kLeastRun = 2;                        // A single zero is chance.
constexpr int32_t kFewWriters = 16, kMostWriters = 64;  // Along an axis.
constexpr int32_t kLeastShare = 4, kUsualShare = 8;
constexpr size_t kFacesBeyondChance = 3, kMostTraced = 32;
constexpr double kLeastShareVarying = 0.9;

IndexBox with(IndexBox box, int axis, int32_t start, int32_t stop) {
  box.low[axis] = start;
  box.high[axis] = stop;
  return box;
}

// A thin one at an end is a wall, or ghost cells.
Runs runs_of_zeros(const std::vector<double>& line) {
  Runs runs;
  for (int32_t start = 0, at = 0; at <= std::ssize(line); ++at) {
    if (at < std::ssize(line) && line[at] == 0) continue;
    if (at - start >= ((start == 0) != (at == std::ssize(line)) ? kLeastShare : kLeastRun)) runs.emplace(start, at);
    start = at + 1;
  }
  return runs;
}

// With both ends of the axis.
std::set<int32_t> ends_of(const Runs& runs, int32_t size) {
  std::set<int32_t> ends{0, size};
  for (const auto& [start, stop] : runs) ends.insert({start, stop});
  return ends;
}

bool is_empty(const Reader& read, const IndexBox& box) {
  if (read(IndexBox::of(box.low))[0] != 0) return false;
  for (int32_t at = box.low[2]; at < box.high[2]; ++at) {
    const IndexBox plane = with(box, 2, at, at + 1);
    if (std::ranges::count(read(plane), 0) < plane.count()) return false;
  }
  return true;
}

std::set<int32_t> probed_along(int32_t size) {
  const int64_t count = std::clamp(size / kUsualShare, kFewWriters, kMostWriters);
  std::set<int32_t> probed;
  for (int64_t n = 0; n < count; ++n) probed.insert(static_cast<int32_t>(size * (2 * n + 1) / (2 * count)));
  return probed;
}

// The edges of the shares, for each usual way to deal out the spare cells.
std::array<std::vector<int32_t>, 5> divisions(int32_t size, int32_t writers) {
  const int32_t least = size / writers, spare = size % writers;
  std::array<std::vector<int32_t>, 5> all;
  for (int32_t n = 0; n < writers; ++n) {
    const std::array shifts{0, spare > 0 ? n : 0, n * spare / writers, std::min(n, spare),
                            std::max(n + spare - writers, 0)};
    for (size_t way = 0; way < all.size(); ++way) all[way].push_back(std::min(n * least + shifts[way], size));
  }
  for (auto& edges : all) edges.push_back(size);
  return all;
}

std::optional<int64_t> shares_in_longest(const Runs& runs, const std::vector<int32_t>& edges) {
  int64_t most = 0;
  for (const auto& [start, stop] : runs) {
    const auto first = std::ranges::find(edges, start), last = std::ranges::find(edges, stop);
    if (first == edges.end() || last == edges.end()) return std::nullopt;
    most = std::max(most, last - first);
  }
  return most;
}

// By the division that fits them best, if any does. Some uneven one fits almost any single face.
std::optional<int64_t> shares_in_longest(Runs runs, int32_t size, bool may_be_uneven) {
  runs.erase({0, size});
  if (runs.empty()) return 1;
  std::optional<int64_t> fewest;
  for (int32_t writers = 2; writers <= std::min(size / kLeastShare, kMostWriters); ++writers) {
    const bool are_few = writers <= kFewWriters;
    const bool may_be_several = size / writers >= kUsualShare && (size % writers == 0 || (are_few && may_be_uneven));
    for (const auto& edges : divisions(size, writers)) {
      const auto count = shares_in_longest(runs, edges);
      if (count && (may_be_several || (are_few && count == 1))) fewest = std::min(*count, fewest.value_or(*count));
    }
  }
  return fewest;
}

bool are_shares(const std::array<Runs, 3>& runs, const Index3& shape) {
  const auto faces = [&](int axis) { return ends_of(runs[axis], shape[axis]).size() - 2; };
  // Whole planes are missing from its midst, and slabs may be of any thickness.
  const auto is_inner = [&](const auto& run) { return run.first > 0 && run.second < shape[2]; };
  if (faces(0) + faces(1) == 0 && std::ranges::any_of(runs[2], is_inner)) return true;
  bool is_centred = false, is_one_box = true;
  int wide_axes = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const auto count = shares_in_longest(runs[axis], shape[axis], faces(0) + faces(1) + faces(2) >= kFacesBeyondChance);
    if (!count) return false;
    if (count > 1) ++wide_axes;
    is_one_box &= runs[axis].size() == 1;
    for (const auto& [start, stop] : runs[axis]) is_centred |= start > 0 && start == shape[axis] - stop;
  }
  const bool is_obstacle = is_centred && is_one_box && wide_axes > 1;
  return !is_obstacle;
}

// Whether it is empty, and at least half of its faces that meet the field are sharp.
bool is_cut_out(const Reader& read, const Index3& shape, const IndexBox& box) {
  int faces = 0, sharp = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const auto size_at = [&](int32_t at) {
      double sum = 0;
      for (const double value : read(with(box, axis, at, at + 1))) sum += std::isnan(value) ? 0 : std::abs(value);
      return sum;
    };
    for (const auto& [edge, step] : {std::pair(box.low[axis] - 1, -2), std::pair(box.high[axis], 2)}) {
      if (edge < 0 || edge >= shape[axis]) continue;
      const double near = size_at(edge);
      if (near == 0) continue;
      ++faces;
      if (2 * near >= size_at(std::clamp(edge + step, 0, shape[axis] - 1))) ++sharp;
    }
  }
  return faces > 0 && faces <= 2 * sharp && is_empty(read, box);
}

// Their runs of zeros, and a cell in each. None in a field that does not vary from cell to cell.
std::pair<Runs, std::vector<Index3>> probe_rows(const Reader& read, const Index3& shape) {
  std::set<int32_t> planes = probed_along(shape[2]);
  const Runs in_middle = runs_of_zeros(read(with(IndexBox::of({shape[0] / 2, shape[1] / 2, 0}), 2, 0, shape[2])));
  for (int32_t count = 0; const auto& run : in_middle) {
    if (count++ < kFewWriters) planes.insert(run.first);
  }
  Runs runs;
  std::vector<Index3> zeros;
  std::vector<double> above;
  double others = 0, varying = 0;
  for (const int32_t z : planes) {
    for (const int32_t y : probed_along(shape[1])) {
      std::vector<double> row = read({{0, y, z}, {shape[0], y + 1, z + 1}});
      for (const auto& [start, stop] : runs_of_zeros(row)) {
        runs.emplace(start, stop);
        zeros.push_back({start + static_cast<int32_t>(zeros.size() % (stop - start)), y, z});
      }
      if (runs.size() > size_t{kMostWriters} * kMostWriters) return {};
      for (size_t n = 1; n < above.size(); ++n) {
        if (row[n] == 0) continue;
        ++others;
        if (row[n] != above[n] && row[n] != row[n - 1]) ++varying;
      }
      above = std::move(row);
    }
  }
  if (varying <= kLeastShareVarying * others) return {};
  return {runs, zeros};
}

}  // namespace

bool lacks_shares(const Index3& shape, const Reader& read) {
  const auto [in_rows, zeros] = probe_rows(read, shape);
  if (zeros.empty() || !shares_in_longest(in_rows, shape[0], /*may_be_uneven=*/true)) return false;
  const IndexBox whole{{}, shape};
  for (int axis = 0; axis < 3; ++axis) {
    const int32_t width = std::min(shape[axis], kLeastShare);
    if (is_empty(read, with(whole, axis, 0, width)) &&
        is_empty(read, with(whole, axis, shape[axis] - width, shape[axis])))
      return false;
  }
  std::array<Runs, 3> runs{in_rows, {}, {}};
  std::vector<Index3> traced;
  for (size_t n = 0; n < zeros.size(); n += zeros.size() / kMostTraced | 1) {
    const Index3 cell = zeros[n];
    std::array<Runs, 3> lines;
    const auto is_in_run = [&](int axis) {
      lines[axis] = runs_of_zeros(read(with(IndexBox::of(cell), axis, 0, shape[axis])));
      return std::ranges::any_of(lines[axis],
                                 [&](const auto& run) { return run.first <= cell[axis] && cell[axis] < run.second; });
    };
    if (!is_in_run(1) || !is_in_run(2)) continue;
    traced.push_back(cell);
    for (const int axis : {1, 2}) runs[axis].merge(lines[axis]);
  }
  std::vector<IndexBox> boxes;
  for (const Index3& cell : traced) {
    IndexBox box;
    for (int axis = 0; axis < 3; ++axis) {
      const std::set<int32_t> ends = ends_of(runs[axis], shape[axis]);
      const auto stop = ends.upper_bound(cell[axis]);
      box = with(box, axis, *std::prev(stop), *stop);
    }
    if (std::ranges::count(boxes, box) == 0) boxes.push_back(box);
  }
  return are_shares(runs, shape) &&
         std::ranges::any_of(boxes, [&](const IndexBox& box) { return is_cut_out(read, shape, box); });
}

}  // namespace dlvr
