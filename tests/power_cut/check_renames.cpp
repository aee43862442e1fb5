// Loaded with LD_PRELOAD, this adds a line to the file $RENAMES for each file that is renamed, alone or with its
// folder: "synced" or "unsynced", and its new path. A power cut could leave an unsynced one empty under that name.
#include <dlfcn.h>
#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <set>
#include <tuple>

namespace {

namespace fs = std::filesystem;

std::mutex mutex;
std::set<std::tuple<ino_t, off_t, time_t, long>> synced;

auto contents_of(const fs::path& file) {
  struct stat status{};
  stat(file.c_str(), &status);
  return std::tuple(status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

void note(const fs::path& from, const fs::path& to) {
  if (fs::is_directory(from)) {
    for (const auto& entry : fs::directory_iterator(from)) note(entry, to / entry.path().filename());
    return;
  }
  const std::string line = (synced.contains(contents_of(from)) ? "synced " : "unsynced ") + to.string() + '\n';
  std::ofstream(std::getenv("RENAMES"), std::ios::app) << line;
}

}  // namespace

extern "C" int fsync(int fd) {
  {
    const std::scoped_lock lock(mutex);
    synced.insert(contents_of("/proc/self/fd/" + std::to_string(fd)));
  }
  return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fsync"))(fd);
}

extern "C" int rename(const char* from, const char* to) noexcept {
  {
    const std::scoped_lock lock(mutex);
    note(from, to);
  }
  return reinterpret_cast<int (*)(const char*, const char*)>(dlsym(RTLD_NEXT, "rename"))(from, to);
}
