#include "holder/reducing/block_reducer.h"

#include <cfloat>

#include "common/protocol/convert.h"
#include "common/volume/tree_box.h"
#include "holder/reducing/evaluator.h"

namespace dlvr {
namespace {

constexpr size_t kStepsPerPace = 256;  // Of a formula, for one tile.
constexpr size_t kCellsPerBin = 4, kMostBinsWithCells = 4096;
// A tile that meets no more bins is summed once for each, in vectors. Otherwise its voxels go to theirs one by one.
constexpr int kFewBins = 10;

int bins_of(const PlaceBins& axis) { return axis.bins(); }
int bins_of(const ValueBins& axis) { return axis.bins; }
int bins_of(const std::variant<PlaceBins, ValueBins>& axis) {
  return std::visit([](const auto& any) { return bins_of(any); }, axis);
}

void leave_out_around(const IndexBox& part, const IndexBox& tile, float* values) {
  const int64_t count = tile.count();
  for (int64_t axis = 0, stride = 1; axis < 3; stride *= tile.size(static_cast<int>(axis++))) {
    const int64_t period = stride * (tile.high[axis] - tile.low[axis]);
    for (int at = tile.low[axis]; at < tile.high[axis]; ++at) {
      if (at >= part.low[axis] && at < part.high[axis]) continue;
      for (int64_t n = (at - tile.low[axis]) * stride; n < count; n += period) std::fill_n(values + n, stride, NAN);
    }
  }
}

}  // namespace

TierPlan::TierPlan(const wire::Reduction& reduction, int tier)
    : geometry(geometry_of(reduction, tier)), box(box_of(reduction, tier)), voxel_volume(voxel_share(geometry, tier)) {
  if (reduction.has_columns()) columns.emplace(reduction, tier);
  if (reduction.has_sphere()) axes.emplace_back(PlaceBins(geometry, box.level, reduction.sphere()));
  for (const wire::BinAxis& axis : reduction.axes()) {
    if (axis.by() == wire::BinAxis::VALUE) {
      axes.emplace_back(ValueBins(axis));
    } else {
      axes.emplace_back(PlaceBins(geometry, box.level, axis));
    }
  }
}

ReductionPlan::ReductionPlan(const wire::Reduction& reduction, BlockTree leaves)
    : tree((validate(reduction), std::move(leaves))),
      level(static_cast<Level>(reduction.level())),
      formulas(reduction.formulas().begin(), reduction.formulas().end()),
      inputs(input_count(reduction)),
      bins(bin_count(reduction)),
      with_moments(reduction.kind() != wire::Reduction::COUNTS),
      with_places(reduction.kind() == wire::Reduction::MOMENTS && reduction.axes().empty()) {
  for (const wire::ValueRange& range : reduction.ranges()) ranges.push_back({range.low(), range.high()});
  for (int field = 0; field < reduction.ranges_size(); ++field) {
    if (reduction.formulas().empty()) formulas.push_back(bare_formula(field));
    with_tiny_threshold.push_back(has_tiny_threshold(reduction, field));
    is_bare.push_back(bare_input(formulas[field]).has_value());
    is_plain &= bare_input(formulas[field]) == field;
  }
  if (reduction.has_weight()) weight = reduction.weight();
  require_wire(tree.geometry() == from_wire(reduction.geometry()) && tree.finest_tier() <= finest_tier(reduction),
               "tree");
  for (int tier = 0; tier <= tree.finest_tier(); ++tier) tiers.emplace_back(reduction, tier);
  if (reduction.kind() == wire::Reduction::EXTREMES) found = {reduction.found().low(), reduction.found().high()};
}

IndexBox ReductionPlan::voxels_of(BlockId leaf) const {
  return overlap(tree.voxels_of(tree.leaf(leaf), level), tier_of(leaf).box.voxels);
}

struct BlockReducer::Scratch {
  std::array<TileArray<float>, kMaxReducedFields> fields;
  TileArray<int32_t> slots, bins;
  std::array<TileArray<float>, kMaxInputs> inputs;
  std::array<std::array<double, kMaxTileSide * kMaxTileSide * kMaxTileSide + kLongestRun>, kMaxReducedFields> unrounded;
};

BlockReducer::BlockReducer(const ReductionPlan& plan)
    : plan_(plan),
      scratch_(std::make_unique_for_overwrite<Scratch>()),
      cells_per_bin_(plan.bins <= kMostBinsWithCells ? kCellsPerBin : 1),
      counts_((plan.bins + 1) * cells_per_bin_),
      weights_(plan.weight ? counts_.size() : 0),
      moments_(plan.with_moments ? counts_.size() : 0),
      used_cells_(counts_.size()) {
  if (!plan.found) return;
  lowest_.value = plan.found->low;
  highest_.value = -plan.found->high;
}

BlockReducer::~BlockReducer() = default;

std::optional<BlockReducer::Slots> BlockReducer::slots_of(const TierPlan& tier, const IndexBox& part,
                                                          std::span<const TileSet> inputs, size_t tile) const {
  if (part.count() == 0 || (tier.columns && !tier.columns->sees(part))) return std::nullopt;
  std::array<TileRange, kMaxReducedFields> ranges{};
  for (size_t field = 0; field < plan_.ranges.size(); ++field) {
    const std::optional<int> input = bare_input(plan_.formulas[field]);
    const TileRange held = input ? inputs[*input].index().entries()[tile].range : TileRange{-FLT_MAX, FLT_MAX};
    const TileRange wanted = plan_.ranges[field];
    ranges[field] = {std::max(wanted.low, held.low), std::min(wanted.high, held.high)};
    if (ranges[field].low > ranges[field].high) return std::nullopt;
  }
  if (plan_.found && ranges[0].low >= lowest_.value && -ranges[0].high >= highest_.value) return std::nullopt;
  Slots slots;
  for (size_t n = 0; n < tier.axes.size(); ++n) {
    const auto* by_value = std::get_if<ValueBins>(&tier.axes[n]);
    slots[n] =
        by_value ? by_value->slots_of(ranges[by_value->field]) : std::get<PlaceBins>(tier.axes[n]).slots_of(part);
    if (slots[n].misses(bins_of(tier.axes[n]))) return std::nullopt;
  }
  return slots;
}

std::vector<bool> BlockReducer::choose(BlockId block, std::span<const TileSet> inputs) const {
  const TileGrid& grid = inputs[0].index().grid();
  const IndexBox own = plan_.voxels_of(block);
  std::vector<bool> chosen(grid.size());
  for (size_t tile = 0; tile < grid.size(); ++tile)
    chosen[tile] =
        slots_of(plan_.tier_of(block), overlap(grid.voxels_of(grid.tiles().at(tile)), own), inputs, tile).has_value();
  return chosen;
}

void BlockReducer::reduce(BlockId block, std::span<const TileSet> inputs, const std::vector<bool>& chosen,
                          const std::function<void()>& pace, bool is_first, bool is_last) {
  const TileGrid& grid = inputs[0].index().grid();
  own_ = plan_.voxels_of(block);
  if (std::exchange(tier_, &plan_.tier_of(block)) != &plan_.tier_of(block)) patch_ = tier_->columns;
  if (patch_ && is_first) patch_->begin(own_);
  if (is_first) faint_patches_.clear();
  for (size_t tile = 0, steps = 0; tile < grid.size(); ++tile) {
    const IndexBox voxels = grid.voxels_of(grid.tiles().at(tile)), part = overlap(voxels, own_);
    const std::optional<Slots> slots = chosen[tile] ? slots_of(*tier_, part, inputs, tile) : std::nullopt;
    if (!slots) continue;
    for (size_t input = 0; input < inputs.size(); ++input) {
      inputs[input].decode_exactly(tile, (plan_.is_plain ? scratch_->fields[input] : scratch_->inputs[input]).data());
    }
    if (!plan_.is_plain) derive_fields(voxels);
    for (const wire::Formula& formula : plan_.formulas) steps += formula.steps_size();
    if (steps >= kStepsPerPace) {
      pace();
      steps = 0;
    }
    reduce_tile(voxels, part, *slots);
  }
  if (!patch_ || !is_last) return;
  patch_->end();
  for (auto& [scales, patch] : faint_patches_) {
    patch.end();
    patch.scale(scales.first, scales.second);
  }
}

void BlockReducer::append_to(std::string& packed) const {
  patch_->append_to(packed);
  for (const auto& [scales, patch] : faint_patches_) patch.append_to(packed);
}

void BlockReducer::derive_fields(const IndexBox& tile) {
  std::array<const float*, kMaxInputs> inputs{};
  std::ranges::transform(scratch_->inputs, inputs.begin(), [](const auto& values) { return values.data(); });
  for (size_t field = 0; field < plan_.formulas.size(); ++field) {
    float* const values = scratch_->fields[field].data();
    if (const std::optional<int> input = bare_input(plan_.formulas[field])) {
      std::copy_n(inputs[*input], tile.count(), values);
    } else {
      evaluate(plan_.formulas[field], tier_->geometry, {plan_.level, tile}, inputs, values,
               scratch_->unrounded[field].data());
    }
  }
}

void BlockReducer::reduce_tile(const IndexBox& tile, const IndexBox& part, const Slots& slots) {
  auto& [fields, voxel_slots, voxel_bins, inputs, unrounded] = *scratch_;
  float* const values = fields[0].data();
  const auto voxels = static_cast<int>(tile.count()), count = (voxels + kSumLanes - 1) / kSumLanes * kSumLanes;
  leave_out_around(part, tile, values);
  for (size_t field = 0; field < plan_.ranges.size(); ++field) {
    std::fill(&fields[field][voxels], &fields[field][count], NAN);
    const TileRange range = plan_.ranges[field];
    if (field > 0 || range.low > -FLT_MAX || range.high < FLT_MAX)
      leave_out_beyond(range, fields[field].data(), count, values);
  }

  // The bins that the tile may meet are `rows` runs of `length`, which lie `stride` apart.
  int first = 0, rows = 1, length = 1, stride = 1;
  const auto axes_slots = std::span(slots).first(tier_->axes.size());
  const bool is_mixed = std::ranges::any_of(axes_slots, [](SlotRange range) { return range.first != range.last; });
  if (is_mixed) std::fill_n(voxel_bins.data(), count, 0);
  for (size_t n = 0; n < tier_->axes.size(); ++n) {
    const int bins = bins_of(tier_->axes[n]), low = std::max(slots[n].first, 1), high = std::min(slots[n].last, bins);
    first = first * bins + low - 1;
    rows = std::exchange(length, high - low + 1);
    stride = bins;
    if (!is_mixed) continue;
    if (const auto* by_value = std::get_if<ValueBins>(&tier_->axes[n])) {
      find_slots(*by_value, slots[n], fields[by_value->field].data(), count, voxel_slots.data());
    } else {
      find_slots(std::get<PlaceBins>(tier_->axes[n]), slots[n], tile, voxel_slots.data());
      std::fill(&voxel_slots[voxels], &voxel_slots[count], 0);
    }
    refine_bins(voxel_slots.data(), bins, count, voxel_bins.data(), values);
  }

  // The extremes for an automatic range are those of the floats, by which voxels go to their bins.
  if (const bool has_faint = !plan_.is_plain && note_magnitudes(tile, part, count); has_faint && !plan_.found) {
    if (patch_) {
      project_faint_voxels(tile, part);
    } else {
      bin_faint_voxels(tile, is_mixed ? voxel_bins.data() : nullptr, first);
    }
  }

  const TileSummands summands{values, plan_.weight ? fields[*plan_.weight].data() : nullptr, count, plan_.with_moments};
  if (patch_) return patch_->add(tile, part, values, summands.weights);
  if (rows * length > kFewBins) {
    if (plan_.weight) return plan_.with_moments ? scatter<true, true>(summands) : scatter<true, false>(summands);
    return plan_.with_moments ? scatter<false, true>(summands) : scatter<false, false>(summands);
  }
  for (int n = 0; n < rows * length; ++n) {
    const int bin = first + n / length * stride + n % length;
    const BinSums sums = sum_tile(summands, rows * length > 1 ? voxel_bins.data() : nullptr, bin);
    if (sums.count == 0) continue;
    add(bin, sums);
    if (plan_.with_places || plan_.found) note_extremes(tile, sums);
  }
}

// Tells whether any value or weight lies below float32's range.
bool BlockReducer::note_magnitudes(const IndexBox& tile, const IndexBox& part, int count) {
  bool has_faint = false;
  for (size_t field = 0; field < plan_.formulas.size(); ++field) {
    if (plan_.is_bare[field]) continue;
    float* mask = scratch_->fields[0].data();
    if (plan_.with_tiny_threshold[field]) {
      mask = scratch_->inputs[0].data();  // Which is no longer needed.
      std::fill_n(mask, count, 0);
      leave_out_around(part, tile, mask);
    }
    const Magnitudes found = magnitudes_of(scratch_->unrounded[field].data(), mask, count);
    magnitudes_[field].include(found);
    has_faint |= found.smallest < FLT_MIN && (field == 0 || field == plan_.weight);
  }
  return has_faint;
}

std::pair<Lifted, Lifted> BlockReducer::value_and_weight(int voxel) const {
  const auto of = [&](size_t field) {
    return Lifted(plan_.is_bare[field] ? scratch_->fields[field][voxel] : scratch_->unrounded[field][voxel]);
  };
  return {of(0), plan_.weight ? of(*plan_.weight) : Lifted(1)};
}

// These two take the voxels that they add out of the tile.
void BlockReducer::bin_faint_voxels(const IndexBox& tile, const int32_t* bins, int only_bin) {
  TileArray<float>& values = scratch_->fields[0];
  for (int n = 0; n < tile.count(); ++n) {
    if (!std::isfinite(values[n])) continue;
    const auto [lifted, lifted_weight] = value_and_weight(n);
    if (lifted.scale == 1 && lifted_weight.scale == 1) continue;
    const double value = lifted.value(), weight = lifted_weight.value();
    add(bins ? bins[n] : only_bin, {1, weight, weight * value, weight * value * value, value, value});
    values[n] = NAN;
    if (!plan_.with_places) continue;
    if (value <= lowest_.value) lowest_.lower_to({value + 0.0, tile.at(n), tier_->box.tier});
    if (-value <= highest_.value) highest_.lower_to({0 - value, tile.at(n), tier_->box.tier});
  }
}

void BlockReducer::project_faint_voxels(const IndexBox& tile, const IndexBox& part) {
  TileArray<float>&values = scratch_->fields[0], &digits = scratch_->inputs[0], &weight_digits = scratch_->inputs[1];
  while (true) {
    std::optional<std::pair<double, double>> scales;
    digits.fill(NAN);
    for (int n = 0; n < tile.count(); ++n) {
      if (!std::isfinite(values[n])) continue;
      const auto [value, weight] = value_and_weight(n);
      const std::pair own(value.scale, weight.scale);
      if (own == std::pair(1.0, 1.0) || own != scales.value_or(own)) continue;
      scales = own;
      digits[n] = value.digits;
      weight_digits[n] = weight.digits;
      values[n] = NAN;
    }
    if (!scales) return;
    const auto [place, is_new] = faint_patches_.try_emplace(*scales, *tier_->columns);
    if (is_new) place->second.begin(own_);
    place->second.add(tile, part, digits.data(), plan_.weight ? weight_digits.data() : nullptr);
  }
}

void BlockReducer::add(size_t bin, const BinSums& sums) {
  const size_t cell = bin * cells_per_bin_;
  if (counts_[cell] == 0) used_cells_[used_count_++] = cell;
  counts_[cell] += sums.count;
  if (plan_.weight) weights_[cell].add(sums.weights);
  if (plan_.with_moments) moments_[cell].add(sums.values, sums.squares, sums.low, sums.high);
}

template <bool kWeighted, bool kMoments>
void BlockReducer::scatter(const TileSummands& tile) {
  // A load may have to wait until the places of all earlier stores are known, so a few cells are looked up first.
  constexpr int kAtOnce = 8;
  int32_t* const cells = scratch_->bins.data();
  find_cells(tile, static_cast<int>(cells_per_bin_), static_cast<int32_t>(plan_.bins), cells);
  uint32_t* const counts = counts_.data();
  CompensatedSum* const weights = weights_.data();
  Moments* const all_moments = moments_.data();
  uint32_t* used = used_cells_.data() + used_count_;
  for (int start = 0; start < tile.count; start += kAtOnce) {
    std::array<size_t, kAtOnce> some{};
#pragma GCC unroll 8
    for (int n = 0; n < kAtOnce; ++n) some[n] = static_cast<uint32_t>(cells[start + n]);
#pragma GCC unroll 8
    for (int n = 0; n < kAtOnce; ++n) {
      const size_t cell = some[n];
      if (++counts[cell] == 1) [[unlikely]]
        *used++ = cell;
      const float value = tile.values[start + n];
      const double weight = kWeighted ? tile.weights[start + n] : 1;
      if constexpr (kWeighted) weights[cell].add(weight);
      if constexpr (kMoments) all_moments[cell].add(weight * value, weight * value * value, value, value);
    }
  }
  used_count_ = used - used_cells_.data();
}

void BlockReducer::note_extremes(const IndexBox& tile, const BinSums& sums) {
  const int tier = tier_->box.tier;
  const TileArray<float>& values = scratch_->fields[0];
  const auto note = [&](Extreme& extreme, double value, double ranked) {
    if (extreme.is_below({ranked, tile.low, tier})) return;
    extreme.lower_to({ranked + 0.0, tile.at(std::ranges::find(values, value) - values.begin()), tier});
  };
  note(lowest_, sums.low, sums.low);
  note(highest_, sums.high, -sums.high);
}

void BlockReducer::move_into(Totals& totals) {
  for (const uint32_t used : std::span(used_cells_).first(std::exchange(used_count_, 0))) {
    if (counts_[used] == 0) continue;
    const size_t bin = used / cells_per_bin_;
    BinSums sums;
    for (size_t cell = bin * cells_per_bin_; cell < (bin + 1) * cells_per_bin_; ++cell) {
      sums.count += std::exchange(counts_[cell], 0);
      if (plan_.weight) sums.weights += std::exchange(weights_[cell], {}).sum;
      if (!plan_.with_moments) continue;
      const Moments moments = std::exchange(moments_[cell], {});
      sums.values += moments.values.sum;
      sums.squares += moments.squares.sum;
      sums.low = std::min(sums.low, moments.low);
      sums.high = std::max(sums.high, moments.high);
    }
    sums.volume = static_cast<double>(sums.count);
    for (double* sum : {&sums.volume, &sums.weights, &sums.values, &sums.squares}) *sum *= tier_->voxel_volume;
    if (bin < plan_.bins) totals.add(bin, sums);
  }
  totals.lowest.lower_to(lowest_);
  totals.highest.lower_to(highest_);
}

}  // namespace dlvr
