#include "common/protocol/append_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <regex>
#include <set>

#include "common/base/fault.h"
#include "common/protocol/dataset_json.h"
#include "common/protocol/units.h"

namespace dlvr {
namespace {

[[noreturn]] void clash(const std::string& message) { throw Fault(FaultKind::conflict, "dataset_exists", message); }

// Releases up to 0.4.0 could read a number in an option one bit off.
bool is_typed_alike(double has, double wanted) { return std::nextafter(has, wanted) == wanted; }

void require_same_time(const std::vector<double>& times, size_t timestep, double wanted) {
  if (is_typed_alike(times[timestep], wanted)) return;
  clash(fmt::format("times: the dataset has {} for timestep {}, not {}", times[timestep], timestep, wanted));
}

// There may be 100,000 times, which are too many to write out for a comparison. The others have rules of their own.
Json plain_fields(Dataset dataset) {
  dataset.times.clear();
  dataset.conversion.reset();
  dataset.beside.clear();
  return to_json(dataset);
}

void require_same_fields(const Json& has, const Json& wanted) {
  std::string differences;
  for (const auto& [key, value] : has.items()) {
    if (value == wanted.at(key)) continue;
    differences += fmt::format("{}{}: the dataset has {}, not {}", differences.empty() ? "" : "; ", key, dump(value),
                               dump(wanted.at(key)));
    if (key.ends_with("units") && value == Json("")) differences += " (state \"\" if all its files had these)";
    if (key == "time_units") differences += " (give the times on the dataset's clock, with --times or times=)";
    if (key == "timesteps" && value < wanted.at(key)) differences += " (append to add more)";
  }
  if (!differences.empty()) clash(differences);
}

// The symbols of a product, with their powers. Nothing for any other text, or for an unclear one such as W/m2 K.
std::optional<std::multiset<std::pair<std::string, int>>> factors_of(const std::string& units) {
  static const std::regex factor(R"(([a-zA-Z_]+)(?:(?:\^|\*\*)?\{?(-?\d\d?)\}?)?( */ *| *[*.] *| +|$))");
  std::multiset<std::pair<std::string, int>> factors;
  std::smatch found;
  bool divides = false;
  for (auto at = units.begin(); at != units.end(); at = found[0].second) {
    if (!std::regex_search(at, units.end(), found, factor, std::regex_constants::match_continuous)) return std::nullopt;
    factors.emplace(found[1], (found[2].matched ? std::stoi(found[2]) : 1) * (divides ? -1 : 1));
    const bool has_slash = found.str(3).find('/') != std::string::npos;
    if (divides && !has_slash && found[3].length() > 0) return std::nullopt;
    divides = has_slash;
  }
  return factors;
}

// As g/cm3, g/cm^3, g/cm**3 and g cm-3 are.
bool are_spelt_alike(const std::string& units, const std::string& others) {
  static const std::regex power(R"(([a-zA-Z])(\^|\*\*))");
  const auto factors = factors_of(units);
  return (factors && factors == factors_of(others)) ||
         std::regex_replace(units, power, "$1") == std::regex_replace(others, power, "$1");
}

void require_same_fields(const Dataset& dataset, Dataset wanted) {
  if (dataset.expression != wanted.expression)
    clash("expression: the dataset was " +
          (dataset.expression.empty() ? "loaded" : "derived as " + dataset.expression));
  if (dataset.periodic != wanted.periodic) {
    clash(fmt::format(R"(periodic: the dataset has "{}", not "{}". State the dataset's, or load under a new name.)",
                      dataset.periodic, wanted.periodic));
  }
  if (dataset.refined != wanted.refined)
    clash(dataset.refined ? "refined: the dataset is refined" : "refined: the dataset is uniform");
  if (dataset.inputs != wanted.inputs)
    clash("inputs: it was derived from earlier datasets of those names. Delete it first.");
  for (const auto place : {&Geometry::origin, &Geometry::spacing}) {
    if (std::ranges::equal(dataset.geometry.*place, wanted.geometry.*place, is_typed_alike))
      wanted.geometry.*place = dataset.geometry.*place;
  }
  if (is_same_unit(wanted.time_units, dataset.time_units)) wanted.time_units = dataset.time_units;
  if (is_same_unit(wanted.length_units, dataset.length_units)) wanted.length_units = dataset.length_units;
  if (are_spelt_alike(wanted.units, dataset.units)) wanted.units = dataset.units;
  // Release 0.2.0 kept no unit of length, whatever a file said.
  if (!dataset.conversion && wanted.conversion && dataset.length_units.empty()) wanted.length_units.clear();
  require_same_fields(plain_fields(dataset), plain_fields(std::move(wanted)));
}

// For a dataset that does not say how its files were read, as none of release 0.2.0 does.
void require_no_guess(const Dataset& dataset, const Conversion& wanted, bool names_units) {
  if (wanted.turned_by_file) {
    clash(
        "conversion: what this file says would scale or turn its array, and the dataset does not record the same of "
        "its "
        "other timesteps. Load them all under a new name, or upload the bare array from Python.");
  }
  if (wanted.scale != 1 && !names_units && !dataset.units.empty()) {
    clash(fmt::format("units: the dataset has {}, and records no scale. If {} leads to those units, state them too.",
                      dataset.units, wanted.scale));
  }
}

void require_every_fill(const Conversion& has, const Conversion& wanted) {
  if (!has.fills || !wanted.fills) return;
  const std::set<double> given(wanted.fills->begin(), wanted.fills->end());
  const auto forgotten = std::ranges::find_if(*has.fills, [&](double fill) { return !given.contains(fill); });
  if (forgotten == has.fills->end()) return;
  clash(
      fmt::format("conversion: the dataset was loaded with the fill value {}. Give it for every timestep, or if it is "
                  "true data in this one, give the fill value nan.",
                  *forgotten));
}

// Files in other units may be brought to the dataset's by another scale, if the loader `names_units`.
void require_same_conversion(const Dataset& dataset, const std::optional<Conversion>& wanted, bool names_units) {
  if (!wanted) return;
  if (!dataset.conversion) return require_no_guess(dataset, *wanted, names_units);
  const Conversion& has = *dataset.conversion;
  require_every_fill(has, *wanted);
  if (has.flipped != wanted->flipped) {
    clash(fmt::format(
        "conversion: the dataset was loaded flipped along {}, and this would be along {}. Give the same signs of "
        "spacing for every timestep. If a pressure or a depth flips this one, load them all under a new name.",
        has.flipped.empty() ? "no axis" : has.flipped, wanted->flipped.empty() ? "no axis" : wanted->flipped));
  }
  // Otherwise the shape tells.
  const auto [nx, ny, nz] = dataset.geometry.shape;
  const bool in_other_order =
      has.transposed != wanted->transposed || (!has.axes.empty() && !wanted->axes.empty() && has.axes != wanted->axes);
  if (in_other_order && (nx == ny || ny == nz || nz == nx)) {
    clash("conversion: the dataset was loaded with its axes in another order. State the same for every timestep.");
  }
  const bool in_other_units =
      !has.units.empty() && !wanted->units.empty() && !are_spelt_alike(has.units, wanted->units);
  // Values that named no units, and were taken as they were, are in the dataset's.
  const bool follows_bare_values = has.units.empty() && has.scale == 1 && has.offset == 0 && !wanted->units.empty() &&
                                   !are_spelt_alike(dataset.units, wanted->units);
  if (has.scale != wanted->scale || has.offset != wanted->offset) {
    // So are those that follow files which were converted, once the loader has said so.
    const bool was_converted =
        !has.units.empty() && !dataset.units.empty() && !are_spelt_alike(has.units, dataset.units);
    if (was_converted && wanted->units.empty() && wanted->scale == 1 && wanted->offset == 0) {
      if (names_units) return;
      clash(fmt::format(
          "units: the dataset was converted from {0} to {1}, and these values name none. If they are in {1}, state "
          "those units. If they are in {0}, give the scale {2} and the offset {3}.",
          has.units, dataset.units, has.scale, has.offset));
    }
    // An offset may be left out only if it had led to the units that this file has already.
    const bool needs_no_offset = has.scale == 1 && in_other_units && are_spelt_alike(wanted->units, dataset.units);
    const bool lacks_offset = has.offset != 0 && wanted->offset == 0 && !needs_no_offset;
    if ((in_other_units || follows_bare_values) && !lacks_offset && names_units && !dataset.units.empty()) return;
    clash(
        fmt::format("conversion: the dataset was loaded with the scale {} and the offset {}, not {} and {}. Give "
                    "the same for every timestep.",
                    has.scale, has.offset, wanted->scale, wanted->offset));
  }
  if (in_other_units) {
    clash(fmt::format("conversion: the dataset was loaded from values in {}, not {}", has.units, wanted->units));
  }
}

// Into its groups and its name. Numbers in groups count timesteps, unless they follow a word that says otherwise.
std::pair<std::string, std::string> split_path(const std::string& path) {
  const size_t name = path.rfind('/') + 1;
  static const std::regex no_word(
      R"((time_?level|(?:component|dust|extension|fluid|level|material|phase|species|type)[_/]?\d+)|\de[-+]\d|[^/a-z])",
      std::regex::icase);
  return {std::regex_replace(path.substr(0, name), no_word, "$1"), path.substr(name)};
}

void require_same_quantity(const Dataset& dataset, const Conversion& wanted) {
  const bool is_recorded = dataset.conversion && !dataset.conversion->field.empty();
  const std::string& has = is_recorded ? dataset.conversion->field : dataset.field;
  const auto [group, name] = split_path(has);
  const auto [wanted_group, wanted_name] = split_path(wanted.field);
  const bool is_same_group = group.empty() || wanted_group.empty() || group == wanted_group;
  const bool is_same_name = wanted_name == dataset.field || field_match_of(name, wanted_name) != FieldMatch::other;
  // An array with no name of its own is known by its group, as in an extension of FITS.
  const bool is_unnamed = has.ends_with('/');
  const bool is_same_unnamed = is_unnamed ? field_match_of(has, wanted.field) != FieldMatch::other : !is_recorded;
  const bool is_same_named = is_unnamed ? wanted_name == dataset.field : is_same_group && is_same_name;
  if (wanted_name.empty() ? is_same_unnamed : is_same_named) return;
  // Releases up to 0.4.0 recorded component0/velocity/0 as velocity/0.
  if (wanted.field == fmt::format("component{}/{}", name, has)) return;
  clash(
      fmt::format("field: the dataset holds '{}', not '{}'. If they are the same, state the dataset's field, with "
                  "--field or field=.",
                  has, wanted.field));
}

// The one rule for what may join a dataset, whether it is appended or fills a timestep that is there.
void require_fit_to_join(const Dataset& dataset, Dataset wanted, bool names_units) {
  if (wanted.conversion && !wanted.conversion->field_is_stated && !wanted.conversion->field.empty()) {
    require_same_quantity(dataset, *wanted.conversion);
    if (wanted.conversion->field.ends_with(wanted.field)) wanted.field = dataset.field;
  }
  require_same_fields(dataset, wanted);
  require_same_conversion(dataset, wanted.conversion, names_units);
}

}  // namespace

AppendRequest::AppendRequest(Json request) : stated_(std::move(request)) {
  const JsonField field(stated_);
  field.allow_only({"times", "first_timestep", "count", "shape", "block", "origin", "spacing", "field", "units",
                    "length_units", "time_units", "conversion", "beside", "periodic", "refined"});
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

uint32_t AppendRequest::add_to(Dataset& dataset) const {
  Json wanted = plain_fields(dataset);
  for (const auto& [key, value] : stated_.items()) {
    if (!value.is_null()) wanted[key] = value;
  }
  const Dataset described = dataset_from_json(dataset.name, wanted);
  require_fit_to_join(dataset, described, JsonField(stated_).find("units").has_value());
  if (!described.beside.empty() && described.beside != dataset.beside)
    clash(fmt::format("beside: the dataset was not put beside {}, and appending does not move it", described.beside));
  record_new_fills(dataset, described);

  if (times_.empty() != dataset.times.empty()) {
    clash(times_.empty() ? "times: the dataset has them, so give a new timestep's time instead of its number"
                         : "times: the dataset has none, so give a new timestep's number instead of its time");
  }
  const uint32_t first = times_.empty() ? first_ : add_times_to(dataset.times);
  if (first > dataset.timesteps) {
    clash(fmt::format("first_timestep: the dataset's next is {}, not {}", dataset.timesteps, first));
  }
  // One that starts at a saved timestep is compared with that, which shows another scale or fill value.
  if (!dataset.conversion && first == dataset.timesteps && described.conversion &&
      described.conversion->fills == std::vector<double>{}) {
    clash(
        "conversion: the dataset does not record how its files were read. Give the scale, offset and fill values of "
        "its "
        "first load, with the fill value nan (--fill nan) if that had none.");
  }
  dataset.timesteps = times_.empty() ? std::max(dataset.timesteps, first + count_) : dataset.times.size();
  validate(dataset);
  return first;
}

uint32_t AppendRequest::add_times_to(std::vector<double>& times) const {
  auto known = std::ranges::find(times, times_.front());
  if (known == times.end()) known = std::ranges::find_if(times, std::bind_front(is_typed_alike, times_.front()));
  const size_t first = known - times.begin();
  for (size_t timestep = first; const double time : times_) {
    if (timestep == times.size()) {
      // Times may fall, as redshifts do, but they keep their direction. Only two that come together can show that they
      // fall: one alone may just have been overtaken.
      if (timestep == 1 && first == 1 && time < times.back()) {
        clash(
            fmt::format("times: {} does not come after the dataset's last, {}. If times fall, append the first two "
                        "together.",
                        time, times.back()));
      }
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

void record_new_fills(Dataset& dataset, const Dataset& wanted) {
  if (!dataset.conversion || !wanted.conversion || !wanted.conversion->fills) return;
  const std::set<double> fills(wanted.conversion->fills->begin(), wanted.conversion->fills->end());
  dataset.conversion->fills.emplace(fills.begin(), fills.end());
}

void require_same_description(Dataset dataset, uint32_t appended, const Dataset& wanted) {
  if (wanted.timesteps < dataset.timesteps && wanted.timesteps + appended >= dataset.timesteps) {
    dataset.timesteps = wanted.timesteps;
  }
  require_fit_to_join(dataset, wanted, /*names_units=*/true);
  if (dataset.times.empty() != wanted.times.empty()) {
    clash(wanted.times.empty() ? "times: the dataset has them, and none were given" : "times: the dataset has none");
  }
  for (size_t timestep = 0; timestep < wanted.times.size(); ++timestep) {
    require_same_time(dataset.times, timestep, wanted.times[timestep]);
  }
}

}  // namespace dlvr
