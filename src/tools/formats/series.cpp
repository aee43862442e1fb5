#include "tools/formats/series.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "common/protocol/conversion.h"
#include "tools/source/raw.h"

namespace dlvr {
namespace {

// Whether the two are like s10 and s2, which a shell sorts in that order.
bool are_sorted_as_text(const std::string& earlier, const std::string& later) {
  static const std::regex number(R"(\d+(\.\d+)?)");
  if (std::regex_replace(earlier, number, "0") != std::regex_replace(later, number, "0")) return false;
  using Numbers = std::sregex_token_iterator;
  const auto [ours, theirs] = std::mismatch(Numbers(earlier.begin(), earlier.end(), number), Numbers(),
                                            Numbers(later.begin(), later.end(), number), Numbers());
  if (ours == Numbers() || theirs == Numbers()) return false;
  const std::string a = *ours, b = *theirs;
  return std::stod(a) > std::stod(b) && (a < b || a.starts_with(b));
}

void require_numbered_in_order(const std::vector<std::filesystem::path>& paths) {
  const auto pair = std::ranges::adjacent_find(paths, are_sorted_as_text);
  if (pair == paths.end()) return;
  throw bad_file(pair[0],
                 fmt::format("it comes before {}, as a shell sorts names. List the files in the order of time, "
                             "for example with $(ls -v PATTERN), or load them one at a time with --first-timestep.",
                             pair[1].string()));
}

}  // namespace

FileSeries::FileSeries(const std::vector<std::filesystem::path>& paths, ReadOptions options, unsigned threads,
                       StatedByUser stated)
    : options_(std::move(options)), first_(open_volume_file(paths.front(), options_)) {
  shape_ = first_.array->shape();
  first_.array.reset();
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
    if (!stated.field) require_one_field(path, file);
    timesteps_.push_back({path, 0, file.time, file.time_units, file.array->files()});
    for (uint32_t timestep = 1; timestep < file.timesteps; ++timestep) {
      timesteps_.push_back(
          {path, timestep, open_volume_file(path, options_, timestep).time, file.time_units, file.array->files()});
    }
  }
  put_in_order(paths, stated.times);
  for (const Place& place : timesteps_) {
    if (check_values(*open_volume_file(place.path, options_, place.timestep).array, place.path, options_, threads))
      continue;
    warnings_.push_back(fmt::format("{}{} has no data at all", place.path.string(),
                                    options_.first_axis_is_time ? fmt::format(" at {}", place.timestep) : ""));
  }
}

void FileSeries::require_one_field(const std::filesystem::path& path, const VolumeFile& file) {
  if (first_.field.empty()) first_.field = file.field;
  if (file.field.empty() || file.field == first_.field) return;
  if ((file.time && file.time == first_.time) || !may_name_one_field(file.field, first_.field)) {
    throw bad_file(path, fmt::format("it holds '{}' and an earlier file '{}', but a dataset is one field. If they are "
                                     "the same, name it with --field.",
                                     file.field, first_.field));
  }
  if (warnings_.empty()) {
    warnings_.push_back(fmt::format("'{}' and '{}' are taken for timesteps of one field", first_.field, file.field));
  }
}

void FileSeries::put_in_order(const std::vector<std::filesystem::path>& paths, bool times_are_stated) {
  if (!std::ranges::all_of(timesteps_, [](const Place& place) { return place.time.has_value(); })) {
    return require_numbered_in_order(paths);
  }
  const auto odd = std::ranges::adjacent_find(timesteps_, std::not_equal_to{}, &Place::time_units);
  if (odd != timesteps_.end()) {
    if (times_are_stated) return require_numbered_in_order(paths);
    throw bad_file(odd[1].path, fmt::format("it counts time in '{}', but {} in '{}'. Give --times.", odd[1].time_units,
                                            odd[0].path.string(), odd[0].time_units));
  }
  if (std::ranges::adjacent_find(timesteps_, std::not_equal_to{}, &Place::time) == timesteps_.end()) {
    require_numbered_in_order(paths);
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
