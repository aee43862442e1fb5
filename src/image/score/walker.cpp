#include "image/score/walker.h"

#include <algorithm>
#include <utility>

namespace dlvr {
namespace {

double slowness_of(double speed) { return 1 / (std::abs(speed) > 1e-30 ? speed : 1e-30); }

Passage within(const Passage& whole, const std::array<RaySpan, 2>& spans) {
  Passage kept{whole.look, whole.start, 0};
  for (const RaySpan& span : spans) {
    const float from = std::max<float>(whole.start, span.from),
                to = std::min<float>(whole.start + whole.length, span.to);
    if (kept.length == 0) kept.start = from;
    kept.length += std::max(to - from, 0.0f);
  }
  return kept;
}

}  // namespace

Walker::Walker(const BlockTree& tree, const Projection& projection, const Looks& looks, const PartedBlocks& parted)
    : geometry_(tree.geometry()),
      projection_(projection),
      looks_(looks),
      parted_(parted),
      of_roots_(grid_.size(0) + grid_.size(1) + grid_.size(2)) {
  for (int axis = 0; axis < 3; ++axis) {
    for (int32_t n = projection.blocks().low[axis]; n <= projection.blocks().high[axis]; ++n)
      faces_[axis].push_back(projection.face(axis, n * geometry_.block));
    // Times that overflow can make one axis take every turn.
    times_[axis].resize(of_roots_.size() + 1);
  }
  for (int tier = 0; tier <= tree.finest_tier(); ++tier)
    edges_per_length_.push_back(block_length(geometry_) / block_length(tree.geometry(tier)));
}

Trail Walker::walk(const Ray& ray) {
  Vec3 per_length;
  double enter = 0, leave = HUGE_VAL;
  for (int axis = 0; axis < 3; ++axis) {
    per_length[axis] = slowness_of(ray.direction[axis]);
    const double a = (faces_[axis].front() - ray.start[axis]) * per_length[axis];
    const double b = (faces_[axis].back() - ray.start[axis]) * per_length[axis];
    enter = std::max(enter, std::min(a, b));
    leave = std::min(leave, std::max(a, b));
  }
  if (!(enter < leave)) return {};

  Index3 block, strides{1, grid_.size(0), grid_.size(0) * grid_.size(1)};
  int count = 1;
  for (int axis = 0; axis < 3; ++axis) {
    const std::vector<double>& faces = faces_[axis];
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
  const std::span<Passage> of_roots = merge_axes(grid_.offset(block), strides, count, leave - enter);
  const Vec3 entry = ray.start + enter * ray.direction;
  const Ray in_grid = projection_.in_grid({entry, ray.direction});
  courses_.resize(1);
  for (int axis = 0; axis < 3; ++axis) {
    courses_[0].entry[axis] = kPatchesPerEdge * in_grid.start[axis];
    courses_[0].direction[axis] = kPatchesPerEdge * in_grid.direction[axis];
  }
  const auto& cutter = projection_.cutter();
  if (!cutter && looks_.branches.empty() && parted_.empty()) return {of_roots, courses_};

  for (int axis = 0; axis < 3; ++axis) {
    const bool is_divided = geometry_.shape[axis] > 1;
    ray_.start[axis] = is_divided ? in_grid.start[axis] : 0;
    ray_.direction[axis] = is_divided ? in_grid.direction[axis] : 0;
    ray_.slowness[axis] = slowness_of(ray_.direction[axis]);
  }
  const RaySpan whole{0, leave - enter};
  const std::array<RaySpan, 2> kept = cutter ? cutter->keep(entry, ray.direction, whole) : std::array{whole, RaySpan{}};
  passages_.clear();
  for (const Passage& passage : of_roots) {
    if (Looks::is_branch(passage.look)) {
      descend_from(looks_.branch(passage.look).block, passage.look, kept);
    } else if (const auto parted = parted_.find(passage.look); parted != parted_.end()) {
      descend_from(parted->second.block, passage.look, kept);
    } else if (const Passage left = within(passage, kept); left.length > 0) {
      passages_.push_back(left);
    }
  }
  return {passages_, courses_};
}

void Walker::descend_from(const TreeBox& root, Looks::Node node, const std::array<RaySpan, 2>& kept) {
  for (RaySpan span : kept) {
    for (int axis = 0; axis < 3; ++axis) {
      const double low = (root.at[axis] - ray_.start[axis]) * ray_.slowness[axis];
      const double high = (root.at[axis] + 1 - ray_.start[axis]) * ray_.slowness[axis];
      span = {std::max(span.from, std::min(low, high)), std::min(span.to, std::max(low, high))};
    }
    if (!span.empty()) descend(root, node, span.from, span.to);
  }
}

template <class Visit>
void Walker::for_each_octant(const TreeBox& block, double from, double to, Visit visit) const {
  const double half = 0.5 / (1 << block.depth);
  Vec3 turns;  // When it passes the middle planes, unless it has already.
  int number = 0;
  for (int axis = 0; axis < 3; ++axis) {
    turns[axis] = ((2 * block.at[axis] + 1) * half - ray_.start[axis]) * ray_.slowness[axis];
    const bool has_passed = !(turns[axis] > from);
    number |= (has_passed == (ray_.slowness[axis] > 0)) << axis;
    if (has_passed) turns[axis] = HUGE_VAL;
  }
  while (true) {
    const int axis = turns[0] <= std::min(turns[1], turns[2]) ? 0 : turns[1] <= turns[2] ? 1 : 2;
    if (turns[axis] > from) visit(number, from, std::min(turns[axis], to));
    if (turns[axis] >= to) return;
    from = std::exchange(turns[axis], HUGE_VAL);
    number ^= 1 << axis;
  }
}

void Walker::descend(const TreeBox& block, Looks::Node node, double from, double to) {
  if (Looks::is_branch(node)) {
    const auto& children = looks_.branch(node).children;
    return for_each_octant(block, from, to, [&](int number, double begin, double end) {
      if (children[number] != Looks::kClear) descend(block.child(number), children[number], begin, end);
    });
  }
  const double edges = edges_per_length_[block.tier], places = 1 << block.tier;
  const auto course = static_cast<int32_t>(courses_.size());
  Course& own = courses_.emplace_back();
  for (int axis = 0; axis < 3; ++axis) {
    own.entry[axis] = kPatchesPerEdge * ((ray_.start[axis] + from * ray_.direction[axis]) * places - block.at[axis]);
    own.direction[axis] = kPatchesPerEdge * ray_.direction[axis] * places / edges;
  }
  const auto add = [&](int32_t sums, double begin, double end) {
    const auto length = static_cast<float>((end - begin) * edges);
    if (length > 0) passages_.push_back({node, static_cast<float>((begin - from) * edges), length, sums, course});
  };
  const auto parted = parted_.find(node);
  if (parted == parted_.end()) return add(node, from, to);
  for_each_octant(block, from, to,
                  [&](int number, double begin, double end) { add(parted->second.first_sums + number, begin, end); });
}

// Without branches, which could not be predicted.
std::span<Passage> Walker::merge_axes(BlockId block, const Index3& strides, int count, float end) {
  const float *x = times_[0].data(), *y = times_[1].data(), *z = times_[2].data();
  const std::span<const Looks::Node> roots = looks_.roots;
  size_t kept = 0;
  for (float at = 0; count > 0 && block < roots.size(); --count) {
    const float next = std::min(std::min(*x, *y), std::min(*z, end));
    of_roots_[kept] = {roots[block], at, next - at};
    kept += (roots[block] != Looks::kClear) & (next > at);
    const bool by_x = (*x <= *y) & (*x <= *z), by_y = !by_x & (*y <= *z), by_z = !by_x & !by_y;
    block += by_x * strides[0] + by_y * strides[1] + by_z * strides[2];
    x += by_x, y += by_y, z += by_z;
    at = next;
  }
  return {of_roots_.data(), kept};
}

}  // namespace dlvr
