#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/base/time.h"
#include "tools/client/access.h"

namespace dlvr {

struct StreamMessage {
  bool is_frame = false;  // A PNG, or else a notice in JSON.
  std::string bytes;
  Time arrived;  // When its last byte was read.
};

// One WebSocket to one gateway, with a thread of its own. It hands over messages as they come, and judges nothing.
class StreamConnection {
 public:
  // Both run on the connection's thread, and never after the destructor has returned.
  struct Handlers {
    std::function<void(StreamMessage)> message;
    std::function<void(const std::string& cause)> broken;  // At most once.
  };

  // Returns once the stream is open. Throws a refusal's Fault, or an unavailable one, "no_answer".
  StreamConnection(const Access& access, const std::string& url, Handlers handlers, Duration timeout);
  ~StreamConnection();

  // Queues a request, which has its `seq`. Any thread may call this. Does nothing on a broken stream.
  void send(std::string request_text);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
