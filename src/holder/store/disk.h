// The store's whole use of the file system: one flat folder. Tests put a faulty one in its place.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <system_error>
#include <vector>

namespace dlvr {

// Every call here and on Disk throws std::system_error when the system refuses. A file must not outlive its Disk.
class File {
 public:
  virtual ~File() = default;

  // False if the file ends first.
  [[nodiscard]] virtual bool read(uint64_t offset, std::span<std::byte> bytes) = 0;
  virtual void write(uint64_t offset, std::span<const std::byte> bytes) = 0;

  // Begins to read these bytes in one go, unless they are in memory. It is only a hint, and never fails.
  virtual void prefetch(uint64_t /*offset*/, uint64_t /*size*/) {}

  virtual uint64_t size() = 0;

  // Gives the space back. The range then reads as zeros.
  virtual void punch_hole(uint64_t offset, uint64_t size) = 0;

  // After a failure the unsynced writes may be gone, though a second call succeeds.
  virtual void sync() = 0;
};

// `read_direct` reads the device itself, past the kernel's page cache.
enum class OpenMode { read, read_direct, update, create };

// What the path that a folder was opened by leads to now.
enum class PathState {
  in_place,
  gone,       // No folder.
  unmounted,  // The folder underneath the disk's mount point.
  replaced,   // Any other folder, such as that of a disk that has been mounted over it.
};

// Thread-safe. It stays the folder that was opened, whatever becomes of its path. A change of names survives a power
// cut only after sync_names(), which fails unless the folder is in place.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::unique_ptr<File> open(const std::string& name, OpenMode mode) = 0;
  virtual std::vector<std::string> list() = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;  // No error if it is not there.
  virtual void sync_names() = 0;
  virtual uint64_t free_bytes() = 0;

  virtual PathState path_state() = 0;
  // Calls to the system are numbered from 1. This is the first that has not returned, or 0. It never blocks.
  virtual uint64_t oldest_call() const = 0;
};

// Whether the process is short of something, which says nothing of any file or of the disk.
inline bool is_shortage(const std::system_error& error) {
  const int code = error.code().value();
  return code == EMFILE || code == ENFILE || code == ENOMEM || code == EAGAIN;
}

// Whether the error may be that of a bad sector.
inline bool is_media_error(const std::system_error& error) {
  const int code = error.code().value();
  return code == EIO || code == EBADMSG || code == EUCLEAN;
}

// Whether the disk is full or read-only, and so can still be read. One that has turned itself read-only refuses syncs
// too.
inline bool is_unwritable(const std::system_error& error) {
  const int code = error.code().value();
  return code == ENOSPC || code == EDQUOT || code == EROFS;
}

// Runs a read, and runs it again if it throws or gives false: a cable or a controller can fail once.
template <class Read>
auto with_second_try(Read read) {
  try {
    if (auto result = read()) return result;
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the second try reports it.
  }
  return read();
}

// Creates the folder if need be, and locks it against other processes.
std::shared_ptr<Disk> open_disk(const std::filesystem::path& dir);

}  // namespace dlvr
