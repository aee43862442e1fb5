#include "schedule/stream_pace.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Requests that follow each other this closely are a drag. It starts a picture at most this often while one is out.
constexpr Duration kDragStep = 260ms, kDragPictureStep = 190ms;
constexpr double kDragStepsPerBacklog = 3;
constexpr double kDragShareOfFleet = 0.3, kDragShareOfLink = 0.18;

// Long enough for a drag's next view to take a waiting one's place, and short enough to refuse it after all.
constexpr Duration kTightWait = 110ms;

constexpr Duration kRecently = 10s;

}  // namespace

Duration StreamPace::note_request(Time arrived, Duration time_allowed) {
  const std::optional<Time> last = std::exchange(last_request_, arrived);
  return last && arrived - *last < kDragStep ? std::min((arrived - *last) * 3 / 2, time_allowed / 4) : 0s;
}

void StreamPace::note_cost(const Demand& picture, const FleetModel& fleet) {
  picture_step_ = from_seconds(std::max(picture.effort / (kDragShareOfFleet * fleet.capacity()),
                                        picture.bytes / (kDragShareOfLink * fleet.link.bytes_per_s())));
}

Duration StreamPace::longest_wait(Duration time_allowed) const {
  if (admission_ == Admission::refused) return 0s;
  return std::min(time_allowed / 4, admission_ == Admission::tight ? kTightWait : Duration::max());
}

// On a busy fleet or a slow link, a drag's pictures would crowd out everyone else's.
bool StreamPace::is_too_soon(const FleetModel& fleet, Duration outlet_backlog, Time now) const {
  const double backlog_s =
      std::max({fleet.usual_backlog_s(), fleet.usual_link_backlog_s(), to_seconds(outlet_backlog)});
  return now <
         last_start_ + std::max({kDragPictureStep, picture_step_, from_seconds(kDragStepsPerBacklog * backlog_s)});
}

bool StreamPace::is_about(Time now) const { return now < last_request_.value_or(opened_) + kRecently; }

}  // namespace dlvr
