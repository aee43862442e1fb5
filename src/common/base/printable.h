#pragma once

#include <string>
#include <string_view>

namespace dlvr {

// UTF-8 with each control character written as \xNN, so that it can neither command a terminal nor begin a line.
std::string printable(std::string_view text);

}  // namespace dlvr
