#pragma once

#include <filesystem>
#include <mutex>
#include <string>

namespace dlvr {

// The mount points on the way to `dir`, sorted, from the text of /proc/self/mountinfo. A folder that is bound onto
// itself, as in systemd's sandbox, hides nothing and is left out.
std::string mounts_leading_to(const std::filesystem::path& dir, const std::string& mountinfo);

// A file outside the data folder, which says behind which mounts the blocks were saved. Without it, a folder that a
// mount hides, or whose disk is not mounted, looks like one that was wiped.
class MountNote {
 public:
  // Throws a Fault that says where the blocks are, if the note has other mounts for this folder than it has now.
  MountNote(std::filesystem::path file, const std::filesystem::path& data_dir);

  // Call before a block is acknowledged. Thread-safe. Throws std::system_error.
  void save();

 private:
  const std::filesystem::path file_;
  std::string text_;
  std::mutex mutex_;
  bool is_saved_ = false;
};

}  // namespace dlvr
