#include "tools/formats/series.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <regex>
#include <set>

#include "common/protocol/appendix.h"
#include "tools/source/raw.h"

namespace dlvr {
namespace {

// As two whole numbers, which is how `ls -v` reads it.
std::pair<double, double> as_version(const std::string& number) {
  const size_t point = number.find('.');
  return {std::stod(number.substr(0, point)), point == std::string::npos ? -1 : std::stod(number.substr(point + 1))};
}

// As the last numbers of run1.8, run1.16 and run1.24 do.
bool count_evenly(const std::vector<std::vector<std::string>>& numbers, size_t place) {
  const auto last = [&](size_t n) { return std::stod(numbers[n][place].substr(numbers[n][place].find('.') + 1)); };
  std::vector<double> steps;
  for (size_t n = 1; n < numbers.size(); ++n) {
    if (std::min(numbers[n - 1].size(), numbers[n].size()) > place) steps.push_back(last(n) - last(n - 1));
  }
  return steps.size() > 1 && std::ranges::min(steps) == std::ranges::max(steps);
}

// Refuses s10 before s2, as a shell sorts, and t0.5 before t0.25, as `ls -v` does.
void require_numbered_in_order(const std::vector<std::filesystem::path>& paths) {
  static const std::regex number(R"(\d+(\.\d+)?)"), pair_of_numbers(R"(\d+\.\d+0)");
  std::vector<std::string> patterns;
  std::vector<std::vector<std::string>> numbers;
  std::set<size_t> with_points, pairs;  // Where run3.10 is among them, the point parts two whole numbers.
  for (const std::filesystem::path& path : paths) {
    const std::string& text = path.native();
    patterns.push_back(std::regex_replace(text, number, "0"));
    const auto& some = numbers.emplace_back(std::sregex_token_iterator(text.begin(), text.end(), number),
                                            std::sregex_token_iterator());
    for (size_t place = 0; place < some.size(); ++place) {
      if (some[place].find('.') != std::string::npos) with_points.insert(place);
      if (std::regex_match(some[place], pair_of_numbers)) pairs.insert(place);
    }
  }
  const bool rise_as_versions = std::ranges::is_sorted(numbers, [](const auto& a, const auto& b) {
    return std::ranges::lexicographical_compare(a, b, {}, as_version, as_version);
  });
  std::vector<Fault> refusals;
  size_t falling = 0;
  for (size_t n = 1; n < paths.size(); ++n) {
    if (patterns[n - 1] != patterns[n] || numbers[n - 1] == numbers[n]) continue;
    const size_t place = std::ranges::mismatch(numbers[n - 1], numbers[n]).in2 - numbers[n].begin();
    const std::string &a = numbers[n - 1][place], &b = numbers[n][place];
    const bool is_fraction = with_points.contains(place) && !pairs.contains(place);
    const bool falls = is_fraction ? std::stod(a) > std::stod(b) : as_version(a) > as_version(b);
    falling += falls ? 1 : 0;
    const bool is_misread = falls && rise_as_versions && !count_evenly(numbers, place);
    if (!falls || (a > b && !a.starts_with(b) && !is_misread)) continue;
    refusals.push_back(bad_file(
        paths[n - 1], fmt::format("it comes before {}, as names are sorted. List the files in the order of time{}, or "
                                  "load them one at a time with --first-timestep.",
                                  paths[n].string(), is_fraction ? "" : ", for example with $(ls -v PATTERN)")));
  }
  // As z10, z6 and z3 do, which no sorting gives.
  const bool counts_down = falling + 1 == paths.size() && refusals.size() < falling;
  if (!refusals.empty() && !counts_down) throw Fault(refusals.front());
}

Fault other_field(const std::filesystem::path& path, const std::string& field, const std::string& first) {
  return bad_file(path, fmt::format("it holds '{}' and an earlier file '{}', but a dataset is one field. If they are "
                                    "the same, name it with --field.",
                                    field, first));
}

}  // namespace

FileSeries::FileSeries(const std::vector<std::filesystem::path>& paths, ReadOptions options, unsigned threads,
                       StatedByUser stated)
    : options_(std::move(options)), first_(open_volume_file(paths.front(), options_)) {
  shape_ = first_.array->shape();
  first_.array.reset();
  std::map<Kinship, std::pair<std::filesystem::path, std::string>> kin;  // A file of each kind, with its field.
  for (const std::filesystem::path& path : paths) {
    const VolumeFile file = open_volume_file(path, options_);
    if (file.array->shape() != shape_) {
      throw bad_file(path, fmt::format("it has {} voxels, but {} has {}", fmt::join(file.array->shape(), " x "),
                                       paths.front().string(), fmt::join(shape_, " x ")));
    }
    if (file.origin != first_.origin || file.spacing != first_.spacing || file.units != first_.units ||
        file.length_units != first_.length_units) {
      throw bad_file(path, fmt::format("its origin, spacing or units are not those of {}", paths.front().string()));
    }
    if (!stated.field) kin.try_emplace(require_one_field(path, file), path, file.field);
    timesteps_.push_back({path, 0, file.time, file.time_units, file.array->files()});
    for (uint32_t timestep = 1; timestep < file.timesteps; ++timestep) {
      timesteps_.push_back(
          {path, timestep, open_volume_file(path, options_, timestep).time, file.time_units, file.array->files()});
    }
  }
  put_in_order(paths, stated.times);
  if (kin.contains(Kinship::unclear) && !kin.contains(Kinship::counted) && !stated.times && times_.empty()) {
    const auto& [path, field] = kin.at(Kinship::unclear);
    throw other_field(path, field, first_.field);
  }
  for (const Place& place : timesteps_) {
    if (check_values(*open_volume_file(place.path, options_, place.timestep).array, place.path, options_, threads))
      continue;
    warnings_.push_back(fmt::format("{}{} has no data at all", place.path.string(),
                                    options_.first_axis_is_time ? fmt::format(" at {}", place.timestep) : ""));
  }
}

Kinship FileSeries::require_one_field(const std::filesystem::path& path, const VolumeFile& file) {
  if (first_.field.empty()) first_.field = file.field;
  if (file.field.empty() || file.field == first_.field) return Kinship::same;
  const Kinship kinship = kinship_of(file.field, first_.field);
  if ((file.time && file.time == first_.time) || kinship == Kinship::other)
    throw other_field(path, file.field, first_.field);
  if (warnings_.empty()) {
    warnings_.push_back(fmt::format("'{}' and '{}' are taken for timesteps of one field", first_.field, file.field));
  }
  return kinship;
}

void FileSeries::put_in_order(const std::vector<std::filesystem::path>& paths, bool times_are_stated) {
  if (!std::ranges::all_of(timesteps_, [](const Place& place) { return place.time.has_value(); })) {
    return require_numbered_in_order(paths);
  }
  const auto odd = std::ranges::adjacent_find(timesteps_, std::not_fn(are_same_time_units), &Place::time_units);
  if (odd != timesteps_.end()) {
    if (times_are_stated) return require_numbered_in_order(paths);
    throw bad_file(odd[1].path, fmt::format("it counts time in '{}', but {} in '{}'. Give --times.", odd[1].time_units,
                                            odd[0].path.string(), odd[0].time_units));
  }
  if (std::ranges::adjacent_find(timesteps_, std::not_equal_to{}, &Place::time) == timesteps_.end()) {
    require_numbered_in_order(paths);
    if (timesteps_.size() > 1 && !times_are_stated) return;  // A time that they all share is none's own.
  }
  if (!times_are_stated) std::ranges::stable_sort(timesteps_, {}, &Place::time);
  for (const Place& place : timesteps_) times_.push_back(place.time.value_or(0));
  if (!std::ranges::is_sorted(times_) && !std::ranges::is_sorted(times_, std::greater{})) {
    throw bad_file(paths.front(),
                   fmt::format("the files' own times, {}, are out of order. List the files in the order of time.",
                               fmt::join(times_, ", ")));
  }
}

std::unique_ptr<VolumeSource> FileSeries::open(size_t timestep) const {
  const Place& place = timesteps_.at(timestep);
  auto array = open_volume_file(place.path, options_, place.timestep).array;
  for (const FileStamp& file : place.files) file.require_unchanged();
  return array;
}

}  // namespace dlvr
