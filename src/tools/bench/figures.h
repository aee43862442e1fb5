#pragma once

#include <span>
#include <string>

#include "common/protocol/json.h"
#include "tools/bench/judge.h"
#include "tools/bench/processor_watch.h"

namespace dlvr {

// The figures of a run, which docs/internals/benchmarking.md defines.
Json figures_of(std::span<const PlannedRequest> plan, std::span<const Verdict> verdicts);

// The share of these qualities that are under 30 dB. It varies less between runs than the headline does.
double poor_share(std::span<const double> qualities_db);

Json per_frame_ms(const ProcessorTimes& used, double settled_frames);

// The waits for a picture during drags, in milliseconds.
std::vector<double> drag_gaps(std::span<const PlannedRequest> plan, std::span<const Verdict> verdicts);

std::string figures_text(const Json& figures);

// One line of JSON for each request.
std::string request_log(std::span<const PlannedRequest> plan, std::span<const Verdict> verdicts);

}  // namespace dlvr
