// The promises of time and order, checked on a record of what one stream's client sent and got.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "tools/verify/violation.h"

namespace dlvr {

// Times are on the client's clock.
struct SentRequest {
  int64_t seq = 0;
  double at_ms = 0;
  int limit_ms = 0;

  double deadline_ms() const;
};

enum class AnswerKind { preview, final_frame, refused, superseded };

constexpr bool is_frame(AnswerKind kind) { return kind == AnswerKind::preview || kind == AnswerKind::final_frame; }

struct ReceivedAnswer {
  int64_t seq = 0;
  double at_ms = 0;
  AnswerKind kind = AnswerKind::preview;
};

// Both lists are in the order of time, and the requests' seqs rise.
struct StreamRecord {
  std::vector<SentRequest> requests;
  std::vector<ReceivedAnswer> answers;
  double gateway_lost_ms = std::numeric_limits<double>::infinity();  // Nothing that falls due later is promised.
};

// `late` stands for any broken promise of time, and `lost` for a request that went down with its gateway.
enum class Outcome { final_frame, refused, superseded, late, lost };

// The first deadline that passed with no ending and with nothing heard afterwards, or infinity. From then on, the
// gateway may have been stalled.
double silent_from_ms(const StreamRecord& record);

// Each request ends once and in time, frames never go backwards, and superseding never starves the stream.
// Returns the outcome of each request.
std::vector<Outcome> check_stream(const StreamRecord& record, double round_trip_ms, Violations& found);

}  // namespace dlvr
