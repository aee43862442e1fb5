// A simulated holder packs no pixels. It sends a receipt for what it drew, padded to the size that pixels would have.
#pragma once

#include <cstring>
#include <string>
#include <vector>

#include "common/protocol/work.h"

namespace dlvr {

struct Receipt {
  size_t bytes = 0;  // Its padding included.
  FrameId frame = 0;
  uint32_t timestep = 0;
  TaskId task = 0;
  StripeMask stripes = 0;
  Size rays;

  std::string packed() const {
    std::string text(bytes, 0);
    std::memcpy(text.data(), this, sizeof(Receipt));
    return text;
  }

  static std::vector<Receipt> all_in(const std::string& packed) {
    std::vector<Receipt> receipts;
    for (size_t at = 0; at < packed.size(); at += receipts.back().bytes) {
      std::memcpy(static_cast<void*>(&receipts.emplace_back()), &packed[at], sizeof(Receipt));
    }
    return receipts;
  }
};

}  // namespace dlvr
