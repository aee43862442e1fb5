#include "common/reduction/columns.h"

#include <cstring>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

template <class Number>
Number take(std::span<const std::byte>& bytes) {
  Number number{};
  require_wire(bytes.size() >= sizeof number, "projection");
  std::memcpy(&number, bytes.data(), sizeof number);
  bytes = bytes.subspan(sizeof number);
  return number;
}

}  // namespace

ColumnTotals::ColumnTotals(const wire::Reduction& reduction)
    : geometry_(from_wire(reduction.geometry())),
      box_(box_of(reduction)),
      columns_(reduction.columns()),
      face_(face_of(box_.voxels, columns_.along())),
      sums_(takes_extremes(columns_) ? 0 : size()),
      weights_(columns_.of() == wire::Columns::MEAN ? size() : 0),
      extremes_(takes_extremes(columns_) ? size() : 0, -HUGE_VAL) {}

void ColumnTotals::add_packed(std::span<const std::byte> packed) {
  require_wire(!packed.empty(), "projection");
  while (!packed.empty()) {
    const auto block = take<uint64_t>(packed);
    require_wire(block < geometry_.block_count(), "block");
    const IndexBox part = face_of(box_.part_in(geometry_, block).voxels, columns_.along());
    const auto add_all = [&](auto& totals, auto add) {
      for (int z = part.low[2]; z < part.high[2] && !totals.empty(); ++z) {
        for (int y = part.low[1]; y < part.high[1]; ++y) {
          for (int x = part.low[0]; x < part.high[0]; ++x) add(totals[face_.offset({x, y, z})], take<double>(packed));
        }
      }
    };
    const auto add_term = [](ReproducibleSum& sum, double term) { sum.add(ReproducibleSum::of(term)); };
    add_all(sums_, add_term);
    add_all(weights_, add_term);
    add_all(extremes_, [](double& extreme, double value) { extreme = std::max(extreme, value); });
  }
}

std::vector<double> ColumnTotals::values() const {
  const double length = geometry_.spacing[columns_.along()] * (1 << box_.level);
  const double sign = columns_.of() == wire::Columns::MIN ? -1 : 1;
  std::vector<double> values(size(), NAN);
  for (size_t n = 0; n < values.size(); ++n) {
    if (!extremes_.empty()) {
      // Adding 0 turns -0 into 0. They are equal, so whichever came first has stayed.
      if (std::isfinite(extremes_[n])) values[n] = sign * extremes_[n] + 0.0;
    } else if (weights_.empty()) {
      values[n] = sums_[n].value() * length;
    } else if (const double weight = weights_[n].value(); weight != 0) {
      values[n] = sums_[n].value() / weight;
    }
  }
  return values;
}

}  // namespace dlvr
