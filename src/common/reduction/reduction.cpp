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
  require_wire(axis.wraps().empty() || axis.wraps_size() == 3, "list of periodic axes");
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

double period_of(const wire::BinAxis& radii, const Geometry& geometry, int axis) {
  return !radii.wraps().empty() && radii.wraps(axis) ? geometry.shape[axis] * geometry.spacing[axis] : HUGE_VAL;
}

PlaceBins::PlaceBins(const Geometry& geometry, Level level, const wire::BinAxis& axis)
    : geometry_(geometry), level_(level), by_(axis.by()), thresholds_(axis.edges().begin(), axis.edges().end()) {
  thresholds_.back() = std::nextafter(thresholds_.back(), HUGE_VAL);
  if (by_ != wire::BinAxis::RADIUS) return;
  std::ranges::copy(axis.centre(), centre_.begin());
  for (int along = 0; along < 3; ++along) {
    periods_[along] = period_of(axis, geometry, along);
    // Far images of the centre would drown the voxels' places in rounding.
    if (std::abs(centre_[along] - geometry.origin[along]) > 2 * periods_[along])
      centre_[along] =
          geometry.origin[along] + std::remainder(centre_[along] - geometry.origin[along], periods_[along]);
  }
  std::ranges::transform(thresholds_, thresholds_.begin(), least_square_reaching);
}

double PlaceBins::offset(int axis, int32_t index) const {
  const double plain = voxel_centre(geometry_, level_, axis, index) - centre_[axis];
  const bool is_nearest = by_ != wire::BinAxis::RADIUS || std::abs(plain) <= periods_[axis] / 2;
  return is_nearest ? plain : std::remainder(plain, periods_[axis]);
}

double PlaceBins::part(int axis, int32_t index) const {
  const double apart = offset(axis, index);
  if (by_ == wire::BinAxis::RADIUS) return apart * apart;
  return axis == by_ ? apart : 0;
}

SlotRange PlaceBins::slots_of(const IndexBox& voxels) const {
  double least = 0, most = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const int32_t first = voxels.low[axis], last = voxels.high[axis] - 1;
    const double at_first = part(axis, first), at_last = part(axis, last);
    if (by_ != wire::BinAxis::RADIUS) {
      least += at_first;
      most += at_last;
      continue;
    }
    // Offsets rise with the index, except that they fall by a period halfway between two images of the centre.
    const double from = offset(axis, first), to = offset(axis, last), half = periods_[axis] / 2;
    const double span = voxel_centre(geometry_, level_, axis, last) - voxel_centre(geometry_, level_, axis, first);
    const bool passes_halfway = span - (to - from) > half;
    const bool passes_centre = passes_halfway ? from <= 0 || to >= 0 : from <= 0 && to >= 0;
    least += passes_centre ? 0 : std::min(at_first, at_last);
    most += passes_halfway ? half * half : std::max(at_first, at_last);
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
