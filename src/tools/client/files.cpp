#include "tools/client/files.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>
#include <optional>
#include <sstream>

#include "common/base/text_file.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

void require(bool has_worked) {
  if (!has_worked) throw std::system_error(errno, std::generic_category());
}

void write_in_place(const fs::path& path, std::string_view bytes) {
  std::ofstream file(path, std::ios::binary);
  if (file << bytes) file.close();
  require(file.good());
}

// A rename can reach the disk before the bytes do, and a power cut would then leave neither the old file nor the new.
void sync_draft(const fs::path& draft) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(draft.c_str(), "ae"), std::fclose);
  require(file && fsync(fileno(file.get())) == 0);
}

// Where its links lead. None for a device, a pipe, a file that the user may not write, or a descriptor, whose file may
// have another name or none.
std::optional<fs::path> replaceable_file(fs::path path) {
  if (fs::exists(path) && (!fs::is_regular_file(path) || access(path.c_str(), W_OK) != 0)) return std::nullopt;
  for (path = fs::absolute(path); fs::is_symlink(path); path = path.parent_path() / fs::read_symlink(path)) {
    if (fs::canonical(path.parent_path()).string().starts_with("/proc/")) return std::nullopt;
  }
  return path;
}

// They hold any ACL. One that cannot be read is empty.
std::map<std::string, std::string> extended_attributes(const fs::path& path) {
  std::string buffer(XATTR_SIZE_MAX, '\0');
  const auto filled = [&](ssize_t size) { return buffer.substr(0, size < 0 ? 0 : size); };
  std::istringstream names(filled(listxattr(path.c_str(), buffer.data(), buffer.size())));
  std::map<std::string, std::string> attributes;
  for (std::string name; std::getline(names, name, '\0');)
    attributes[name] = filled(getxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size()));
  return attributes;
}

// Whether the draft would take it from its owner, its group or its other names, or change its ACL.
bool would_take_away(const fs::path& draft, const fs::path& file) {
  struct stat ours = {}, theirs = {};
  return stat(draft.c_str(), &ours) == 0 && stat(file.c_str(), &theirs) == 0 &&
         (theirs.st_nlink > 1 || theirs.st_uid != ours.st_uid || theirs.st_gid != ours.st_gid ||
          extended_attributes(draft) != extended_attributes(file));
}

// False if its folder does not allow that, it is a mount point, or it is shared.
bool replace(const fs::path& file, std::string_view bytes) {
  const auto give_up = [](std::error_code cause) {
    if (cause.value() == EACCES || cause.value() == EPERM || cause.value() == EROFS || cause.value() == EBUSY)
      return false;
    throw std::system_error(cause);
  };
  std::string folder = file.parent_path() / ".draft-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return give_up({errno, std::generic_category()});
  const fs::path draft = folder / file.filename();
  std::error_code failure, ignored;
  try {
    write_in_place(draft, bytes);
    sync_draft(draft);
    if (fs::exists(file)) fs::permissions(draft, fs::status(file).permissions(), ignored);
    if (would_take_away(draft, file)) throw std::system_error(EPERM, std::generic_category());
    fs::rename(draft, file);
  } catch (const std::system_error& error) {
    failure = error.code();
  }
  fs::remove(draft, ignored);
  fs::remove(folder, ignored);
  return !failure || give_up(failure);
}

}  // namespace

std::string read_input(const fs::path& path) { return read_text(path == "-" ? "/dev/stdin" : path); }

bool is_standard_output(const fs::path& path) {
  return path == "-" || path == "/dev/stdout" || path == "/dev/fd/1" || path == "/proc/self/fd/1";
}

void write_output(const fs::path& path, std::string_view bytes) {
  try {
    if (is_standard_output(path)) return require(bool(std::cout << bytes << std::flush));
    const std::optional<fs::path> file = replaceable_file(path);
    if (!file || !replace(*file, bytes)) write_in_place(path, bytes);
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write " + path.string());
  }
}

}  // namespace dlvr
