#include "tools/formats/series.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "tools/formats/python_reader.h"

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

struct Timestep {
  std::filesystem::path path;
  std::string field;
  std::optional<double> time;
  std::vector<FileStamp> files;  // As they were when they were checked.
};

Fault parts_of_a_moment(const Timestep& one, const Timestep& other, std::string_view sign) {
  return bad_file(one.path, fmt::format("it and {} {}. If they are parts of one volume, put them together first. If "
                                        "they are timesteps, give --times.",
                                        other.path.string(), sign));
}

void require_other_times(std::vector<Timestep> timesteps) {
  std::erase_if(timesteps, [](const Timestep& timestep) { return !timestep.time; });
  std::ranges::stable_sort(timesteps, {}, &Timestep::time);
  const auto twin = std::ranges::adjacent_find(timesteps, {}, &Timestep::time);
  if (twin != timesteps.end()) throw parts_of_a_moment(twin[0], twin[1], "state the same time");
}

void require_not_named_as_parts(const std::vector<Timestep>& timesteps) {
  static const std::regex part(R"((^|[^a-z])(cpu|rank|proc|processor|block|tile|patch|piece)[-_.=]?\d+)",
                               std::regex::icase);
  const auto whole = [](const Timestep& timestep) { return std::regex_replace(timestep.path.native(), part, "$1$2"); };
  const auto twin = std::ranges::adjacent_find(
      timesteps, [&](const Timestep& a, const Timestep& b) { return a.path != b.path && whole(a) == whole(b); });
  if (twin != timesteps.end()) throw parts_of_a_moment(twin[0], twin[1], "are named like parts of one moment");
}

// Names may count timesteps, as rho_0001 and rho_0002 do.
void require_one_field(const std::vector<Timestep>& timesteps, const std::string& first, bool has_times) {
  const auto kinship = [&](const Timestep& timestep) { return kinship_of(timestep.field, first); };
  const bool may_be_unclear = has_times || std::ranges::count(timesteps, Kinship::counted, kinship) > 0;
  const Timestep& furthest = *std::ranges::max_element(timesteps, {}, kinship);
  if (kinship(furthest) > (may_be_unclear ? Kinship::unclear : Kinship::counted)) {
    throw bad_file(furthest.path, fmt::format("it holds '{}' and an earlier file '{}', but a dataset is one field. If "
                                              "they are the same, name it with --field.",
                                              furthest.field, first));
  }
  if (kinship(furthest) == Kinship::same) return;
  fmt::print(stderr, "dlvr: warning: '{}' and '{}' are taken for timesteps of one field\n", first, furthest.field);
}

// Gives their times.
std::vector<double> put_in_order(std::vector<Timestep>& timesteps, bool times_are_stated) {
  if (!times_are_stated) std::ranges::stable_sort(timesteps, {}, &Timestep::time);
  std::vector<double> times(timesteps.size());
  std::ranges::transform(timesteps, times.begin(), [](const Timestep& timestep) { return timestep.time.value_or(0); });
  if (std::ranges::is_sorted(times) || std::ranges::is_sorted(times, std::greater{})) return times;
  throw bad_file(timesteps[0].path,
                 fmt::format("the files' own times, {}, are out of order. List the files in the order of time.",
                             fmt::join(times, ", ")));
}

Series described(const VolumeFile& first, const ReadOptions& options) {
  Series series{.found = {.geometry = {.shape = first.array->shape()}, .field = first.field},
                .axes = (options.axes.empty() ? "zyx (default)" : options.axes) +
                        (first.flipped.empty() ? "" : ", flipped along " + first.flipped)};
  Geometry& geometry = series.found.geometry;
  geometry.origin = first.origin.value_or(geometry.origin);
  geometry.spacing = first.spacing.value_or(geometry.spacing);
  if (first.origin) series.known.emplace_back("origin");
  if (first.spacing) series.known.emplace_back("spacing");
  Conversion conversion{.field = first.field.size() <= kMaxLabelLength ? first.field : "",
                        .scale = options.scale,
                        .offset = options.offset.value_or(0),
                        .flipped = first.flipped,
                        .transposed = options.is_transposed()};
  const std::vector<double>& fills = options.fill_values;
  if (std::ranges::all_of(fills, [](double fill) { return std::isfinite(fill); })) conversion.fills = fills;
  series.found.conversion = conversion;
  return series;
}

}  // namespace

Series open_series(const std::vector<std::filesystem::path>& paths, const ReadOptions& options, unsigned threads,
                   const Json& stated) {
  if (std::ranges::count_if(paths, [&](const auto& path) { return needs_python(path, options); }) > 0) {
    return open_series_in_python(paths, options, stated);
  }
  VolumeFile first = open_volume_file(paths.front(), options);
  std::vector<Timestep> timesteps;
  for (const std::filesystem::path& path : paths) {
    const VolumeFile file = open_volume_file(path, options);
    if (file.array->shape() != first.array->shape()) {
      throw bad_file(path, fmt::format("it has {} voxels, but {} has {}. Load it as a dataset of its own.",
                                       fmt::join(file.array->shape(), " x "), paths.front().string(),
                                       fmt::join(first.array->shape(), " x ")));
    }
    if (file.origin != first.origin || file.spacing != first.spacing) {
      throw bad_file(path, fmt::format("its origin or spacing is not that of {}. Load it as a dataset of its own, or "
                                       "give --origin and --spacing.",
                                       paths.front().string()));
    }
    if (first.field.empty()) first.field = file.field;
    timesteps.push_back({path, file.field, file.time, file.array->files()});
  }
  Series series = described(first, options);
  series.found.timesteps = timesteps.size();
  const bool are_timed = std::ranges::all_of(timesteps, [](const Timestep& one) { return one.time.has_value(); });
  const bool times_are_stated = stated.contains("times");
  if (!stated.contains("field")) require_one_field(timesteps, first.field, are_timed || times_are_stated);
  if (!times_are_stated) require_other_times(timesteps);
  if (!times_are_stated && !are_timed) require_not_named_as_parts(timesteps);
  if (are_timed) series.found.times = put_in_order(timesteps, times_are_stated);
  if (!are_timed || timesteps.front().time == timesteps.back().time) require_numbered_in_order(paths);
  for (const std::filesystem::path& path : paths) {
    if (check_values(*open_volume_file(path, options).array, path, options, threads)) continue;
    fmt::print(stderr, "dlvr: warning: {} has no data at all\n", path.string());
  }
  series.open = [timesteps, options](size_t number) {
    auto array = open_volume_file(timesteps.at(number).path, options).array;
    for (const FileStamp& file : timesteps[number].files) file.require_unchanged();
    return array;
  };
  return series;
}

}  // namespace dlvr
