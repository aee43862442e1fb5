#include "tools/bench/stream_log.h"

#include "common/protocol/frame_json.h"

namespace dlvr {

ReceivedAnswer read_answer(const LoggedMessage& message, const Spool& spool) {
  const std::string bytes = spool.get(message.bytes);
  const Json json = parse_json(message.is_frame ? manifest_text_of(bytes) : bytes, "the answer");
  const JsonField answer(json);
  const int64_t seq = answer["seq"].integer(INT64_MIN, INT64_MAX);
  if (message.is_frame)
    return {seq, message.at_ms, answer["final"].boolean() ? AnswerKind::final_frame : AnswerKind::preview};
  if (answer["status"].one_of({"refused", "superseded"}) == 1) return {seq, message.at_ms, AnswerKind::superseded};
  if (answer["reason"].text().empty() || answer["message"].text().empty())
    answer.refuse("must give a reason and a message");
  return {seq, message.at_ms, AnswerKind::refused};
}

}  // namespace dlvr
