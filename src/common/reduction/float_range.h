// An expression's values are rounded to floats. This says when that would falsify a result, and avoids it if it can.
#pragma once

#include "common/reduction/totals.h"

namespace dlvr {

// Of an expression's finite values other than 0, before they are rounded.
struct Magnitudes {
  void include(const Magnitudes& other) {
    smallest = std::min(smallest, other.smallest);
    largest = std::max(largest, other.largest);
  }

  double smallest = HUGE_VAL, largest = 0;
};

// Whether the field has a bound or an edge so near to 0 that rounding may decide which voxels count. If so, its
// magnitudes are those of the whole box, and otherwise those of the voxels that count.
bool has_tiny_threshold(const wire::Reduction& reduction, int field);

// Whether a bin's sums could be changed by the field's values below float32's range.
bool has_faint_bin(const wire::Reduction& reduction, const Totals& totals, int field);

// Powers of two that lift a reduction's faint values and weights into float32's range, so that a second pass sums them
// as well as any others. They change no other bit.
class Magnification {
 public:
  Magnification() = default;
  // The magnitudes are by field, from a pass without it.
  Magnification(const wire::Reduction& reduction, std::span<const Magnitudes> magnitudes);

  bool helps() const { return values != 1 || weights != 1; }
  wire::Reduction applied_to(wire::Reduction reduction) const;

  double values = 1, weights = 1;
};

// These throw a bad_input Fault.
void require_no_overflow(const std::string& expression, double largest);
// `totals` is null for a picture. Faint bins and pixels are left to a Magnification.
void require_harmless_underflow(const std::string& expression, const Magnitudes& magnitudes,
                                const wire::Reduction& reduction, int field, const Totals* totals);

}  // namespace dlvr
