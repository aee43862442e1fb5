#include "holder/store/workers.h"

#include <malloc.h>

namespace dlvr {

Async<> StorageWorkers::trim_heaps_forever() {
  const auto trim = [] { malloc_trim(0); };
  for (uint64_t trimmed_at = 0;;) {
    const uint64_t before = jobs_;
    co_await sleep_for(std::chrono::milliseconds(before == trimmed_at ? 3000 : 500));
    if (jobs_ != before || jobs_ == trimmed_at) continue;
    trimmed_at = jobs_;
    co_await run_on(readers_, trim);
  }
}

}  // namespace dlvr
