#include "gateway/frames/reader_ahead.h"

#include <boost/asio/post.hpp>
#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "gateway/schedule/planning.h"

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

// A guess is ranked after all frames, and only while it may yet come true.
Async<> ReaderAhead::read(std::shared_ptr<Viewer> viewer, FrameRequest request, Forecast forecast) {
  const Time stale = Clock::now() + 2 * forecast.within;
  try {
    const ReadyTimestep timestep = co_await find_(request.dataset, forecast.timestep);
    rankers_.post(Time::max(), [=, this] {
      auto ranked_view =
          Clock::now() < stale ? std::make_shared<const RankedView>(*timestep.facts, request.view) : nullptr;
      asio::post(loop_, [=, this, ranked_view = std::move(ranked_view)] {
        viewer->is_planning = ranked_view != nullptr;
        if (ranked_view) order(viewer, request, timestep, ranked_view, forecast.within);
      });
    });
  } catch (const Fault& fault) {
    spdlog::debug("cannot read ahead: {}", fault.what());
    viewer->is_planning = false;
  }
}

void ReaderAhead::order(const std::shared_ptr<Viewer>& viewer, const FrameRequest& request,
                        const ReadyTimestep& timestep, const std::shared_ptr<const RankedView>& ranked_view,
                        Duration within) {
  rankers_.post(Time::max(), [=, this, timestep = snapshot_of(timestep), fleet = fleet_.snapshot(ranked_view->style()),
                              taken = Clock::now()] {
    const TimestepFacts& facts = *timestep.facts;
    const auto subject = std::make_shared<const Subject>(facts.key, facts.geometry, request.view, facts.content);
    const Duration limit = std::chrono::milliseconds(request.limit_ms);
    auto by_holder =
        plan_reading(*ranked_view, timestep, fleet, limit, within, taken, bit_options_for(request, *ranked_view));
    asio::post(loop_, [this, viewer, subject, by_holder = std::move(by_holder)]() mutable {
      viewer->is_planning = false;
      for (auto& [holder, tasks] : by_holder) send_(holder, {viewer->id, subject, std::move(tasks), true});
    });
  });
}

}  // namespace dlvr
