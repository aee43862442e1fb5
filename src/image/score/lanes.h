#pragma once

#include <cmath>

namespace dlvr {

// Four floats with arithmetic lane by lane, which every processor that we run on does in one instruction.
using Float4 = float __attribute__((vector_size(16)));

using Int4 = int __attribute__((vector_size(16)));

// The lanes must fit an int.
inline Int4 whole_parts(Float4 x) { return __builtin_convertvector(x, Int4); }

// Both give `b` for a NaN.
inline Float4 larger(Float4 a, Float4 b) { return a > b ? a : b; }
inline Float4 smaller(Float4 a, Float4 b) { return a < b ? a : b; }

inline float sum_of(Float4 x) { return x[0] + x[1] + x[2] + x[3]; }

// Of the first three lanes: red, green and blue.
inline float colour_sum(Float4 x) { return x[0] + x[1] + x[2]; }
inline float colour_length(Float4 x) { return std::sqrt(colour_sum(x * x)); }

inline Float4 square_roots(Float4 x) {
  return Float4{std::sqrt(x[0]), std::sqrt(x[1]), std::sqrt(x[2]), std::sqrt(x[3])};
}

inline Float4 clamp_to_unit(Float4 x) { return smaller(larger(x, Float4{}), Float4{} + 1); }

}  // namespace dlvr
