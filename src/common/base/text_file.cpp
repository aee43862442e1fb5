#include "common/base/text_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <sstream>
#include <vector>

#include "common/base/fault.h"

namespace dlvr {
namespace {

Fault file_fault(const char* verb, const std::filesystem::path& file) {
  return {FaultKind::bad_input, "bad_file", fmt::format("cannot {} {}: {}", verb, file.string(), std::strerror(errno))};
}

void flush(const std::filesystem::path& file, int (*how)(int descriptor), bool may_be_gone = false) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT && may_be_gone) return;
  if (descriptor < 0) throw file_fault("open", file);
  const bool flushed = how(descriptor) == 0;
  close(descriptor);
  if (!flushed) throw file_fault("sync", file);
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
  // A rename can reach the disk before the bytes do, and a power cut would then leave the file empty.
  const bool written = write(descriptor, text.data(), text.size()) == std::ssize(text) && fsync(descriptor) == 0;
  if (close(descriptor) != 0 || !written) {
    std::filesystem::remove(draft);
    throw file_fault("write", file);
  }
  std::filesystem::rename(draft, file);
}

void sync_file(const std::filesystem::path& file) { flush(file, fsync); }

void sync_folder(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> paths(std::filesystem::recursive_directory_iterator(folder), {});
  // Starting every write first lets thousands of files share one commit of the journal.
  for (const auto& path : paths)
    flush(path, [](int file) { return sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE); }, /*may_be_gone=*/true);
  for (const auto& path : paths) flush(path, fsync, /*may_be_gone=*/true);
  for (const auto& path : {folder, folder / ".."}) flush(path, fsync);
}

}  // namespace dlvr
