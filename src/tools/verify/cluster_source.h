#pragma once

#include <memory>

#include "common/protocol/dataset.h"
#include "tools/client/access.h"
#include "tools/source/source.h"
#include "tools/verify/manifest_checks.h"

namespace dlvr {

// These throw the gateway's refusal as a Fault.
DatasetState describe_dataset(const Access& access, const std::string& name);
KnownHolders known_holders(const Access& access, const std::string& dataset);
// Whether the datasets that a frame names now have other voxels than it was drawn from.
bool has_other_data(const Access& access, const FrameRequest& drawn);

LeafTree tree_of(const Access& access, const Dataset& dataset, uint32_t timestep);

// A saved timestep, read back block by block through the public API. It keeps the last used, up to `memory_bytes`.
std::unique_ptr<VolumeSource> read_back(const Access& access, const Dataset& dataset, uint32_t timestep,
                                        double memory_bytes);

}  // namespace dlvr
