#include "holder/drawing/shared_cores.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "common/base/machine.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

static_assert(std::atomic<Time>::is_always_lock_free);

// It covers the blending of a frame, and the gaps between those of a drag.
constexpr Duration kAfterDrawing = 250ms;
constexpr int kOtherWorkOneIn = 30;

}  // namespace

SharedCores::SharedCores(const std::filesystem::path& pid_file)
    : cluster_(hash_value(pid_file.parent_path())), cores_(usable_cores()) {
  if (pid_file.empty()) return;
  const int file = shm_open(("/dlvr-cores-" + std::to_string(geteuid())).c_str(), O_RDWR | O_CREAT, 0600);
  if (file < 0) return;
  struct stat status{};
  if (fstat(file, &status) == 0 && status.st_uid == geteuid() && posix_fallocate(file, 0, sizeof(Page)) == 0) {
    void* const memory = mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory != MAP_FAILED) page_ = {static_cast<Page*>(memory), [](Page* page) { munmap(page, sizeof(Page)); }};
  }
  close(file);
}

void SharedCores::note_drawing(Time now) {
  if (!page_) return;
  slot().cluster = cluster_;
  slot().last_drew = now;
}

Time SharedCores::next_turn(Time now, Duration spent) {
  if (!page_ || slot().cluster != cluster_ || now > slot().last_drew.load() + kAfterDrawing) return now;
  const Time from = std::max(slot().other_work_due.load(), now);
  return slot().other_work_due = std::min(from + spent * kOtherWorkOneIn / cores_, now + kAfterDrawing);
}

void SharedCores::give_way() {
  thread_local Duration cpu_before{};
  const Duration cpu = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  std::this_thread::sleep_until(next_turn(Clock::now(), cpu - std::exchange(cpu_before, cpu)));
}

}  // namespace dlvr
