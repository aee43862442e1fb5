#include "holder/store/disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <system_error>
#include <utility>

#include "holder/store/file_system.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// Makes one disk's calls to the system, and knows which have not returned.
class SystemCalls {
 public:
  // `call` gives a negative number if it fails.
  template <class Call>
  auto checked(const char* what, Call call) {
    const auto entry = begin();
    auto result = call();
    while (result < 0 && errno == EINTR) result = call();
    const int error = errno;
    end(entry);
    if (result < 0) throw std::system_error(error, std::generic_category(), what);
    return result;
  }

  uint64_t oldest() const {
    const std::lock_guard lock(mutex_);
    return under_way_.empty() ? 0 : under_way_.front();
  }

 private:
  std::list<uint64_t>::iterator begin() {
    const std::lock_guard lock(mutex_);
    return under_way_.insert(under_way_.end(), ++count_);
  }

  void end(std::list<uint64_t>::iterator entry) {
    const std::lock_guard lock(mutex_);
    under_way_.erase(entry);
  }

  mutable std::mutex mutex_;
  std::list<uint64_t> under_way_;
  uint64_t count_ = 0;
};

class PosixFile : public File {
 public:
  PosixFile(SystemCalls& calls, int folder, const fs::path& path, int flags)
      : calls_(calls),
        fd_(calls.checked(path.c_str(), [&] { return ::openat(folder, path.c_str(), flags | O_CLOEXEC, 0600); })) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(fd_); }

  bool read(uint64_t offset, std::span<std::byte> bytes) override {
    for (size_t done = 0; done < bytes.size();) {
      const size_t got = read_some(offset + done, bytes.subspan(done));
      if (got == 0) return false;
      done += got;
    }
    return true;
  }

  void write(uint64_t offset, std::span<const std::byte> bytes) override {
    for (size_t done = 0; done < bytes.size();) {
      done += calls_.checked("write", [&] { return ::pwrite(fd_, &bytes[done], bytes.size() - done, offset + done); });
    }
  }

  void prefetch(uint64_t offset, uint64_t size) override {
    calls_.checked("prefetch", [&] { return ::posix_fadvise(fd_, offset, size, POSIX_FADV_WILLNEED); });
  }

  void punch_hole(uint64_t offset, uint64_t size) override {
    calls_.checked("punch a hole",
                   [&] { return ::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size); });
  }

  void sync() override {
    calls_.checked("sync", [&] { return ::fsync(fd_); });
  }

  uint64_t size() override { return status().st_size; }

  void lock() {
    calls_.checked("lock the data folder, which another process may be using",
                   [&] { return ::flock(fd_, LOCK_EX | LOCK_NB); });
  }

  int descriptor() const { return fd_; }

  // Of this file, or of a path from this folder.
  struct stat status(const fs::path& path = {}) const {
    struct stat found{};
    calls_.checked("look at a file", [&] { return ::fstatat(fd_, path.c_str(), &found, AT_EMPTY_PATH); });
    return found;
  }

 protected:
  size_t read_some(uint64_t offset, std::span<std::byte> bytes) {
    return calls_.checked("read", [&] { return ::pread(fd_, bytes.data(), bytes.size(), offset); });
  }

 private:
  SystemCalls& calls_;
  int fd_;
};

// Direct I/O takes only whole sectors, so this reads through an aligned window.
class DirectFile final : public PosixFile {
 public:
  DirectFile(SystemCalls& calls, int folder, const fs::path& path) : PosixFile(calls, folder, path, O_RDONLY) {
    // Some file systems, such as eCryptfs, have no direct I/O. The file is synced, so all its pages can be dropped.
    if (::fcntl(descriptor(), F_SETFL, O_DIRECT) < 0 || may_read_page_cache(descriptor()))
      ::posix_fadvise(descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }

  bool read(uint64_t offset, std::span<std::byte> bytes) override {
    while (!bytes.empty()) {
      if (!has(offset)) move_window(offset, bytes.size());
      if (!has(offset)) return false;
      const size_t count = std::min(bytes.size(), end_ - offset);
      std::copy_n(&window_->bytes[offset - start_], count, bytes.begin());
      offset += count;
      bytes = bytes.subspan(count);
    }
    return true;
  }

  void prefetch(uint64_t /*offset*/, uint64_t /*size*/) override {}

 private:
  static constexpr size_t kLargestSectorBytes = 64 << 10, kWindowBytes = 2 << 20;
  struct alignas(kLargestSectorBytes) Window {
    std::array<std::byte, kWindowBytes> bytes;
  };

  bool has(uint64_t offset) const { return start_ <= offset && offset < end_; }

  void move_window(uint64_t offset, size_t size) {
    start_ = end_ = offset - offset % kLargestSectorBytes;
    const size_t sectors = (offset + size - start_ + kLargestSectorBytes - 1) / kLargestSectorBytes;
    const auto wanted = std::span(window_->bytes).first(std::min(sectors * kLargestSectorBytes, kWindowBytes));
    end_ += read_some(start_, wanted);
  }

  const std::unique_ptr<Window> window_ = std::make_unique_for_overwrite<Window>();
  uint64_t start_ = 0, end_ = 0;
};

// A folder's name is in its parent, which whoever made the folder may not have synced.
fs::path create_synced(SystemCalls& calls, const fs::path& dir) {
  if (!fs::exists(dir.parent_path())) create_synced(calls, dir.parent_path());
  fs::create_directory(dir);
  try {
    PosixFile(calls, AT_FDCWD, dir / "..", O_RDONLY | O_DIRECTORY).sync();
  } catch (const std::system_error& error) {
    if (!is_unwritable(error)) throw;
  }
  return dir;
}

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(const fs::path& dir)
      : dir_(create_synced(calls_, fs::absolute(dir))),
        folder_(calls_, AT_FDCWD, dir_, O_RDONLY | O_DIRECTORY),
        opened_(folder_.status()) {
    folder_.lock();
    for (fs::path path : {dir_, fs::canonical(dir_)}) {
      while (path.has_relative_path()) devices_above_.insert(folder_.status(path = path.parent_path()).st_dev);
    }
  }

  std::unique_ptr<File> open(const std::string& name, OpenMode mode) override {
    if (mode == OpenMode::read_direct) return std::make_unique<DirectFile>(calls_, folder_.descriptor(), name);
    const int creation = mode == OpenMode::create ? O_CREAT | O_TRUNC : 0;
    auto file = std::make_unique<PosixFile>(calls_, folder_.descriptor(), name,
                                            mode == OpenMode::read ? O_RDONLY : O_RDWR | creation);
    // Readers ask for whole runs of tiles. The kernel's read-ahead would add those that they have chosen to skip.
    ::posix_fadvise(file->descriptor(), 0, 0, POSIX_FADV_RANDOM);
    return file;
  }

  std::vector<std::string> list() override {
    const PosixFile folder(calls_, folder_.descriptor(), ".", O_RDONLY | O_DIRECTORY);
    std::vector<std::string> names;
    std::vector<char> entries(64 << 10);
    const auto read_some = [&] { return ::getdents64(folder.descriptor(), entries.data(), entries.size()); };
    while (const ssize_t size = calls_.checked("list the data folder", read_some)) {
      for (ssize_t at = 0; at < size;) {
        const auto* entry = reinterpret_cast<const dirent64*>(&entries[at]);
        if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
        at += entry->d_reclen;
      }
    }
    return names;
  }

  void rename(const std::string& from, const std::string& to) override {
    const int folder = folder_.descriptor();
    calls_.checked(from.c_str(), [&] { return ::renameat(folder, from.c_str(), folder, to.c_str()); });
  }

  void remove(const std::string& name) override {
    calls_.checked(name.c_str(),
                   [&] { return ::unlinkat(folder_.descriptor(), name.c_str(), 0) < 0 && errno != ENOENT ? -1 : 0; });
  }

  uint64_t free_bytes() override {
    struct statvfs space{};
    calls_.checked("measure the free space", [&] { return ::fstatvfs(folder_.descriptor(), &space); });
    return uint64_t{space.f_bavail} * space.f_frsize;
  }

  // The kernel reports a failure only once, though it may have lost other threads' names too. So it is kept.
  void sync_names() override {
    const std::lock_guard lock(sync_mutex_);
    if (std::exchange(sync_failed_, true)) throw std::system_error(EIO, std::generic_category(), "an earlier sync");
    folder_.sync();
    sync_failed_ = false;
    if (path_state() != PathState::in_place) throw std::system_error(ESTALE, std::generic_category(), dir_.string());
  }

  PathState path_state() override {
    const std::optional<struct stat> now = status_if_any(dir_);
    if (now && now->st_dev == opened_.st_dev && now->st_ino == opened_.st_ino) return PathState::in_place;
    // A disk may be mounted anywhere along the path, and need not have the rest of it.
    std::optional<struct stat> nearest = now;
    for (fs::path path = dir_; !nearest;) nearest = status_if_any(path = path.parent_path());
    if (nearest->st_dev == opened_.st_dev) return now ? PathState::replaced : PathState::gone;
    return devices_above_.contains(nearest->st_dev) ? PathState::unmounted : PathState::replaced;
  }

  uint64_t oldest_call() const override { return calls_.oldest(); }

 private:
  std::optional<struct stat> status_if_any(const fs::path& dir) const {
    try {
      return folder_.status(dir / ".");
    } catch (const std::system_error& error) {
      if (error.code().value() == ENOENT || error.code().value() == ENOTDIR) return std::nullopt;
      throw;
    }
  }

  SystemCalls calls_;
  const fs::path dir_;
  PosixFile folder_;
  const struct stat opened_;
  std::set<dev_t> devices_above_;  // Of the folders that the path led through when it was opened.
  std::mutex sync_mutex_;
  bool sync_failed_ = false;
};

}  // namespace

std::shared_ptr<Disk> open_disk(const fs::path& dir) { return std::make_shared<PosixDisk>(dir); }

}  // namespace dlvr
