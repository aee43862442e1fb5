// The operator's list of machines. docs/operating/deploying.md has its format.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/net/identity.h"

namespace dlvr {

struct MachineOptions {
  Identity identity;
  std::string host;  // The name or IP address at which other nodes reach it.
  std::vector<std::string> settings;
};

struct ListedNode : MachineOptions {
  std::string place;  // The file and line, for errors.
};

// Throws a bad_input Fault that names the line.
std::vector<ListedNode> read_host_list(const std::filesystem::path& file);

}  // namespace dlvr
