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

// Which of one tier's voxels may count, going by their places alone.
class TierSieve {
 public:
  TierSieve(const wire::Reduction& reduction, int tier) : box_(box_of(reduction, tier)) {
    const Geometry geometry = geometry_of(reduction, tier);
    if (reduction.has_sphere()) places_.emplace_back(geometry, box_.level, reduction.sphere());
    for (const wire::BinAxis& axis : reduction.axes()) {
      if (axis.by() != wire::BinAxis::VALUE) places_.emplace_back(geometry, box_.level, axis);
    }
    if (reduction.columns().has_plane()) rays_.emplace(reduction, tier);
  }

  bool passes_some(const IndexBox& all) const {
    const IndexBox voxels = overlap(all, box_.voxels);
    if (is_empty(voxels) || (rays_ && rays_->pixels_meeting(voxels).count() == 0)) return false;
    return std::ranges::none_of(places_,
                                [&](const PlaceBins& place) { return place.slots_of(voxels).misses(place.bins()); });
  }

 private:
  LevelBox box_;
  std::vector<PlaceBins> places_;
  std::optional<Sightlines> rays_;
};

}  // namespace

void validate(const wire::Reduction& reduction) {
  const int fields = reduction.ranges_size();
  require_wire(wire::Reduction::Kind_IsValid(reduction.kind()), "kind");
  require_wire(reduction.level() >= 0 && reduction.level() <= kCoarsest, "level");
  const int finest = finest_tier(reduction);
  require_wire(reduction.low_size() == 3 * (finest + 1) && reduction.high_size() == reduction.low_size(), "box");
  require_wire(has_tier(from_wire(reduction.geometry()), finest), "tier");
  for (int tier = 0; tier <= finest; ++tier) {
    const LevelBox box = box_of(reduction, tier);
    const Geometry geometry = geometry_of(reduction, tier);
    require_wire(std::ranges::equal(box.voxels.low, box.voxels.high, std::less_equal()) &&
                     overlap(box.voxels, geometry.voxels_of(geometry.grid(), box.level)) == box.voxels,
                 "box");
  }
  require_wire(fields >= 1 && fields <= kMaxReducedFields && std::cmp_less(reduction.weight(), fields), "field");
  require_wire(reduction.formulas().empty() || reduction.formulas_size() == fields, "list of formulas");
  for (const wire::Formula& formula : reduction.formulas()) validate(formula, kMaxInputs);
  for (const wire::ValueRange& range : reduction.ranges())
    require_wire(range.low() >= -FLT_MAX && range.high() <= FLT_MAX, "range");
  for (const wire::BinAxis& axis : reduction.axes()) validate(axis, fields);
  require_wire(reduction.axes_size() <= kMaxBinAxes && bin_count(reduction) <= kMaxBins, "list of axes");
  const wire::Columns& columns = reduction.columns();
  require_wire(wire::Columns::Of_IsValid(columns.of()) && columns.along() >= 0 && columns.along() < 3, "projection");
  require_wire(columns.tier() >= 0 && columns.tier() <= finest, "tier");
  require_wire(!columns.has_plane() || Sightlines(reduction, finest).is_resolvable(), "plane");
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

Geometry geometry_of(const wire::Reduction& reduction, int tier) {
  return BlockTree(from_wire(reduction.geometry())).geometry(tier);
}

LevelBox box_of(const wire::Reduction& reduction, int tier) {
  LevelBox box{.level = static_cast<Level>(reduction.level()), .tier = tier};
  for (int axis = 0; axis < 3; ++axis) {
    box.voxels.low[axis] = reduction.low(3 * tier + axis);
    box.voxels.high[axis] = reduction.high(3 * tier + axis);
  }
  return box;
}

Box bounds_of(const wire::Reduction& reduction) {
  return box_of(reduction, finest_tier(reduction)).bounds(geometry_of(reduction, finest_tier(reduction)));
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

std::vector<BlockId> blocks_to_reduce(const wire::Reduction& reduction, const BlockTree& tree) {
  std::vector<TierSieve> sieves;
  for (int tier = 0; tier <= tree.finest_tier(); ++tier) sieves.emplace_back(reduction, tier);
  const LevelBox box = box_of(reduction, 0);
  const IndexBox roots = tree.is_uniform() ? box.blocks(tree.geometry()) : tree.geometry().grid();
  std::vector<BlockId> blocks;
  tree.for_each_leaf_in(0, roots, [&](BlockId id, const TreeBox& leaf) {
    if (sieves[leaf.tier].passes_some(tree.voxels_of(leaf, box.level))) blocks.push_back(id);
  });
  return blocks;
}

}  // namespace dlvr
