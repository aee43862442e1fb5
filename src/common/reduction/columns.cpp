#include "common/reduction/columns.h"

#include <cstring>
#include <utility>

#include "common/protocol/convert.h"
#include "common/reduction/sightlines.h"

namespace dlvr {
namespace {

const std::byte* take(size_t size, std::span<const std::byte>& bytes) {
  require_wire(bytes.size() >= size, "projection");
  return std::exchange(bytes, bytes.subspan(size)).data();
}

template <class Number>
Number read(const std::byte* bytes) {
  Number number{};
  std::memcpy(&number, bytes, sizeof number);
  return number;
}

double factor_of(const wire::Reduction& reduction) {
  const wire::Columns& columns = reduction.columns();
  if (columns.of() == wire::Columns::INTEGRAL && !columns.has_plane())
    return geometry_of(reduction, columns.tier()).spacing[columns.along()] * (1 << reduction.level());
  return columns.of() == wire::Columns::MIN ? -1 : 1;
}

}  // namespace

IndexBox picture_of(const wire::Reduction& reduction) {
  if (reduction.columns().has_plane()) return Sightlines(reduction, 0).window;
  return face_of(box_of(reduction, reduction.columns().tier()).voxels, reduction.columns().along());
}

void frame_columns(wire::Reduction& reduction, int axis, int32_t low, int32_t high) {
  for (int tier = 0; tier <= finest_tier(reduction); ++tier) {
    const Geometry geometry = geometry_of(reduction, tier);
    const IndexBox met = overlap(rescaled({{low, low, low}, {high, high, high}}, tier - reduction.columns().tier()),
                                 geometry.voxels_of(geometry.grid(), static_cast<Level>(reduction.level())));
    reduction.set_low(3 * tier + axis, met.low[axis]);
    reduction.set_high(3 * tier + axis, met.high[axis]);
  }
}

ColumnTotals::ColumnTotals(const wire::Reduction& reduction)
    : size_(picture_of(reduction).count()),
      factor_(factor_of(reduction)),
      sums_(takes_extremes(reduction.columns()) ? 0 : size_),
      weights_(reduction.columns().of() == wire::Columns::MEAN ? size_ : 0),
      extremes_(takes_extremes(reduction.columns()) ? size_ : 0, -HUGE_VAL) {}

[[gnu::flatten]] void ColumnTotals::add_packed(std::span<const std::byte> packed) {
  while (!packed.empty()) {
    const auto run = read<PixelRun>(take(sizeof(PixelRun), packed));
    require_wire(size_t{run.offset} + run.count <= size_, "run of pixels");
    const auto add_all = [&](auto& totals, auto add) {
      if (totals.empty()) return;
      const std::byte* const terms = take(sizeof(double) * run.count, packed);
      for (size_t n = 0; n < run.count; ++n) add(totals[run.offset + n], read<double>(terms + sizeof(double) * n));
    };
    const auto add_term = [](ReproducibleSum& sum, double term) { sum.add(ReproducibleSum::of(term)); };
    add_all(sums_, add_term);
    add_all(weights_, add_term);
    add_all(extremes_, [](double& extreme, double value) { extreme = std::max(extreme, value); });
  }
}

std::vector<double> ColumnTotals::values() const {
  std::vector<double> values(size(), NAN);
  for (size_t n = 0; n < values.size(); ++n) {
    if (!extremes_.empty()) {
      // Adding 0 turns -0 into 0. They are equal, so whichever came first has stayed.
      if (std::isfinite(extremes_[n])) values[n] = factor_ * extremes_[n] + 0.0;
    } else if (weights_.empty()) {
      values[n] = sums_[n].value() * factor_;
    } else if (const double weight = weights_[n].value(); weight != 0) {
      values[n] = sums_[n].value() / weight;
    }
  }
  return values;
}

}  // namespace dlvr
