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

void require_not_named_as_parts(const std::vector<std::filesystem::path>& paths) {
  static const std::regex part(R"((^|[^a-z])(cpu|rank|proc|processor|block|tile|patch|piece)[-_.=]?\d+)",
                               std::regex::icase);
  const auto whole = [](const std::filesystem::path& path) { return std::regex_replace(path.native(), part, "$1$2"); };
  const auto twin = std::ranges::adjacent_find(paths, [&](auto& a, auto& b) { return a != b && whole(a) == whole(b); });
  if (twin == paths.end()) return;
  throw bad_file(twin[0], fmt::format("it and {} are named like parts of one moment. If they are parts of one volume, "
                                      "give --join. If they are timesteps, give --times.",
                                      twin[1].string()));
}

Series described(const Index3& shape, const ReadOptions& options) {
  Series series{.found = {.geometry = {.shape = shape}},
                .axes = (options.axes.empty() ? "zyx (default)" : options.axes) +
                        (options.flipped().empty() ? "" : ", flipped along " + options.flipped())};
  Geometry& geometry = series.found.geometry;
  geometry.origin = options.origin.value_or(geometry.origin);
  geometry.spacing = options.spacing.value_or(geometry.spacing);
  for (const char axis : options.flipped()) geometry.spacing[axis - 'x'] *= -1;
  if (options.origin) series.known.emplace_back("origin");
  if (options.spacing) series.known.emplace_back("spacing");
  Conversion conversion{.scale = options.scale.value_or(1),
                        .offset = options.offset.value_or(0),
                        .flipped = options.flipped(),
                        .transposed = options.is_transposed()};
  if (conversion.transposed) conversion.axes = options.axes;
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
  std::vector<FileStamp> stamps(paths.size());
  std::ranges::transform(paths, stamps.begin(), stamp_of);
  const Index3 shape = open_volume_file(paths.front(), options)->shape();
  for (const std::filesystem::path& path : paths) {
    const Index3 own = open_volume_file(path, options)->shape();
    if (own == shape) continue;
    throw bad_file(path, fmt::format("it has {} voxels, but {} has {}. Load it as a dataset of its own.",
                                     fmt::join(own, " x "), paths.front().string(), fmt::join(shape, " x ")));
  }
  if (!stated.contains("times")) require_not_named_as_parts(paths);
  require_numbered_in_order(paths);
  for (const std::filesystem::path& path : paths) {
    if (check_values(*open_volume_file(path, options), path, options, threads)) continue;
    fmt::print(stderr, "dlvr: warning: {} has no data at all\n", path.string());
  }
  Series series = described(shape, options);
  series.found.timesteps = paths.size();
  series.open = [paths, stamps, options](size_t timestep) {
    auto array = open_volume_file(paths.at(timestep), options);
    require_unchanged(paths[timestep], stamps[timestep]);
    return array;
  };
  return series;
}

}  // namespace dlvr
