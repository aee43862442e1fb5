#pragma once

#include <map>
#include <memory>
#include <string>

#include "source/source.h"

namespace dlvr {

struct SyntheticKind {
  std::string field;
  std::unique_ptr<VolumeSource> (*make_source)(const Index3& shape, uint32_t timestep, uint32_t seed);
};

// The volumes that `dlvr synth` can make, by name.
const std::map<std::string, SyntheticKind>& synthetic_kinds();

}  // namespace dlvr
