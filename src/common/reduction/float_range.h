// An expression's values are compared and saved as floats. This says when that would falsify a result.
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

// These throw a bad_input Fault.
void require_no_overflow(const std::string& expression, double largest);
void require_sound_thresholds(const std::string& expression, const Magnitudes& magnitudes,
                              const wire::Reduction& reduction, int field);
// For values that are to be saved, and have these unweighted sums.
void require_kept_by_floats(const std::string& expression, const Magnitudes& magnitudes, const BinSums& sums);

}  // namespace dlvr
