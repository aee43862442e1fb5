// What one WebSocket carried. Times count from the run's start.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/bench/spool.h"
#include "tools/verify/stream_checks.h"

namespace dlvr {

struct LoggedMessage {
  double at_ms = 0;
  bool is_frame = false;
  Spool::Ticket bytes;
};

struct StreamLog {
  int user = 0;
  std::string gateway;
  std::vector<SentRequest> requests;  // A request's seq is its index in the plan.
  std::vector<LoggedMessage> messages;
  std::optional<double> broke_ms;  // Or when it was given up, or could not be opened.
  std::string cause;
  bool was_ignored = false;          // It stayed silent past a deadline, while its gateway answered other calls.
  std::optional<double> stalled_ms;  // Its gateway's last sign of life, if it then left a probe unanswered.
};

// Throws a Fault unless the message is a frame with a seq or a proper notice.
ReceivedAnswer read_answer(const LoggedMessage& message, const Spool& spool);

}  // namespace dlvr
