// Loaded into a holder with LD_PRELOAD, this keeps beside its data folder, in FOLDER.synced, all that a power cut would
// be sure to leave: each file's bytes as of its last fsync, named by inode, and in `names` the folder's entries as of
// its last fsync. tests/cluster/test_power_cuts.py makes the cut.
#include <dlfcn.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>

namespace {

namespace fs = std::filesystem;

std::string inode_of(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? std::to_string(status.st_ino) : "";
}

void remember(const fs::path& open_file) {
  const bool is_folder = fs::is_directory(open_file);
  const fs::path path = fs::read_symlink(open_file);
  const fs::path synced = (is_folder ? path : path.parent_path()).string() + ".synced";
  if (!fs::exists(synced)) return;
  if (is_folder) {
    std::ofstream names(synced / "next");
    for (const auto& entry : fs::directory_iterator(path)) {
      const std::string inode = inode_of(entry);
      if (!inode.empty()) names << inode << ' ' << entry.path().filename().string() << '\n';
    }
  } else {
    std::error_code linked_already;  // The link keeps the inode's number from being used again.
    fs::create_hard_link(path, synced / (inode_of(open_file) + ".kept"), linked_already);
    fs::copy_file(open_file, synced / "next", fs::copy_options::overwrite_existing);
  }
  fs::rename(synced / "next", synced / (is_folder ? "names" : inode_of(open_file)));
}

}  // namespace

extern "C" int fsync(int fd) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  remember("/proc/self/fd/" + std::to_string(fd));
  return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fsync"))(fd);
}
