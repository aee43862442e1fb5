#include "common/net/time_slice.h"

#include <boost/asio/thread_pool.hpp>
#include <gmock/gmock.h>

#include "common/net/io_threads.h"
#include "common/net/parallel.h"

namespace dlvr {
namespace {

using testing::ElementsAre;

// Each piece of work spends a whole slice.
class TimeSliceTest : public testing::Test {
 protected:
  void work(size_t piece) {
    std::this_thread::sleep_for(TimeSlice::kLength);
    done_.push_back(piece);
  }

  void run_expecting_one_piece_in_each_step() {
    for (size_t before = 0; loop_.run_one() > 0; before = done_.size()) EXPECT_LE(done_.size(), before + 1);
  }

  asio::io_context loop_;
  std::vector<size_t> done_;
};

TEST_F(TimeSliceTest, AMailboxCutsItsBatchesAndKeepsTheirOrder) {
  asio::io_context sender;
  Mailbox mailbox(sender, loop_, {});
  for (const size_t first : {0, 3}) {
    for (size_t piece = first; piece < first + 3; ++piece) mailbox.post([this, piece] { work(piece); });
    sender.restart();
    sender.run();
  }
  run_expecting_one_piece_in_each_step();
  EXPECT_THAT(done_, ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(TimeSliceTest, ParallelWorkStartsInSlices) {
  const std::function start = [this](size_t piece) -> Async<> {
    work(piece);
    co_await sleep_for(TimeSlice::kLength);
  };
  spawn(loop_, for_each_index(3, 3, start));
  run_expecting_one_piece_in_each_step();
  EXPECT_THAT(done_, ElementsAre(0, 1, 2));
}

TEST(DestroyOn, RunsTheDestructorOnThePool) {
  asio::thread_pool pool(1);
  std::thread::id destroyer = std::this_thread::get_id();
  destroy_on(pool, std::shared_ptr<void>(nullptr, [&](void*) { destroyer = std::this_thread::get_id(); }));
  pool.join();
  EXPECT_NE(destroyer, std::this_thread::get_id());
}

}  // namespace
}  // namespace dlvr
