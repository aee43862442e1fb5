#include "common/base/share.h"

#include <fmt/core.h>

#include <sstream>

#include "common/base/fault.h"

namespace dlvr {

JobShare parse_share(const std::string& text) {
  std::istringstream words(text);
  JobShare share;
  char slash = 0;
  words >> share.index >> slash >> share.count;
  if (!words || !words.eof() || slash != '/' || share.index < 0 || share.index >= share.count) {
    throw Fault(FaultKind::bad_input, "bad_part", fmt::format("--part {} is not I/N with I from 0 to N-1", text));
  }
  return share;
}

}  // namespace dlvr
