#include "holder/reducing/column_patch.h"

#include <cfloat>
#include <cstring>
#include <utility>

#include "common/protocol/convert.h"
#include "common/tiles/tile_index.h"
#include "holder/reducing/sightline_kernel.h"
#include "holder/reducing/tile_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "holder/reducing/column_patch.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A lane is a column.
template <wire::Columns::Of kOf, class Doubles, class Lanes, class Mask>
HWY_INLINE void add_voxels(Doubles doubles, Lanes value, Lanes weight, Mask is_wanted, Lanes& total, Lanes& weights) {
  const Mask counts = hn::And(is_wanted, hn::Abs(value) <= hn::Set(doubles, FLT_MAX));
  if constexpr (kOf == wire::Columns::MAX) {
    total = hn::Max(total, hn::IfThenElse(counts, value * weight, total));
  } else {
    total += hn::IfThenElseZero(counts, value * weight);
    if constexpr (kOf == wire::Columns::MEAN) weights += hn::IfThenElseZero(counts, weight);
  }
}

// Neighbouring columns lie along x, or along y in a projection along x.
template <wire::Columns::Of kOf, bool kAlongX>
void add_columns(const ColumnPatch::Addition& rows) {
  const hn::CappedTag<double, kSumLanes> doubles;
  const hn::Rebind<float, decltype(doubles)> floats;
  const hn::Rebind<int32_t, decltype(doubles)> ints;
  const int lanes = static_cast<int>(hn::Lanes(doubles)), along = rows.along, beside = kAlongX ? 1 : 0;
  const int above = 3 - along - beside;
  const int64_t step = std::array{1, rows.tile.size(0), rows.tile.size(0) * rows.tile.size(1)}[along];
  const auto sign = hn::Set(doubles, rows.sign);
  Index3 at = rows.part.low;
  for (; at[above] < rows.part.high[above]; ++at[above]) {
    for (at[beside] = rows.part.low[beside]; at[beside] < rows.part.high[beside]; at[beside] += lanes) {
      const int left = rows.part.high[beside] - at[beside];
      const auto is_wanted = hn::FirstN(doubles, left);
      const auto places = hn::Min(hn::Iota(ints, 0), hn::Set(ints, left - 1)) * hn::Set(ints, rows.tile.size(0));
      const auto load = [&](const float* from) HWY_ATTR {
        return hn::PromoteTo(doubles, kAlongX ? hn::GatherIndex(floats, from, places) : hn::LoadU(floats, from));
      };
      Index3 column = at;
      column[along] = 0;
      const int64_t first = rows.face.offset(column);
      auto total = hn::LoadU(doubles, rows.totals + first);
      auto weights = kOf == wire::Columns::MEAN ? hn::LoadU(doubles, rows.total_weights + first) : sign;
      for (int64_t n = rows.tile.offset(at), end = n + step * rows.part.size(along); n < end; n += step)
        add_voxels<kOf>(doubles, load(rows.values + n), rows.weights ? load(rows.weights + n) : sign, is_wanted, total,
                        weights);
      hn::StoreU(total, doubles, rows.totals + first);
      if constexpr (kOf == wire::Columns::MEAN) hn::StoreU(weights, doubles, rows.total_weights + first);
    }
  }
}

template <bool kAlongX>
constexpr std::array kAdders{&add_columns<wire::Columns::INTEGRAL, kAlongX>, &add_columns<wire::Columns::MEAN, kAlongX>,
                             &add_columns<wire::Columns::MAX, kAlongX>, &add_columns<wire::Columns::MAX, kAlongX>};

void add_rows(const ColumnPatch::Addition& rows) { (rows.along == 0 ? kAdders<true> : kAdders<false>)[rows.of](rows); }

void copy_part(const IndexBox& part, const IndexBox& tile, const float* values, const IndexBox& layer, float* into) {
  const hn::CappedTag<float, kSumLanes> floats;
  const int lanes = static_cast<int>(hn::Lanes(floats)), rows = part.size(1), row = tile.size(0), pitch = layer.size(0);
  for (Index3 at = part.low; at[2] < part.high[2]; ++at[2]) {
    for (at[0] = part.low[0]; at[0] < part.high[0]; at[0] += lanes) {
      const auto is_wanted = hn::FirstN(floats, part.high[0] - at[0]);
      const float* from = values + tile.offset(at);
      float* to = into + layer.offset(at);
      for (int y = 0; y < rows; ++y, from += row, to += pitch)
        hn::BlendedStore(hn::LoadU(floats, from), is_wanted, floats, to);
    }
  }
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(add_rows);
HWY_EXPORT(copy_part);

}  // namespace

ColumnPatch::ColumnPatch(const wire::Reduction& reduction, int tier)
    : of_(reduction.columns().of()),
      along_(reduction.columns().along()),
      blank_(takes_extremes(reduction.columns()) ? -HUGE_VAL : 0),
      picture_(picture_of(reduction)) {
  require_wire(picture_.count() <= int64_t{kPartSide} * kPartSide, "projection");
  if (reduction.columns().has_plane()) {
    rays_.emplace(reduction, tier);
    return;
  }
  finer_by_ = tier - reduction.columns().tier();
  const Vec3 own = geometry_of(reduction, tier).spacing,
             pixel = geometry_of(reduction, reduction.columns().tier()).spacing;
  for (int axis = 0; axis < 3; ++axis) {
    if (axis == along_ || finer_by_ > 0) share_ *= own[axis] / pixel[axis];
  }
}

void ColumnPatch::begin(const IndexBox& voxels) {
  layer_ = voxels;
  ++layer_.high[0], ++layer_.high[1];  // Strides that are powers of two would crowd a few of the cache's sets.
  face_ = rays_ ? rays_->pixels_meeting(voxels) : face_of(voxels, along_);
  totals_.assign(face_.count() + kSumLanes, blank_);
  weights_.assign(of_ == wire::Columns::MEAN ? totals_.size() : 0, 0);
}

void ColumnPatch::add(const IndexBox& tile, const IndexBox& part, const float* values, const float* weights) {
  if (!rays_ || rays_->along == Vec3{}) return add_now(tile, part, values, weights);
  if (part.low[2] != filled_.low[2]) add_layer();
  if (filled_.count() == 0) {
    filled_ = part;
    layer_.low[2] = part.low[2], layer_.high[2] = part.high[2];
    layer_values_.resize(layer_.count() + kSumLanes);
    std::memset(layer_values_.data(), 0xFF, sizeof(float) * layer_values_.size());  // Which is no data.
    if (weights) layer_weights_.resize(layer_values_.size());
  }
  filled_ = enclosing(filled_, part);
  HWY_DYNAMIC_DISPATCH(copy_part)(part, tile, values, layer_, layer_values_.data());
  if (weights) HWY_DYNAMIC_DISPATCH(copy_part)(part, tile, weights, layer_, layer_weights_.data());
}

void ColumnPatch::end() {
  add_layer();
  if (finer_by_ != 0) move_to_picture_tier();
}

// A pixel takes in all the finer columns within it, or the coarser one that holds it.
void ColumnPatch::move_to_picture_tier() {
  const IndexBox met = rescaled(face_, -finer_by_), pixels = finer_by_ > 0 ? met : overlap(met, picture_);
  const IndexBox& finer = finer_by_ > 0 ? face_ : pixels;
  const int shift = std::abs(finer_by_);
  for (std::vector<double>* numbers : {&totals_, &weights_}) {
    if (numbers->empty()) continue;
    std::vector<double> moved(pixels.count(), blank_);
    for (int64_t n = 0; n < finer.count(); ++n) {
      const Index3 fine = finer.at(n), coarse{fine[0] >> shift, fine[1] >> shift, fine[2] >> shift};
      const double number = (*numbers)[finer_by_ > 0 ? n : face_.offset(coarse)];
      double& pixel = moved[finer_by_ > 0 ? pixels.offset(coarse) : n];
      pixel = blank_ == 0 ? pixel + number * share_ : std::max(pixel, number);
    }
    *numbers = std::move(moved);
  }
  face_ = pixels;
}

void ColumnPatch::add_layer() {
  if (filled_.count() == 0) return;
  add_now(layer_, std::exchange(filled_, {}), layer_values_.data(),
          layer_weights_.empty() ? nullptr : layer_weights_.data());
}

void ColumnPatch::add_now(const IndexBox& tile, const IndexBox& part, const float* values, const float* weights) {
  const double sign = of_ == wire::Columns::MIN ? -1 : 1;
  const Addition addition{tile, part, face_, of_, along_, values, weights, totals_.data(), weights_.data(), sign};
  if (rays_) return add_sightlines(*rays_, addition);
  HWY_DYNAMIC_DISPATCH(add_rows)(addition);
}

void ColumnPatch::scale(double values, double weights) {
  for (double& total : totals_) total = total * values * weights;
  for (double& weight : weights_) weight *= weights;
}

void ColumnPatch::append_to(std::string& packed) const {
  const auto is_blank = [this](int64_t n) { return totals_[n] == blank_ && (weights_.empty() || weights_[n] == 0); };
  const int width = face_.size(!rays_ && along_ == 0 ? 1 : 0);
  for (int64_t row = 0; row < face_.count(); row += width) {
    int64_t first = row, end = row + width;
    while (first < end && is_blank(first)) ++first;
    while (first < end && is_blank(end - 1)) --end;
    if (first == end) continue;
    const PixelRun run{static_cast<uint32_t>(picture_.offset(face_.at(first))), static_cast<uint32_t>(end - first)};
    packed.append(reinterpret_cast<const char*>(&run), sizeof run);
    for (const std::vector<double>* numbers : {&totals_, &weights_}) {
      if (!numbers->empty())
        packed.append(reinterpret_cast<const char*>(numbers->data() + first), sizeof(double) * run.count);
    }
  }
}

}  // namespace dlvr
#endif
