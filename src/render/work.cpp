#include "render/work.h"

#include "volume/effort.h"

namespace dlvr {

Work& Work::operator+=(const Work& more) {
  rays += more.rays;
  crossings += more.crossings;
  planned += more.planned;
  near_samples += more.near_samples;
  far_samples += more.far_samples;
  pieces += more.pieces;
  blended += more.blended;
  exact_steps += more.exact_steps;
  return *this;
}

double Work::effort() const {
  return kEffortPerRay * crossings + kEffortPerClearStep * (near_samples + far_samples) +
         (1 - kEffortPerClearStep) * blended;
}

}  // namespace dlvr
