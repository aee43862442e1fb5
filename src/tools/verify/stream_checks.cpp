#include "tools/verify/stream_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "common/protocol/frame.h"

namespace dlvr {
namespace {

// Gives each request's ending, or null, and checks the order of the answers.
std::vector<const ReceivedAnswer*> find_endings(const StreamRecord& record, Violations& found) {
  std::vector<const ReceivedAnswer*> endings(record.requests.size());
  int64_t newest_frame = INT64_MIN;
  for (const ReceivedAnswer& answer : record.answers) {
    const auto request = std::ranges::lower_bound(record.requests, answer.seq, {}, &SentRequest::seq);
    if (request == record.requests.end() || request->seq != answer.seq || request->at_ms > answer.at_ms) {
      found.push_back({"stream.unknown_seq", fmt::format("an answer to seq {}, which had not been sent", answer.seq)});
      continue;
    }
    const ReceivedAnswer*& ending = endings[request - record.requests.begin()];
    if (ending)
      found.push_back({"stream.after_ending", fmt::format("seq {} was answered after its ending", answer.seq)});
    if (!ending && answer.kind != AnswerKind::preview) ending = &answer;
    if (!is_frame(answer.kind)) continue;
    if (answer.seq < newest_frame) {
      found.push_back(
          {"stream.backwards", fmt::format("a frame for seq {} came after one for {}", answer.seq, newest_frame)});
    }
    newest_frame = std::max(newest_frame, answer.seq);
  }
  return endings;
}

bool gets_picture_or_refusal(const StreamRecord& record, const SentRequest& request) {
  auto answer = std::ranges::lower_bound(record.answers, request.at_ms, {}, &ReceivedAnswer::at_ms);
  while (answer != record.answers.end() && answer->kind == AnswerKind::superseded) ++answer;
  return answer != record.answers.end() && answer->at_ms <= request.deadline_ms();
}

std::optional<Violation> broken_promise(const StreamRecord& record, size_t n, const ReceivedAnswer* ending,
                                        double round_trip_ms) {
  const SentRequest& request = record.requests[n];
  if (!ending) return Violation{"time.no_ending", fmt::format("seq {} never ended", request.seq)};
  const bool refused = ending->kind == AnswerKind::refused;
  const double took_ms = ending->at_ms - request.at_ms,
               allowed_ms = kGraceMs + (refused ? round_trip_ms : request.limit_ms);
  if (took_ms > allowed_ms) {
    return Violation{
        refused ? "time.late_refusal" : "time.late",
        fmt::format("seq {} ended after {:.0f} ms, and {:.0f} are allowed", request.seq, took_ms, allowed_ms)};
  }
  if (ending->kind == AnswerKind::superseded &&
      (n + 1 == record.requests.size() || record.requests[n + 1].at_ms > ending->at_ms)) {
    return Violation{"time.false_superseded", fmt::format("seq {} was superseded by nothing", request.seq)};
  }
  return std::nullopt;
}

Outcome outcome_of(AnswerKind ending) {
  if (ending == AnswerKind::final_frame) return Outcome::final_frame;
  return ending == AnswerKind::refused ? Outcome::refused : Outcome::superseded;
}

}  // namespace

double SentRequest::deadline_ms() const { return at_ms + limit_ms + kGraceMs; }

double silent_from_ms(const StreamRecord& record) {
  Violations reported_by_check_stream;
  const std::vector<const ReceivedAnswer*> endings = find_endings(record, reported_by_check_stream);
  const double last_heard_ms = record.answers.empty() ? 0 : record.answers.back().at_ms;
  double silent_ms = std::numeric_limits<double>::infinity();
  for (size_t n = 0; n < endings.size(); ++n) {
    const double deadline_ms = record.requests[n].deadline_ms();
    if (!endings[n] && deadline_ms > last_heard_ms) silent_ms = std::min(silent_ms, deadline_ms);
  }
  return silent_ms;
}

std::vector<Outcome> check_stream(const StreamRecord& record, double round_trip_ms, Violations& found) {
  const std::vector<const ReceivedAnswer*> endings = find_endings(record, found);
  std::vector<Outcome> outcomes;
  for (size_t n = 0; n < endings.size(); ++n) {
    const SentRequest& request = record.requests[n];
    const bool promised = request.deadline_ms() < record.gateway_lost_ms;
    const std::optional<Violation> broken = broken_promise(record, n, endings[n], round_trip_ms);
    outcomes.push_back(!broken ? outcome_of(endings[n]->kind) : promised ? Outcome::late : Outcome::lost);
    if (outcomes.back() == Outcome::late) found.push_back(*broken);
    if (outcomes.back() == Outcome::superseded && promised && !gets_picture_or_refusal(record, request)) {
      found.push_back({"stream.starved", fmt::format("no picture at all came in the time of seq {}", request.seq)});
    }
  }
  return outcomes;
}

}  // namespace dlvr
