#include "client/files.h"

#include <cstring>
#include <fstream>
#include <iostream>
#include <sstream>

#include "base/fault.h"

namespace dlvr {

std::string read_input(const std::filesystem::path& path) {
  std::ifstream file;
  if (path != "-") file.open(path, std::ios::binary);
  if (!file || is_directory(path)) {
    throw Fault(FaultKind::bad_input, "bad_file",
                "cannot read " + path.string() + ": " + std::strerror(file ? EISDIR : errno));
  }
  std::ostringstream text;
  text << (path == "-" ? std::cin.rdbuf() : file.rdbuf());
  return std::move(text).str();
}

void write_output(const std::filesystem::path& path, std::string_view bytes) {
  std::ofstream file;
  if (path != "-") file.open(path, std::ios::binary);
  if (!((path == "-" ? std::cout : file) << bytes << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

}  // namespace dlvr
