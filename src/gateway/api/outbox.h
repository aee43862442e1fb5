#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "common/base/fault.h"
#include "common/protocol/json.h"

namespace dlvr {

// What waits to be written to one stream. It holds one frame at most, however slowly its client reads: a newer frame
// drops a waiting preview, and turns a waiting final frame into `superseded`.
class Outbox {
 public:
  enum class Kind { notice, preview, final };
  struct Message {
    Kind kind = Kind::notice;
    int64_t seq = 0;  // Of a frame.
    std::string bytes;
  };

  void add_frame(int64_t seq, bool final, std::string png);
  void add_refusal(std::optional<int64_t> seq, Json refusal);
  void add_superseded(int64_t seq);

  std::optional<Message> take();
  size_t size() const { return messages_.size(); }
  size_t bytes() const;

 private:
  std::deque<Message> messages_;
};

}  // namespace dlvr
