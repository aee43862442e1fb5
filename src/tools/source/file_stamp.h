#pragma once

#include <array>
#include <cstdint>
#include <filesystem>

namespace dlvr {

// Tells whether a file has been written or replaced. A write sets the file's time before it changes any byte, so what
// was read before a check that passes is of the file as it was.
class FileStamp {
 public:
  explicit FileStamp(std::filesystem::path path) : path_(std::move(path)), state_(state_now()) {}

  // Throws a bad_input Fault.
  void require_unchanged() const;

 private:
  using State = std::array<int64_t, 4>;
  State state_now() const;

  std::filesystem::path path_;
  State state_;
};

}  // namespace dlvr
