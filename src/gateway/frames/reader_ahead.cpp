#include "gateway/frames/reader_ahead.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"

namespace dlvr {

constexpr Duration kViewersKept = std::chrono::minutes(1);

void ReaderAhead::note(const std::string& user, uint64_t stream, const FrameRequest& request,
                       const TimestepFacts& facts) {
  const Time now = Clock::now();
  if (now > swept_ + kViewersKept) {
    std::erase_if(viewers_, [this](const auto& entry) { return entry.second->predictor.last_request() < swept_; });
    swept_ = now;
  }
  std::shared_ptr<Viewer>& viewer = viewers_[{user, stream}];
  if (!viewer) viewer = std::make_shared<Viewer>(++last_id_);
  const std::optional<Forecast> forecast = viewer->predictor.next_after(facts.key, now);
  // Small blocks would take hundreds of orders, and the planner cannot tell which of them are in memory.
  if (forecast && find_ && may_be_large(facts.geometry, 0, 0) && !std::exchange(viewer->is_planning, true))
    spawn(loop_, read(viewer, request, *forecast));
}

Async<> ReaderAhead::read(std::shared_ptr<Viewer> viewer, FrameRequest request, Forecast forecast) {
  try {
    const ReadyTimestep timestep = co_await find_(request.dataset, forecast.timestep);
    const TimestepFacts& facts = *timestep.facts;
    const auto rank = [&] { return std::make_shared<const RankedView>(facts, request.view); };
    const std::shared_ptr<const RankedView> ranked_view = co_await run_on(workers_, rank);
    const auto subject = std::make_shared<const Subject>(facts.key, facts.geometry, request.view, facts.content);
    const Duration limit = std::chrono::milliseconds(request.limit_ms);
    for (auto& [holder, tasks] : plan_reading(*ranked_view, timestep, fleet_, limit, forecast.within, Clock::now()))
      send_(holder, {viewer->id, subject, std::move(tasks), true});
  } catch (const Fault& fault) {
    spdlog::debug("cannot read ahead: {}", fault.what());
  }
  viewer->is_planning = false;
}

}  // namespace dlvr
