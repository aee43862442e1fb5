#pragma once

#include <string>

namespace dlvr {

// 256 bits from the kernel, as hex.
std::string random_secret();

}  // namespace dlvr
