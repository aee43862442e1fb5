#include "base/text_file.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/fault.h"

namespace dlvr {
namespace {

Fault file_fault(const char* verb, const std::filesystem::path& file) {
  return {FaultKind::bad_input, "bad_file", fmt::format("cannot {} {}: {}", verb, file.string(), std::strerror(errno))};
}

}  // namespace

std::string read_text(const std::filesystem::path& file) {
  const std::ifstream in(file, std::ios::binary);
  if (!in) throw file_fault("read", file);
  std::ostringstream text;
  text << in.rdbuf();
  return std::move(text).str();
}

void write_private_text(const std::filesystem::path& file, std::string_view text) {
  std::filesystem::create_directories(std::filesystem::absolute(file).parent_path());
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkstemp(draft.data());
  if (descriptor < 0) throw file_fault("write", file);
  const bool written = write(descriptor, text.data(), text.size()) == std::ssize(text);
  if (close(descriptor) != 0 || !written) {
    std::filesystem::remove(draft);
    throw file_fault("write", file);
  }
  std::filesystem::rename(draft, file);
}

}  // namespace dlvr
