#include "common/node/background_log.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>
#include <future>
#include <regex>
#include <sstream>

namespace dlvr {
namespace {

std::string read_to_end(int descriptor) {
  std::string text;
  std::array<char, 4096> piece{};
  for (ssize_t size = 0; (size = read(descriptor, piece.data(), piece.size())) > 0;) text.append(piece.data(), size);
  return text;
}

// Logs the numbers below `count` into a pipe, which nobody reads until all have been logged and flushed.
std::string log_with_a_stalled_reader(int count, size_t most_bytes) {
  std::array<int, 2> ends{};
  EXPECT_EQ(pipe(ends.data()), 0);
  std::future<std::string> text;
  {
    spdlog::logger log("gw0", std::make_shared<BackgroundLog>(ends[1], most_bytes));
    log.set_pattern("%v");
    for (int number = 0; number < count; ++number) log.info("{}", number);
    log.flush();
    text = std::async(std::launch::async, read_to_end, ends[0]);
  }
  close(ends[1]);
  text.wait();
  close(ends[0]);
  return text.get();
}

TEST(BackgroundLog, KeepsEveryLineWhileThereIsRoom) { EXPECT_EQ(log_with_a_stalled_reader(3, 100), "0\n1\n2\n"); }

TEST(BackgroundLog, CountsEachLostLineWhereItWasLost) {
  constexpr int kCount = 400'000;
  std::istringstream text(log_with_a_stalled_reader(kCount, 1000));
  const std::regex warning("the log was too slow, and lost ([0-9]+) lines");
  int next = 0, lost = 0;
  for (std::string line; std::getline(text, line);) {
    if (std::smatch count; std::regex_match(line, count, warning)) {
      next += std::stoi(count[1]);
      lost += std::stoi(count[1]);
    } else {
      ASSERT_EQ(std::stoi(line), next++);
    }
  }
  EXPECT_EQ(next, kCount);
  EXPECT_GT(lost, 0);
}

}  // namespace
}  // namespace dlvr
