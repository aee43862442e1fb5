// Lets the holders of one machine leave its cores to each other's frames.
//
// Linux shares cores out among sessions whatever their threads' priority, so a holder that has nothing to draw would
// take half of them from one that has. They tell each other through shared memory, with no lock to die in.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>

#include "common/base/time.h"

namespace dlvr {

// Thread-safe.
class SharedCores {
 public:
  // Holders share if their pid files lie in one folder. With an empty path, it does nothing.
  explicit SharedCores(const std::filesystem::path& pid_file);

  void note_drawing(Time now);
  // When a thread may go on, which has just spent this much processor time on other work.
  Time next_turn(Time now, Duration spent);
  // Waits for that. Call it between pieces of work.
  void give_way();

 private:
  // A user's clusters share one page, so none leaves anything of its own behind.
  struct Slot {
    std::atomic<size_t> cluster;  // The one that drew last.
    std::atomic<Time> last_drew, other_work_due;
  };
  using Page = std::array<Slot, 128>;

  Slot& slot() const { return (*page_)[cluster_ % page_->size()]; }

  std::shared_ptr<Page> page_;
  const size_t cluster_;
  const unsigned cores_;
};

}  // namespace dlvr
