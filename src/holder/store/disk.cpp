#include "holder/store/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <mutex>
#include <system_error>
#include <utility>

namespace dlvr {
namespace {

namespace fs = std::filesystem;

template <class Call>
auto checked(const char* what, Call call) {
  while (true) {
    const auto result = call();
    if (result >= 0) return result;
    if (errno != EINTR) throw std::system_error(errno, std::generic_category(), what);
  }
}

class PosixFile final : public File {
 public:
  PosixFile(const fs::path& path, int flags)
      : fd_(checked(path.c_str(), [&] { return ::open(path.c_str(), flags | O_CLOEXEC, 0600); })) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(fd_); }

  bool read(uint64_t offset, std::span<std::byte> bytes) override {
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t got =
          checked("read", [&] { return ::pread(fd_, &bytes[done], bytes.size() - done, offset + done); });
      if (got == 0) return false;
      done += got;
    }
    return true;
  }

  void write(uint64_t offset, std::span<const std::byte> bytes) override {
    for (size_t done = 0; done < bytes.size();) {
      done += checked("write", [&] { return ::pwrite(fd_, &bytes[done], bytes.size() - done, offset + done); });
    }
  }

  void punch_hole(uint64_t offset, uint64_t size) override {
    checked("punch a hole", [&] { return ::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size); });
  }

  void sync() override {
    checked("sync", [&] { return ::fsync(fd_); });
  }

  void lock() {
    checked("lock the data folder, which another process may be using",
            [&] { return ::flock(fd_, LOCK_EX | LOCK_NB); });
  }

 private:
  int fd_;
};

// A folder's name is in its parent, which whoever made the folder may not have synced.
fs::path create_synced(const fs::path& dir) {
  if (!fs::exists(dir.parent_path())) create_synced(dir.parent_path());
  fs::create_directory(dir);
  PosixFile(dir / "..", O_RDONLY | O_DIRECTORY).sync();
  return dir;
}

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(const fs::path& dir)
      : dir_(create_synced(fs::absolute(dir))), folder_(dir_, O_RDONLY | O_DIRECTORY) {
    folder_.lock();
  }

  std::unique_ptr<File> open(const std::string& name, OpenMode mode) override {
    const int creation = mode == OpenMode::create ? O_CREAT | O_TRUNC : 0;
    return std::make_unique<PosixFile>(dir_ / name, mode == OpenMode::read ? O_RDONLY : O_RDWR | creation);
  }

  std::vector<std::string> list() override {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(dir_)) names.push_back(entry.path().filename());
    return names;
  }

  void rename(const std::string& from, const std::string& to) override { fs::rename(dir_ / from, dir_ / to); }
  void remove(const std::string& name) override { fs::remove(dir_ / name); }
  uint64_t free_bytes() override { return fs::space(dir_).available; }

  // The kernel reports a failure only once, though it may have lost other threads' names too. So it is kept.
  void sync_names() override {
    const std::lock_guard lock(sync_mutex_);
    if (std::exchange(sync_failed_, true)) throw std::system_error(EIO, std::generic_category(), "an earlier sync");
    folder_.sync();
    sync_failed_ = false;
  }

 private:
  fs::path dir_;
  PosixFile folder_;
  std::mutex sync_mutex_;
  bool sync_failed_ = false;
};

}  // namespace

std::shared_ptr<Disk> open_disk(const fs::path& dir) { return std::make_shared<PosixDisk>(dir); }

}  // namespace dlvr
