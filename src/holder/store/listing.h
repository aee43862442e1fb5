// The tables and flags of many packs in one file, so that a start need not open each. See docs/internals/formats.md.
#pragma once

#include <memory>
#include <unordered_map>

#include "holder/store/folder.h"

namespace dlvr {

std::string encode_listing(std::span<const std::shared_ptr<Pack>> packs);

// By name. It stops at the first entry that is damaged.
std::unordered_map<std::string, std::shared_ptr<Pack>> read_listing(File& file);

}  // namespace dlvr
