#include "common/base/check.h"
#include "tools/source/synthetic.h"

// clang-format off
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tools/source/nova.cpp"
#include <hwy/foreach_target.h>
#include "tools/source/noise-inl.h"
// clang-format on

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

// The position runs from -1 to 1 across the volume.
Floats density(Floats px, Floats py, Floats pz, float shock_radius, float finest, uint32_t seed) {
  const Floats shock_at = all(shock_radius);
  const Floats radius = hn::Sqrt(px * px + py * py + pz * pz) / shock_at + all(1e-6F);
  const Floats x = all(0.6F) * px / shock_at, y = all(0.6F) * py / shock_at, z = all(0.6F) * pz / shock_at;
  const Floats eddies = turbulence(x, y, z, 8, finest, seed);
  const Floats lobes = turbulence(x / radius, y / radius, z / radius, 2.5F, 6, seed + 100);
  const Floats fingers = turbulence(x / radius, y / radius, z / radius, 12, 60, seed + 200);

  const Floats r = radius * (all(1) + all(0.10F) * lobes);
  const Floats wind = all(0.002F) / hn::Max(r * r, all(0.5F));
  const Floats shock = all(0.12F) * bump((r - all(1) + all(0.006F) * eddies) / all(0.007F));
  const Floats tips = all(0.52F) + all(0.30F) * hn::Max(fingers, all(0)) + all(0.05F) * eddies;
  const Floats ejecta = all(2.5F) * bump((r - tips) / all(0.022F)) * exp(all(3) * fingers + all(2) * eddies);
  const Floats interior = all(0.02F) * bump(r * r / all(0.3F)) * exp(all(4.5F) * eddies);
  const Floats core = all(900) * exp(hn::Neg(radius) / all(0.022F) + all(2.5F) * eddies);
  return wind + shock + ejecta + interior + core;
}

void generate_nova(const Index3& shape, uint32_t timestep, uint32_t seed, const IndexBox& box, float* out) {
  const float shock_radius = 0.72F + 0.002F * static_cast<float>(timestep % 120);
  const float finest = finest_frequency(shape);
  fill_box(shape, box, out,
           [&](Floats x, Floats y, Floats z) HWY_ATTR { return density(x, y, z, shock_radius, finest, 1000 * seed); });
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(generate_nova);

void Nova::read(const IndexBox& box, std::span<float> values) const {
  DLVR_CHECK(std::ssize(values) == box.count());
  HWY_DYNAMIC_DISPATCH(generate_nova)(shape_, timestep_, seed_, box, values.data());
}

}  // namespace dlvr
#endif
