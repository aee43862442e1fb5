#include "tools/client/files.h"

#include <fstream>
#include <iostream>

#include "common/base/text_file.h"

namespace dlvr {

std::string read_input(const std::filesystem::path& path) { return read_text(path == "-" ? "/dev/stdin" : path); }

void write_output(const std::filesystem::path& path, std::string_view bytes) {
  std::ofstream file;
  if (path != "-") file.open(path, std::ios::binary);
  if (!((path == "-" ? std::cout : file) << bytes << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

}  // namespace dlvr
