#pragma once

#include "tools/formats/volume_file.h"

namespace dlvr {

// VisIt's "brick of values": a text header that describes one raw file.
VolumeFile open_bov(const std::filesystem::path& path);

}  // namespace dlvr
