#pragma once

#include <memory>
#include <set>

#include "client/access.h"
#include "protocol/dataset.h"
#include "source/source.h"

namespace dlvr {

// These throw the gateway's refusal as a Fault.
DatasetState describe_dataset(const Access& access, const std::string& name);
std::set<std::string> holder_names(const Access& access);

// A saved timestep, read back block by block through the public API. It keeps the newest blocks, up to `memory_bytes`.
std::unique_ptr<VolumeSource> read_back(const Access& access, const Dataset& dataset, uint32_t timestep,
                                        double memory_bytes);

}  // namespace dlvr
