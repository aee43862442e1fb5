#pragma once

#include <map>
#include <string_view>

namespace dlvr {

// The viewer's files and the OpenAPI description, by name, as embed.cmake built them into the program.
const std::map<std::string_view, std::string_view>& web_files();

}  // namespace dlvr
