#pragma once

#include <cstdint>
#include <string>

namespace dlvr {

// 256 bits from the kernel, as hex.
std::string random_secret();

// 64 bits from the kernel. Never 0.
uint64_t random_id();

}  // namespace dlvr
