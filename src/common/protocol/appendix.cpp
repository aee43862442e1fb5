#include "common/protocol/appendix.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/fault.h"
#include "common/protocol/dataset_json.h"

namespace dlvr {
namespace {

[[noreturn]] void clash(const std::string& message) { throw Fault(FaultKind::conflict, "dataset_exists", message); }

void require_same_time(const std::vector<double>& times, size_t timestep, double wanted) {
  if (times[timestep] == wanted) return;
  clash(fmt::format("times: the dataset has {} for timestep {}, not {}", times[timestep], timestep, wanted));
}

// There may be 100,000 times, which are too many to write out for a comparison.
Json without_times(Dataset dataset) {
  dataset.times.clear();
  return to_json(dataset);
}

void require_same_fields(const Json& has, const Json& wanted) {
  std::string differences;
  for (const auto& [key, value] : has.items()) {
    if (value == wanted.at(key)) continue;
    differences += fmt::format("{}{}: the dataset has {}, not {}", differences.empty() ? "" : "; ", key, dump(value),
                               dump(wanted.at(key)));
    if (key == "timesteps" && value < wanted.at(key)) differences += " (append to add more)";
  }
  if (!differences.empty()) clash(differences);
}

}  // namespace

Appendix::Appendix(Json request) : stated_(std::move(request)) {
  const JsonField field(stated_);
  field.allow_only({"times", "first_timestep", "count", "shape", "block", "origin", "spacing", "field", "units",
                    "length_units", "time_units"});
  const auto times = field.find("times"), first = field.find("first_timestep"), count = field.find("count");
  if (times && (first || count)) times->refuse("cannot be given with first_timestep or count");
  if (first) {
    first_ = first->integer(0, kMaxTimesteps - 1);
    count_ = count ? count->integer(1, kMaxTimesteps - first_) : 1;
  } else {
    for (const JsonField& time : field["times"].items(1, kMaxTimesteps)) times_.push_back(time.number());
  }
  for (const char* key : {"times", "first_timestep", "count"}) stated_.erase(key);
}

uint32_t Appendix::add_to(Dataset& dataset) const {
  const Json has = without_times(dataset);
  Json wanted = has;
  for (const auto& [key, value] : stated_.items()) {
    if (!value.is_null()) wanted[key] = value;
  }
  require_same_fields(has, to_json(dataset_from_json(dataset.name, wanted)));

  if (times_.empty() != dataset.times.empty()) {
    clash(times_.empty() ? "times: the dataset has them, so give a new timestep's time instead of its number"
                         : "times: the dataset has none, so give a new timestep's number instead of its time");
  }
  const uint32_t first = times_.empty() ? first_ : add_times_to(dataset.times);
  if (first > dataset.timesteps) {
    clash(fmt::format("first_timestep: the dataset's next is {}, not {}", dataset.timesteps, first));
  }
  dataset.timesteps = times_.empty() ? std::max(dataset.timesteps, first + count_) : dataset.times.size();
  validate(dataset);
  return first;
}

uint32_t Appendix::add_times_to(std::vector<double>& times) const {
  const size_t first = std::ranges::find(times, times_.front()) - times.begin();
  for (size_t timestep = first; const double time : times_) {
    if (timestep == times.size()) {
      // Times may fall, as redshifts do, but they keep their direction.
      const bool turns_back = timestep > 1 && (time > times.back()) != (times.back() >= times.front());
      if (turns_back || time == times.back()) {
        clash(fmt::format("times: {} does not come after the dataset's last, {}", time, times.back()));
      }
      times.push_back(time);
    }
    require_same_time(times, timestep++, time);
  }
  return first;
}

void require_same_description(Dataset dataset, uint32_t appended, const Dataset& wanted) {
  if (wanted.timesteps < dataset.timesteps && wanted.timesteps + appended >= dataset.timesteps) {
    dataset.timesteps = wanted.timesteps;
  }
  require_same_fields(without_times(dataset), without_times(wanted));
  if (dataset.times.empty() != wanted.times.empty()) {
    clash(wanted.times.empty() ? "times: the dataset has them, and none were given" : "times: the dataset has none");
  }
  for (size_t timestep = 0; timestep < wanted.times.size(); ++timestep) {
    require_same_time(dataset.times, timestep, wanted.times[timestep]);
  }
}

}  // namespace dlvr
