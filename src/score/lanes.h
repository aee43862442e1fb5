#pragma once

namespace dlvr {

// Four floats with arithmetic lane by lane, which every processor that we run on does in one instruction.
using Float4 = float __attribute__((vector_size(16)));

inline Float4 clamp_to_unit(Float4 x) {
  x = x > 0 ? x : 0;
  return x < 1 ? x : 1;
}

}  // namespace dlvr
