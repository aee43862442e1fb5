#include "render/work.h"

#include "volume/effort.h"

namespace dlvr {

Work& Work::operator+=(const Work& more) {
  rays += more.rays;
  crossings += more.crossings;
  samples += more.samples;
  spread_effort += more.spread_effort;
  pieces += more.pieces;
  exact_steps += more.exact_steps;
  return *this;
}

double Work::effort() const {
  return kEffortPerSceneRay * rays + kEffortPerRay * crossings + kEffortPerClearStep * samples + spread_effort +
         (1 - kEffortPerClearStep) * pieces + kEffortPerExactStep * exact_steps;
}

}  // namespace dlvr
