#pragma once

#include <filesystem>
#include <string>

#include "common/net/concurrency.h"

namespace dlvr {

// A small file on a gateway's disk, which is written and synced in the background. It needs a folder of its own.
class KeptFile {
 public:
  KeptFile(asio::io_context& loop, std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }

  // The latest text wins.
  void write(std::string text);

  // Returns once the latest text is on the disk, or the disk has failed or dawdles.
  Async<> saved();

 private:
  Async<> keep_saving();

  const std::filesystem::path path_;
  std::string text_;
  uint64_t version_ = 0, saved_version_ = 0;
  Signal changed_;
};

}  // namespace dlvr
