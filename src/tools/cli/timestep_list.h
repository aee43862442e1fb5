// Lists of numbers in a command's options. Each throws a bad_input Fault.
#pragma once

#include "common/protocol/dataset.h"
#include "common/protocol/json.h"

namespace dlvr {

std::vector<std::string> split(const std::string& text, char mark);

// Null if it is empty.
Json number_in(const std::string& text, const char* option);

// "all", or numbers and ranges such as 0,5,10-20.
Json timesteps_in(const std::string& text);

}  // namespace dlvr
