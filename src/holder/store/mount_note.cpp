#include "holder/store/mount_note.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <map>
#include <set>
#include <sstream>

#include "common/base/fault.h"
#include "common/base/text_file.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// As mountinfo spells paths.
std::string escaped(const fs::path& path) {
  std::string text;
  for (const char letter : path.native()) {
    const bool is_special = std::string_view(" \t\n\\").find(letter) != std::string_view::npos;
    text += is_special ? fmt::format("\\{:03o}", static_cast<unsigned char>(letter)) : std::string(1, letter);
  }
  return text;
}

void sync_path(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor < 0 || ::fsync(descriptor) < 0 ? errno : 0;
  if (descriptor >= 0) ::close(descriptor);
  if (error) throw std::system_error(error, std::generic_category(), path.string());
}

}  // namespace

std::string mounts_leading_to(const fs::path& dir, const std::string& mountinfo) {
  // By the device, and the folder on it that `dir` means behind that mount.
  std::map<std::pair<std::string, fs::path>, std::set<std::string>> points_by_folder;
  std::istringstream lines(mountinfo);
  for (std::string id, device, root, point, rest; std::getline(lines >> id >> id >> device >> root >> point, rest);) {
    const fs::path below = fs::path(escaped(dir)).lexically_relative(point);
    if (below.empty() || *below.begin() == "..") continue;
    points_by_folder[{device, (root / below / "").lexically_normal()}].insert(point);
  }
  std::multiset<std::string> outermost;
  for (const auto& [folder, points] : points_by_folder) outermost.insert(*points.begin());
  return fmt::to_string(fmt::join(outermost, " "));
}

MountNote::MountNote(fs::path file, const fs::path& data_dir) : file_(std::move(file)) {
  const std::string heading = fmt::format("1 {}\n", escaped(data_dir));
  const std::string mounts = mounts_leading_to(fs::weakly_canonical(data_dir), read_text("/proc/self/mountinfo"));
  text_ = heading + mounts + '\n';
  const std::string noted = fs::exists(file_) ? read_text(file_) : "";
  is_saved_ = noted == text_;
  if (is_saved_ || !noted.starts_with(heading)) return;
  throw Fault(FaultKind::conflict, "other_mounts",
              fmt::format("this holder's blocks are in {} behind the mounts [{}], but that path now leads through "
                          "[{}]. Mount the disk that is missing, or unmount the one that hides them. If you have "
                          "moved the blocks, or they are lost, delete {}",
                          data_dir.string(), noted.substr(heading.size(), noted.size() - heading.size() - 1), mounts,
                          file_.string()));
}

void MountNote::save() {
  const std::lock_guard lock(mutex_);
  if (is_saved_) return;
  try {
    write_private_text(file_, text_);
  } catch (const Fault& fault) {
    throw std::system_error(EPERM, std::generic_category(), fmt::format("{}, so no block is saved", fault.what()));
  }
  // Root may have run this holder before its own user does.
  fs::permissions(file_, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  sync_path(file_);
  sync_path(fs::absolute(file_).parent_path());
  is_saved_ = true;
}

}  // namespace dlvr
