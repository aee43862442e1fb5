#include "tools/bench/judge.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/base/fault.h"
#include "common/base/parallel.h"
#include "tools/client/files.h"
#include "tools/verify/frame_check.h"

namespace dlvr {
namespace {

struct ReceivedFrame {
  SentRequest request;
  LoggedMessage message;
  bool final = false;
};

// One planned request while it is being judged.
struct Case {
  std::optional<Verdict> verdict;
  double deadline_ms = 0;      // That of its first sending.
  double ended_ms = INFINITY;  // When its first timely ending came, on any stream.
  double taken_ms = INFINITY;  // When a client would settle for that.
  std::vector<ReceivedFrame> frames;
  Violations found;
};

struct ReadStream {
  StreamRecord record;
  std::vector<LoggedMessage> messages;  // One for each of the record's answers.
  Violations found;
};

void report(const Violations& some, std::string_view where, Violations& all) {
  for (const Violation& violation : some)
    all.push_back({violation.kind, fmt::format("{}: {}", where, violation.detail)});
}

ReadStream read_stream(const StreamLog& log, const Spool& spool, const JudgeOptions& options) {
  const bool was_refused = options.streams_may_be_refused && log.broke_ms && log.messages.empty();
  const bool may_break = !log.was_ignored && (was_refused || options.stopped_gateways.contains(log.gateway));
  ReadStream stream{{log.requests}};
  for (const LoggedMessage& message : log.messages) {
    try {
      stream.record.answers.push_back(read_answer(message, spool));
      stream.messages.push_back(message);
    } catch (const Fault& fault) {
      stream.found.push_back({"stream.unreadable", fault.what()});
    }
  }
  if (may_break)
    stream.record.gateway_lost_ms =
        std::min({log.broke_ms.value_or(INFINITY), log.stalled_ms.value_or(INFINITY), silent_from_ms(stream.record)});
  if (log.broke_ms && !may_break)
    stream.found.push_back({"stream.broke", fmt::format("at {:.0f} ms: {}", *log.broke_ms, log.cause)});
  return stream;
}

double ending_ms(const StreamRecord& record, int64_t seq) {
  const auto ending = std::ranges::find_if(record.answers, [seq](const ReceivedAnswer& answer) {
    return answer.seq == seq && answer.kind != AnswerKind::preview;
  });
  return ending == record.answers.end() ? INFINITY : ending->at_ms;
}

// Of a request that went to several gateways, the first ending within its first deadline counts. As in the
// clients, a refusal waits a while for another gateway's frame.
void file_outcome(const SentRequest& request, Outcome outcome, double ended_ms, Case& of) {
  if (!of.verdict) {
    of.verdict = {.sent_ms = request.at_ms};
    of.deadline_ms = request.deadline_ms();
  }
  if (outcome == Outcome::lost) return;
  constexpr double kLongestWaitOfRefusalMs = 2000;
  const double taken_ms = ended_ms + (outcome == Outcome::refused ? kLongestWaitOfRefusalMs : 0);
  if (outcome == Outcome::late) {
    if (of.verdict->outcome == Outcome::lost) of.verdict->outcome = outcome;
  } else if (taken_ms < of.taken_ms && (ended_ms <= of.deadline_ms || request.at_ms == of.verdict->sent_ms)) {
    of.ended_ms = ended_ms;
    of.taken_ms = taken_ms;
    of.verdict->outcome = outcome;
  }
}

void file_stream(const ReadStream& stream, std::span<const Outcome> outcomes, std::vector<Case>& cases) {
  const std::vector<SentRequest>& requests = stream.record.requests;
  for (size_t n = 0; n < requests.size(); ++n) {
    file_outcome(requests[n], outcomes[n], ending_ms(stream.record, requests[n].seq), cases[requests[n].seq]);
  }
  for (size_t n = 0; n < stream.messages.size(); ++n) {
    const ReceivedAnswer& answer = stream.record.answers[n];
    const auto request = std::ranges::find(requests, answer.seq, &SentRequest::seq);
    if (request == requests.end() || !is_frame(answer.kind)) continue;
    cases[answer.seq].frames.push_back({*request, stream.messages[n], answer.kind == AnswerKind::final_frame});
  }
}

// What the losing gateway sends after the ending is checked, but never shown.
void count_pictures(Case& of) {
  for (const ReceivedFrame& frame : of.frames) {
    if (frame.message.at_ms <= of.ended_ms) of.verdict->pictures_ms.push_back(frame.message.at_ms);
    of.verdict->picture_bytes += frame.message.bytes.size;
  }
  std::ranges::sort(of.verdict->pictures_ms);
}

void grade(const CheckedFrame& frame, const PictureCheck& picture, Verdict& verdict) {
  verdict.quality_db = picture.quality_db(frame.image, frame.manifest);
  verdict.excused = frame.excused;
  verdict.ray_share = frame.manifest.rays().area() / frame.manifest.request.view.pixels().area();
  verdict.bits = frame.manifest.bits;
  for (const Level level : frame.manifest.levels) ++verdict.blocks[level == kMissing ? kLevels : level];
}

size_t spots_for(const PlannedRequest& planned, const JudgeOptions& options) {
  return std::max(options.checked_pixels, planned.settled ? options.quality_pixels : 0);
}

void check_frames(const PlannedRequest& planned, const VoxelSource& voxels, const Spool& spool,
                  const JudgeOptions& options, Case& of) {
  const View& view = planned.request.view;
  const int64_t seq = of.frames.front().request.seq;
  const PictureCheck picture(voxels, view, choose_spots(view, spots_for(planned, options), seq), 1);
  FrameContext context{planned.request, options.holders, 0, options.checked_pixels};
  std::optional<Manifest> earlier;
  for (const ReceivedFrame& received : of.frames) {
    const std::string png = spool.get(received.message.bytes);
    context.request.limit_ms = received.request.limit_ms;
    context.age_ms = received.message.at_ms - received.request.at_ms;
    if (options.holders.may_have_failed) {
      context.holders.may_have_failed = [&](const std::string& holder, double from_ms, double to_ms) {
        return options.holders.may_have_failed(holder, received.request.at_ms + from_ms,
                                               received.request.at_ms + to_ms);
      };
    }
    const size_t found_before = of.found.size();
    if (std::optional<CheckedFrame> frame = check_frame(png, context, picture, of.found)) {
      if (earlier) check_same_ranking(*earlier, frame->manifest, of.found);
      const bool is_ending = received.final && received.message.at_ms == of.ended_ms;
      if (is_ending && planned.settled) grade(*frame, picture, *of.verdict);
      earlier = std::move(frame->manifest);
    }
    if (of.found.size() > found_before && !options.evidence_dir.empty()) {
      std::filesystem::create_directories(options.evidence_dir);
      write_output(options.evidence_dir / fmt::format("seq-{}-at-{:.0f}.png", seq, received.message.at_ms), png);
    }
  }
}

// One timestep at a time, since each may fill the memory.
void check_all_frames(std::span<const PlannedRequest> plan, const Spool& spool, const JudgeOptions& options,
                      std::vector<Case>& cases) {
  std::map<uint32_t, std::vector<size_t>> by_timestep;
  for (size_t seq = 0; seq < plan.size(); ++seq) {
    if (!cases[seq].frames.empty()) by_timestep[plan[seq].request.timestep].push_back(seq);
  }
  for (const auto& entry : by_timestep) {
    const std::vector<size_t>& seqs = entry.second;
    double rays = 0;
    for (const size_t seq : seqs)
      rays += spots_for(plan[seq], options) + options.checked_pixels * cases[seq].frames.size();
    const std::unique_ptr<VoxelSource> voxels = options.open_voxels(entry.first, rays);
    for_each_in_parallel(seqs.size(), options.threads,
                         [&](size_t n) { check_frames(plan[seqs[n]], *voxels, spool, options, cases[seqs[n]]); });
  }
}

}  // namespace

std::vector<Verdict> judge(std::span<const PlannedRequest> plan, std::span<const StreamLog> logs, const Spool& spool,
                           const JudgeOptions& options, Violations& found) {
  std::vector<ReadStream> streams(logs.size());
  for_each_in_parallel(logs.size(), options.threads,
                       [&](size_t n) { streams[n] = read_stream(logs[n], spool, options); });
  std::vector<Case> cases(plan.size());
  for (size_t n = 0; n < logs.size(); ++n) {
    file_stream(streams[n], check_stream(streams[n].record, options.round_trip_ms, streams[n].found), cases);
    report(streams[n].found, fmt::format("user {} on {}", logs[n].user, logs[n].gateway), found);
  }
  check_all_frames(plan, spool, options, cases);
  std::vector<Verdict> verdicts;
  for (size_t seq = 0; seq < plan.size(); ++seq) {
    report(cases[seq].found, fmt::format("user {}, seq {}", plan[seq].user, seq), found);
    count_pictures(cases[seq]);
    verdicts.push_back(cases[seq].verdict.value());
  }
  return verdicts;
}

}  // namespace dlvr
