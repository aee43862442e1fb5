#include "common/reduction/reduction.h"

#include <algorithm>
#include <cfloat>
#include <optional>

#include "common/protocol/convert.h"
#include "common/reduction/sightlines.h"

namespace dlvr {
namespace {

bool is_finite(double number) { return std::isfinite(number); }

void validate(const wire::BinAxis& axis, int fields) {
  const auto& edges = axis.edges();
  require_wire(wire::BinAxis::By_IsValid(axis.by()) && std::cmp_less(axis.field(), fields), "axis");
  require_wire(axis.by() != wire::BinAxis::RADIUS || axis.centre_size() == 3, "centre");
  require_wire(std::ranges::all_of(axis.centre(), is_finite), "centre");
  require_wire(edges.size() >= 2 && edges.size() <= kMaxAxisBins + 1 && std::ranges::all_of(edges, is_finite) &&
                   std::ranges::is_sorted(edges),
               "list of edges");
}

// So that a radius need not be taken, and yet falls into the bin that its rounded root would.
double least_square_reaching(double radius) {
  if (radius <= 0) return 0;
  double square = radius * radius;
  while (std::sqrt(square) >= radius) square = std::nextafter(square, 0.0);
  while (std::sqrt(square) < radius) square = std::nextafter(square, HUGE_VAL);
  return square;
}

}  // namespace

void validate(const wire::Reduction& reduction) {
  const int fields = reduction.ranges_size();
  require_wire(wire::Reduction::Kind_IsValid(reduction.kind()), "kind");
  require_wire(reduction.level() >= 0 && reduction.level() <= kCoarsest, "level");
  require_wire(reduction.low_size() == 3 && reduction.high_size() == 3, "box");
  require_wire(box_of(reduction).lies_in(from_wire(reduction.geometry())), "box");
  require_wire(fields >= 1 && fields <= kMaxReducedFields && std::cmp_less(reduction.weight(), fields), "field");
  require_wire(reduction.formulas().empty() || reduction.formulas_size() == fields, "list of formulas");
  for (const wire::Formula& formula : reduction.formulas()) validate(formula, kMaxInputs);
  for (const wire::ValueRange& range : reduction.ranges())
    require_wire(range.low() >= -FLT_MAX && range.high() <= FLT_MAX, "range");
  for (const wire::BinAxis& axis : reduction.axes()) validate(axis, fields);
  require_wire(reduction.axes_size() <= kMaxBinAxes && bin_count(reduction) <= kMaxBins, "list of axes");
  const wire::Columns& columns = reduction.columns();
  require_wire(wire::Columns::Of_IsValid(columns.of()) && columns.along() >= 0 && columns.along() < 3, "projection");
  require_wire(!columns.has_plane() || Sightlines(reduction).is_resolvable(), "plane");
  if (!reduction.has_sphere()) return;
  validate(reduction.sphere(), fields);
  require_wire(reduction.sphere().by() == wire::BinAxis::RADIUS && reduction.sphere().edges_size() == 2, "sphere");
}

int input_count(const wire::Reduction& reduction) {
  int inputs = reduction.formulas().empty() ? reduction.ranges_size() : 1;
  for (const wire::Formula& formula : reduction.formulas()) {
    for (const wire::Formula::Step& step : formula.steps()) {
      if (step.operation() == wire::Formula::INPUT) inputs = std::max(inputs, step.index() + 1);
    }
  }
  return inputs;
}

size_t bin_count(const wire::Reduction& reduction) {
  size_t bins = 1;
  for (const wire::BinAxis& axis : reduction.axes()) bins *= axis.edges_size() - 1;
  return bins;
}

LevelBox box_of(const wire::Reduction& reduction) {
  LevelBox box{.level = static_cast<Level>(reduction.level())};
  std::ranges::copy(reduction.low(), box.voxels.low.begin());
  std::ranges::copy(reduction.high(), box.voxels.high.begin());
  return box;
}

float float_at_least(double value) {
  const auto near = static_cast<float>(std::clamp<double>(value, -FLT_MAX, FLT_MAX));
  return near >= value ? near : std::nextafter(near, HUGE_VALF);
}

float float_at_most(double value) { return -float_at_least(-value); }

PlaceBins::PlaceBins(const Geometry& geometry, Level level, const wire::BinAxis& axis)
    : geometry_(geometry), level_(level), by_(axis.by()), thresholds_(axis.edges().begin(), axis.edges().end()) {
  thresholds_.back() = std::nextafter(thresholds_.back(), HUGE_VAL);
  if (by_ != wire::BinAxis::RADIUS) return;
  std::ranges::copy(axis.centre(), centre_.begin());
  std::ranges::transform(thresholds_, thresholds_.begin(), least_square_reaching);
}

double PlaceBins::part(int axis, int32_t index) const {
  const double offset = voxel_centre(geometry_, level_, axis, index) - centre_[axis];
  if (by_ == wire::BinAxis::RADIUS) return offset * offset;
  return axis == by_ ? offset : 0;
}

SlotRange PlaceBins::slots_of(const IndexBox& voxels) const {
  double least = 0, most = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const int32_t first = voxels.low[axis], last = voxels.high[axis] - 1;
    const bool passes_centre = by_ == wire::BinAxis::RADIUS &&
                               voxel_centre(geometry_, level_, axis, first) <= centre_[axis] &&
                               voxel_centre(geometry_, level_, axis, last) >= centre_[axis];
    least += passes_centre ? 0 : std::min(part(axis, first), part(axis, last));
    most += std::max(part(axis, first), part(axis, last));
  }
  const auto slot = [this](double key) {
    return static_cast<int>(std::ranges::upper_bound(thresholds_, key) - thresholds_.begin());
  };
  return {slot(least), slot(most)};
}

std::vector<BlockId> blocks_to_reduce(const wire::Reduction& reduction) {
  const Geometry geometry = from_wire(reduction.geometry());
  const LevelBox box = box_of(reduction);
  std::vector<PlaceBins> places;
  if (reduction.has_sphere()) places.emplace_back(geometry, box.level, reduction.sphere());
  for (const wire::BinAxis& axis : reduction.axes()) {
    if (axis.by() != wire::BinAxis::VALUE) places.emplace_back(geometry, box.level, axis);
  }
  std::optional<Sightlines> rays;
  if (reduction.columns().has_plane()) rays.emplace(reduction);
  std::vector<BlockId> blocks;
  const IndexBox met = box.blocks(geometry);
  for (int64_t n = 0; n < met.count(); ++n) {
    const BlockId block = geometry.block_id(met.at(n));
    const IndexBox voxels = box.part_in(geometry, block).voxels;
    if (rays && rays->pixels_meeting(voxels).count() == 0) continue;
    const auto misses = [&](const PlaceBins& place) { return place.slots_of(voxels).misses(place.bins()); };
    if (std::ranges::none_of(places, misses)) blocks.push_back(block);
  }
  return blocks;
}

}  // namespace dlvr
