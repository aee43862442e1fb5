// The store's whole use of the file system: one flat folder. Tests put a faulty one in its place.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

namespace dlvr {

// Every call here and on Disk throws std::system_error when the system refuses.
class File {
 public:
  virtual ~File() = default;

  // False if the file ends first.
  [[nodiscard]] virtual bool read(uint64_t offset, std::span<std::byte> bytes) = 0;
  virtual void write(uint64_t offset, std::span<const std::byte> bytes) = 0;

  // Gives the space back. The range then reads as zeros.
  virtual void punch_hole(uint64_t offset, uint64_t size) = 0;

  // After a failure the unsynced writes may be gone, though a second call succeeds.
  virtual void sync() = 0;
};

enum class OpenMode { read, update, create };

// Thread-safe. A change of names survives a power cut only after sync_names().
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::unique_ptr<File> open(const std::string& name, OpenMode mode) = 0;
  virtual std::vector<std::string> list() = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;  // No error if it is not there.
  virtual void sync_names() = 0;
  virtual uint64_t free_bytes() = 0;
};

// Creates the folder if need be, and locks it against other processes.
std::shared_ptr<Disk> open_disk(const std::filesystem::path& dir);

}  // namespace dlvr
