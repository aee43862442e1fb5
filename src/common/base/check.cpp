#include "common/base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace dlvr {

void stop_on_bug(const char* condition, std::source_location where) {
  fmt::print(stderr, "bug: {}:{}: {} does not hold\n", where.file_name(), where.line(), condition);
  std::abort();
}

}  // namespace dlvr
