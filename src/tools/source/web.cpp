#include "common/base/check.h"
#include "tools/source/synthetic.h"

// clang-format off
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tools/source/web.cpp"
#include <hwy/foreach_target.h>
#include "tools/source/noise-inl.h"
// clang-format on

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

// Three smooth fields are each zero on a sheet. Two sheets cross in a filament, and three in a knot.
Floats density(Floats x, Floats y, Floats z, float growth, float finest, uint32_t seed) {
  const auto distance_squared = [&](uint32_t sheet) HWY_ATTR {
    const Floats field = turbulence(all(0.6F) * x, all(0.6F) * y, all(0.6F) * z, 5, 11, seed + 100 * sheet);
    return field * field;
  };
  const auto profile = [](Floats squared, float width) HWY_ATTR {
    const Floats falloff = all(1) + squared * all(1 / (width * width));
    return all(1) / (falloff * falloff);
  };
  const Floats a = distance_squared(1), b = distance_squared(2), c = distance_squared(3);
  const Floats clumps = turbulence(all(0.6F) * x, all(0.6F) * y, all(0.6F) * z, 9, finest, seed);
  const Floats structure = profile(a, 0.04F) + all(30) * profile(a + b, 0.03F) + all(900) * profile(a + b + c, 0.03F);
  return (all(0.1F) + all(growth) * structure) * exp(all(1.5F) * clumps);
}

void generate_web(const Index3& shape, uint32_t timestep, uint32_t seed, const IndexBox& box, float* out) {
  const float growth = 1 + 0.02F * static_cast<float>(timestep % 120), finest = finest_frequency(shape);
  fill_box(shape, box, out,
           [&](Floats x, Floats y, Floats z) HWY_ATTR { return density(x, y, z, growth, finest, 1000 * seed); });
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(generate_web);

void Web::read(const IndexBox& box, std::span<float> values) const {
  DLVR_CHECK(std::ssize(values) == box.count());
  HWY_DYNAMIC_DISPATCH(generate_web)(shape_, timestep_, seed_, box, values.data());
}

}  // namespace dlvr
#endif
