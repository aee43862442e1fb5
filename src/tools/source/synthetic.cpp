#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

template <typename Source>
std::unique_ptr<VolumeSource> make(const Index3& shape, uint32_t timestep, uint32_t seed) {
  return std::make_unique<Source>(shape, timestep, seed);
}

}  // namespace

const std::map<std::string, SyntheticKind>& synthetic_kinds() {
  static const std::map<std::string, SyntheticKind> kinds{
      {"nova", {"density", make<Nova>}}, {"web", {"density", make<Web>}}, {"jet", {"velocity", make<Jet>}}};
  return kinds;
}

}  // namespace dlvr
