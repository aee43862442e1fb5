#include "gateway/access/kept_file.h"

#include <boost/asio/thread_pool.hpp>
#include <spdlog/spdlog.h>

#include "common/base/text_file.h"

namespace dlvr {

constexpr Duration kDiskPatience = std::chrono::seconds(1), kRetryPause = std::chrono::seconds(10);

KeptFile::KeptFile(asio::io_context& loop, std::filesystem::path path) : path_(std::move(path)) {
  spawn(loop, keep_saving());
}

void KeptFile::write(std::string text) {
  if (text == text_) return;
  text_ = std::move(text);
  ++version_;
  changed_.notify_all();
}

Async<> KeptFile::saved() {
  const Time deadline = Clock::now() + kDiskPatience;
  const uint64_t wanted = version_;
  while (saved_version_ < wanted && Clock::now() < deadline) co_await changed_.wait(deadline);
}

Async<> KeptFile::keep_saving() {
  asio::thread_pool disk(1);  // One that hangs must not take a worker with it.
  while (true) {
    while (saved_version_ == version_) co_await changed_.wait();
    const uint64_t version = version_;
    const std::string text = text_;
    const auto save = [&] {
      write_private_text(path_, text);
      sync_folder(path_.parent_path());
    };
    try {
      co_await run_on(disk, save);
      saved_version_ = version;
      changed_.notify_all();
      continue;
    } catch (const std::runtime_error& error) {
      spdlog::error("this gateway could not make up for a catalog that forgets: {}", error.what());
    }
    co_await sleep_for(kRetryPause);
  }
}

}  // namespace dlvr
