#pragma once

#include "common/net/concurrency.h"
#include "common/protocol/admin.h"

namespace dlvr {

// Answers each check of a drain in time. A slow one is not stopped, or its drain might never end: the next call for
// that holder waits for the same one.
class DrainChecks {
 public:
  explicit DrainChecks(Duration patience = std::chrono::seconds(30)) : patience_(patience) {}

  // `check` must own what it captures.
  Async<DrainProgress> answer(std::string holder, Async<DrainProgress> check);

 private:
  struct Check {
    std::optional<DrainProgress> progress;
    std::exception_ptr failure;
    Signal ended;
  };

  const Duration patience_;
  std::map<std::string, std::shared_ptr<Check>> running_;
};

}  // namespace dlvr
