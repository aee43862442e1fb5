#include "image/score/walker.h"

#include <algorithm>

namespace dlvr {
namespace {

std::span<Passage> within(std::span<Passage> passages, const std::array<RaySpan, 2>& spans) {
  size_t count = 0;
  for (const Passage whole : passages) {
    Passage& kept = passages[count] = {whole.look, whole.start, 0};
    for (const RaySpan& span : spans) {
      const float from = std::max<float>(whole.start, span.from),
                  to = std::min<float>(whole.start + whole.length, span.to);
      if (kept.length == 0) kept.start = from;
      kept.length += std::max(to - from, 0.0f);
    }
    count += kept.length > 0;
  }
  return passages.first(count);
}

}  // namespace

Walker::Walker(const IndexBox& grid, const Projection& projection, const Looks& looks)
    : grid_(grid),
      projection_(projection),
      look_of_block_(looks.index_of_block),
      passages_(grid.size(0) + grid.size(1) + grid.size(2)) {
  // Times that overflow can make one axis take every turn.
  for (std::vector<float>& times : times_) times.resize(passages_.size() + 1);
}

Trail Walker::walk(const Ray& ray) {
  Vec3 per_length;
  double enter = 0, leave = HUGE_VAL;
  for (int axis = 0; axis < 3; ++axis) {
    per_length[axis] = 1 / (std::abs(ray.direction[axis]) > 1e-30 ? ray.direction[axis] : 1e-30);
    const double a = (projection_.faces(axis).front() - ray.start[axis]) * per_length[axis];
    const double b = (projection_.faces(axis).back() - ray.start[axis]) * per_length[axis];
    enter = std::max(enter, std::min(a, b));
    leave = std::min(leave, std::max(a, b));
  }
  if (!(enter < leave)) return {};

  Index3 block, strides{1, grid_.size(0), grid_.size(0) * grid_.size(1)};
  int count = 1;
  for (int axis = 0; axis < 3; ++axis) {
    const std::vector<double>& faces = projection_.faces(axis);
    const auto index_at = [&](double time) {
      return std::upper_bound(faces.begin() + 1, faces.end() - 1, ray.start[axis] + time * ray.direction[axis]) -
             faces.begin() - 1;
    };
    const int first = index_at(enter), last = index_at(leave), step = last > first ? 1 : -1;
    float* time = times_[axis].data();
    for (int n = first; n != last; n += step) {
      *time++ = (faces[n + (step > 0)] - ray.start[axis]) * per_length[axis] - enter;
    }
    *time = INFINITY;
    block[axis] = projection_.blocks().low[axis] + first;
    strides[axis] *= step;
    count += std::abs(last - first);
  }
  Trail trail{merge_axes(grid_.offset(block), strides, count, leave - enter)};
  if (const auto& cutter = projection_.cutter())
    trail.passages =
        within(trail.passages, cutter->keep(ray.start + enter * ray.direction, ray.direction, {0, leave - enter}));
  const Ray in_grid = projection_.in_grid({ray.start + enter * ray.direction, ray.direction});
  for (int axis = 0; axis < 3; ++axis) {
    trail.entry[axis] = kPatchesPerEdge * in_grid.start[axis];
    trail.direction[axis] = kPatchesPerEdge * in_grid.direction[axis];
  }
  return trail;
}

// Without branches, which could not be predicted.
std::span<Passage> Walker::merge_axes(BlockId block, const Index3& strides, int count, float end) {
  const float *x = times_[0].data(), *y = times_[1].data(), *z = times_[2].data();
  size_t kept = 0;
  for (float at = 0; count > 0 && block < look_of_block_.size(); --count) {
    const float next = std::min(std::min(*x, *y), std::min(*z, end));
    passages_[kept] = {look_of_block_[block], at, next - at};
    kept += (look_of_block_[block] != Looks::kClear) & (next > at);
    const bool by_x = (*x <= *y) & (*x <= *z), by_y = !by_x & (*y <= *z), by_z = !by_x & !by_y;
    block += by_x * strides[0] + by_y * strides[1] + by_z * strides[2];
    x += by_x, y += by_y, z += by_z;
    at = next;
  }
  return {passages_.data(), kept};
}

}  // namespace dlvr
