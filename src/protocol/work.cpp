#include "protocol/work.h"

namespace dlvr {

LevelCounts count_levels(const std::vector<Level>& levels) {
  LevelCounts counts{};
  for (const Level level : levels) {
    if (level != kMissing) ++counts[level];
  }
  return counts;
}

}  // namespace dlvr
