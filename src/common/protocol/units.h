#pragma once

#include <string>

namespace dlvr {

// Whether two units of length, or of time, differ only in their spelling. Nothing is converted.
bool is_same_unit(const std::string& one, const std::string& other);

}  // namespace dlvr
