#include "common/base/check.h"
#include "tools/source/synthetic.h"

// clang-format off
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tools/source/jet.cpp"
#include <hwy/foreach_target.h>
#include "tools/source/noise-inl.h"
// clang-format on

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

Floats velocity(Floats x, Floats y, Floats z, float spread, float finest, uint32_t seed) {
  const Floats sway = turbulence(all(0.6F) * x, all(0.6F) * y, all(0.6F) * z, 4, 20, seed + 100);
  const Floats eddies = turbulence(all(0.6F) * x, all(0.6F) * y, all(0.6F) * z, 12, finest, seed);
  const Floats off_axis = hn::Sqrt(y * y + z * z) / (all(0.08F) + all(spread) * (x + all(1))) + all(0.5F) * sway;
  const Floats mean_flow = all(1.4F) * bump(off_axis) - all(0.4F) * bump((off_axis - all(1.9F)) * all(1.5F));
  return mean_flow + (all(0.02F) + all(0.6F) * bump(off_axis - all(1.1F))) * eddies;
}

void generate_jet(const Index3& shape, uint32_t timestep, uint32_t seed, const IndexBox& box, float* out) {
  const float spread = 0.14F + 0.001F * static_cast<float>(timestep % 120), finest = finest_frequency(shape);
  fill_box(shape, box, out,
           [&](Floats x, Floats y, Floats z) HWY_ATTR { return velocity(x, y, z, spread, finest, 1000 * seed); });
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(generate_jet);

void Jet::read(const IndexBox& box, std::span<float> values) const {
  DLVR_CHECK(std::ssize(values) == box.count());
  HWY_DYNAMIC_DISPATCH(generate_jet)(shape_, timestep_, seed_, box, values.data());
}

}  // namespace dlvr
#endif
