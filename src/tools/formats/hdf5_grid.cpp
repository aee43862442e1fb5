#include "tools/formats/hdf5_grid.h"

#include <boost/algorithm/string.hpp>
#include <fmt/format.h>
#include <hdf5_hl.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "tools/formats/hdf5_encoding.h"

namespace dlvr::h5 {
namespace {

// How far a coordinate may lie from an even grid, in steps.
constexpr double kTolerance = 0.01;
constexpr std::array kTimeNames{"time", "Time", "TIME"};

// Objects or attributes at a file's root that show it to be FLASH's, Athena++'s, Parthenon's, GAMER's, Chombo's or GDF.
constexpr std::array kMeshBlockMarks{"refine level", "NumMeshBlocks", "LogicalLocations",
                                     "GridData",     "Chombo_global", "grid_left_index"};

Error for_python(std::string_view cause, std::string_view other_cure = "") {
  return Error{
      fmt::format("{}, which `dlvr ingest` does not interpret. Use `python3 -m dlvr ingest`{}.", cause, other_cure)};
}

bool has_attribute(hid_t object, const char* name) { return check(H5Aexists(object, name)) > 0; }

// Innermost first.
std::vector<Handle> groups_above(hid_t array) {
  std::vector<Handle> groups;
  for (std::filesystem::path path = path_of(array); path.has_relative_path();) {
    path = path.parent_path();
    groups.emplace_back(H5Gopen2(array, path.c_str(), H5P_DEFAULT));
  }
  return groups;
}

bool is_numeric(hid_t type) { return H5Tget_class(type) == H5T_FLOAT || H5Tget_class(type) == H5T_INTEGER; }

// NetCDF keeps an empty array for each dimension that has no coordinates.
bool holds_numbers(hid_t object) {
  return H5Iget_type(object) == H5I_DATASET && is_numeric(Handle(H5Dget_type(object))) &&
         !text_attribute(object, "NAME").starts_with("This is a netCDF dimension but not");
}

std::optional<Handle> find_numbers(std::span<const Handle> groups, const std::string& name) {
  for (const Handle& group : groups) {
    if (name.empty() || H5Oexists_by_name(group, name.c_str(), H5P_DEFAULT) <= 0) continue;
    if (Handle found(H5Oopen(group, name.c_str(), H5P_DEFAULT)); holds_numbers(found)) return found;
  }
  return std::nullopt;
}

// The unpacked values along one axis, at `share` (0 to 1) of the way along the others.
std::vector<double> line_of(hid_t array, size_t axis = 0, double share = 0) {
  const std::vector<uint64_t> sizes = sizes_of(array);
  const Handle in_file(H5Dget_space(array));
  const hsize_t length = sizes.empty() ? 1 : sizes[axis];
  std::vector<hsize_t> start, count;
  for (size_t n = 0; n < sizes.size(); ++n) {
    start.push_back(n == axis ? 0
                              : std::min(sizes[n] - 1, static_cast<uint64_t>(share * static_cast<double>(sizes[n]))));
    count.push_back(n == axis ? length : 1);
  }
  if (!sizes.empty()) check(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr));
  const Encoding encoding = encoding_of(array);
  std::vector<std::byte> stored(length * encoding.type.bytes);
  const Handle in_memory(H5Screate_simple(1, &length, nullptr));
  check(H5Dread(array, reading_type(array), in_memory, in_file, H5P_DEFAULT, stored.data()));
  return decode_exactly(encoding, stored);
}

struct Dimension {
  std::string name;
  std::optional<Handle> coordinates;

  bool is_time() const {
    if (boost::iequals(name, "t") || boost::icontains(name, "time")) return true;
    return coordinates && (boost::iequals(text_attribute(*coordinates, "axis"), "t") ||
                           boost::contains(text_attribute(*coordinates, "units"), " since "));
  }

  // In lower case, and empty for the names that libraries make up.
  std::string meaning() const {
    const std::string stem = boost::trim_right_copy_if(name, boost::is_digit());
    const bool is_made_up = !coordinates && (stem == "dim_" || stem == "phony_dim_");
    return is_made_up ? "" : boost::to_lower_copy(name);
  }
};

// NetCDF stores only the records that a variable has so far, and the times may be ahead.
bool has_more_records(hid_t scale, uint64_t records) {
  hsize_t size = 0, most = 0;
  if (sizes_of(scale).size() != 1) return false;
  check(H5Sget_simple_extent_dims(Handle(H5Dget_space(scale)), &size, &most));
  return most == H5S_UNLIMITED && size > records;
}

Dimension dimension_of(hid_t array, unsigned axis, const std::vector<Handle>& groups) {
  hid_t first_scale = H5I_INVALID_HID;
  const auto keep = [](hid_t, unsigned, hid_t scale, void* kept) -> herr_t {
    *static_cast<hid_t*>(kept) = scale;
    return H5Iinc_ref(scale);
  };
  check(H5DSiterate_scales(array, axis, nullptr, keep, &first_scale));
  std::optional<Handle> scale;
  if (first_scale != H5I_INVALID_HID) scale.emplace(first_scale);

  std::array<char, 256> label{};
  check(H5DSget_label(array, axis, label.data(), label.size()));
  const std::string name = label[0] == '\0' && scale ? path_of(*scale).filename().string() : label.data();
  const std::vector<uint64_t> sizes = sizes_of(array);
  const bool is_ahead = scale && axis == 0 && sizes.size() > 3 && has_more_records(*scale, sizes[0]);
  std::optional<Handle> coordinates = scale ? std::move(scale) : find_numbers(groups, name);
  const bool fits =
      coordinates && holds_numbers(*coordinates) && (is_ahead || sizes_of(*coordinates) == std::vector{sizes[axis]});
  return {name, fits ? std::move(coordinates) : std::nullopt};
}

// How the voxels along one axis are placed.
struct Extent {
  double start = 0, step = 0;  // From the outer face of the first voxel. The step is 0 if it is unknown.
  std::string units;
  bool is_even = true, is_straight = true;
  bool may_be_field = false;  // It is from an array with three axes, which only its name makes a coordinate.
};

// The gap between the numbers that an array can hold, at this size.
double rounding_of(hid_t array, double size) {
  const Handle type(H5Dget_type(array));
  if (H5Tget_class(type) != H5T_FLOAT || !std::isnormal(size)) return 0;
  size_t fraction_bits = 0;
  check(H5Tget_fields(type, nullptr, nullptr, nullptr, nullptr, &fraction_bits));
  return std::ldexp(1.0, std::ilogb(size) - static_cast<int>(fraction_bits));
}

Extent extent_of(hid_t coordinates, size_t axis, bool are_edges) {
  const std::vector<double> line = line_of(coordinates, axis);
  if (line.size() < 2) return {};
  const double step = (line.back() - line.front()) / static_cast<double>(line.size() - 1);
  const auto is_near = [&](double a, double b) { return std::abs(a - b) <= kTolerance * std::abs(step); };
  for (const double share : {0.5, 1.0}) {
    if (!std::ranges::equal(line, line_of(coordinates, axis, share), is_near))
      return {.is_even = false, .is_straight = false};
  }
  const double up = boost::iequals(text_attribute(coordinates, "positive"), "down") ? -1 : 1;
  Extent extent{up * (line.front() - (are_edges ? 0 : step / 2)), up * step, text_attribute(coordinates, "units")};
  const double slack =
      kTolerance * std::abs(step) + rounding_of(coordinates, std::max(std::abs(line.front()), std::abs(line.back())));
  for (size_t n = 0; n < line.size(); ++n)
    extent.is_even &= std::abs(line[n] - (line.front() + step * static_cast<double>(n))) <= slack;
  // Longitudes that wrap do not descend.
  if (!extent.is_even &&
      std::ranges::adjacent_find(line, [&](double a, double b) { return up * a <= up * b; }) != line.end()) {
    extent.step = std::abs(extent.step);
  }
  return extent;
}

// Whether, as coordinates, they would put a row of cells at one point, or all in a plane, as mass fractions do.
bool fill_no_volume(const std::vector<Handle>& arrays) {
  const std::vector<uint64_t> sizes = sizes_of(arrays[0]);
  if (sizes.size() != 3 || sizes_of(arrays[1]) != sizes || sizes_of(arrays[2]) != sizes) return false;
  std::array<std::vector<double>, 3> points;
  std::vector<double> sums;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (sizes[axis] == 1) continue;
    bool moves = false;
    for (const double share : {0.0, 0.5, 1.0}) {
      const std::array lines{line_of(arrays[0], axis, share), line_of(arrays[1], axis, share),
                             line_of(arrays[2], axis, share)};
      for (const auto& line : lines) moves |= std::ranges::adjacent_find(line, std::not_equal_to{}) != line.end();
      for (size_t n = 0; n < sizes[axis]; ++n) {
        const double sum = lines[0][n] + lines[1][n] + lines[2][n];
        if (!std::isfinite(sum)) continue;
        sums.push_back(sum);
        for (size_t which = 0; which < 3; ++which) points[which].push_back(lines[which][n]);
      }
    }
    if (!moves) return true;
  }
  const auto width = [](const auto& values) { return std::ranges::max(values) - std::ranges::min(values); };
  return !sums.empty() && width(sums) <= kTolerance * std::max({width(points[0]), width(points[1]), width(points[2])});
}

// From the arrays with these names, one for each axis in the field's order. Fewer than three if they do not fit.
std::vector<Extent> extents_by_names(std::span<const Handle> groups, const std::vector<uint64_t>& sizes,
                                     const std::string& prefix, const std::string& letters, bool may_be_staggered) {
  // Arrays with three axes show by themselves which way they run, so they may be in any order.
  const bool must_be_mesh = !boost::iequals(letters, "zyx") && !boost::iequals(letters, "xyz");
  std::vector<Extent> extents;
  std::vector<Handle> arrays;
  for (size_t axis = 0; axis < 3; ++axis) {
    auto array = find_numbers(groups, prefix + letters[axis]);
    const std::vector<uint64_t> lengths = array ? sizes_of(*array) : std::vector<uint64_t>{};
    if (!array || (lengths.size() != 3 && (lengths.size() != 1 || must_be_mesh))) break;
    const size_t along = axis % lengths.size();
    if (const uint64_t surplus = lengths[along] - sizes[axis]; surplus <= 1) {
      extents.push_back(extent_of(*array, along, surplus == 1));
    } else if (may_be_staggered && lengths[along] + 1 == sizes[axis]) {
      extents.push_back(extent_of(*array, along, false));
      extents.back().start -= extents.back().step / 2;  // The field lies on the cells' faces.
    }
    arrays.push_back(std::move(*array));
  }
  const bool may_be_fields =
      prefix.empty() && std::ranges::all_of(arrays, [](hid_t array) { return sizes_of(array).size() == 3; });
  for (Extent& extent : extents) extent.may_be_field = may_be_fields;
  if (extents.size() == 3 && fill_no_volume(arrays)) extents.clear();
  return extents;
}

// From arrays named x, y and z beside the field, or PLUTO's, of the cells' centres or edges. In the array's order,
// which must be one of `orders`. Empty if there are none that fit.
std::vector<Extent> extents_from_arrays(std::span<const Handle> groups, const std::string& field,
                                        const std::vector<uint64_t>& sizes, const std::vector<std::string>& orders,
                                        bool may_be_staggered, std::string& order_found) {
  for (const auto& [prefix, is_upper] :
       {std::pair{"node_coords/", true}, {"cell_coords/", true}, {"", false}, {"", true}}) {
    // If the field is one of the three, they are a vector's components.
    const bool is_component = *prefix == '\0' && field.size() == 1 && boost::contains(is_upper ? "XYZ" : "xyz", field);
    const auto around = groups.subspan(is_component ? 1 : 0);
    std::vector<Extent> found;
    for (const std::string& order : orders) {
      const std::vector<Extent> extents =
          extents_by_names(around, sizes, prefix, is_upper ? boost::to_upper_copy(order) : order, may_be_staggered);
      if (extents.size() < 3) continue;
      const bool is_straight = std::ranges::all_of(extents, &Extent::is_straight);
      if (!found.empty() && !is_straight) continue;
      found = extents;
      order_found = order;
      if (is_straight) break;
    }
    if (!found.empty()) return found;
  }
  return {};
}

// Any three fields are the coordinates of some uneven grid, so only the user can say that such a grid descends.
void require_stated_directions(const std::vector<Extent>& extents, const Vec3& spacing) {
  std::string unstated;
  for (int axis = 0; axis < 3; ++axis) {
    if (extents[axis].step < 0 && spacing[axis] > 0) unstated += "xyz"[axis];
  }
  if (unstated.empty()) return;
  throw Error(
      fmt::format("the arrays named x, y and z beside it may be an uneven grid that descends along {}, or other "
                  "fields. If they are its grid, make --spacing negative there. If not, rename them, or upload the "
                  "bare array from Python.",
                  fmt::join(unstated, ", ")));
}

// `extents` and `sizes` are along x, y and z.
void place(const std::vector<Extent>& extents, const std::vector<uint64_t>& sizes, const ReadOptions& options,
           VolumeFile& volume) {
  const bool is_even = std::ranges::all_of(extents, &Extent::is_even);
  if (!is_even && extents[0].may_be_field && options.origin && options.spacing) {
    volume.turned_by_file = std::ranges::any_of(extents, [](const Extent& extent) { return extent.step < 0; });
    return require_stated_directions(extents, *options.spacing);
  }
  std::set<std::string> units;
  Vec3 origin{}, spacing{};
  for (int axis = 0; axis < 3; ++axis) {
    const Extent& extent = extents[axis];
    volume.descends[axis] = extent.step < 0;
    origin[axis] = extent.step > 0 ? extent.start : extent.start + static_cast<double>(sizes[axis]) * extent.step;
    spacing[axis] = std::abs(extent.step);
    if (!extent.units.empty()) units.insert(extent.units);
  }
  if (options.origin && options.spacing) return;
  if (!is_even) {
    throw Error(
        "its grid is stretched or curved. Resample it evenly first, as ParaView's Resample To Image or xarray's "
        "interp does. To draw its cells as equal boxes instead, give --origin and --spacing.");
  }
  if (units.size() > 1 || std::ranges::min(spacing) == 0) {
    throw for_python(units.size() > 1 ? "its axes are in different units" : "only some of its axes have a step",
                     ", or give --origin and --spacing");
  }
  volume.origin = origin;
  volume.spacing = spacing;
  if (!options.spacing && !units.empty()) volume.length_units = *units.begin();
}

void read_time(hid_t array, const std::vector<Dimension>& dimensions, const std::vector<Handle>& groups,
               const Selection& selection, const ReadOptions& options, VolumeFile& volume) {
  const auto take = [&](hid_t times, size_t index) {
    if (const double time = line_of(times)[index]; std::isfinite(time)) volume.time = time;
    volume.time_units = text_attribute(times, "units");
  };
  for (size_t axis = 0; axis < dimensions.size(); ++axis) {
    const auto& times = dimensions[axis].coordinates;
    const bool is_time = options.first_axis_is_time ? axis == 0 : dimensions[axis].is_time();
    if (is_time && times && std::ranges::count(selection.axes, axis) == 0) return take(*times, selection.start[axis]);
  }
  if (options.first_axis_is_time) {
    for (const char* name : kTimeNames) {
      const auto times = find_numbers(groups, name);
      if (!times || sizes_of(*times) != std::vector{sizes_of(array)[0]}) continue;
      const std::vector<double> line = line_of(*times);
      if (std::ranges::all_of(line, [](double time) { return std::isfinite(time); }) &&
          std::ranges::adjacent_find(line, std::greater_equal{}) == line.end()) {
        return take(*times, selection.start[0]);
      }
    }
    return;
  }
  const auto take_attribute = [&](hid_t object) {
    for (const char* name : kTimeNames) {
      if (!has_attribute(object, name) || !is_numeric(attribute_type(object, name))) continue;
      const std::vector<double> time = numbers_attribute(object, name);
      if (time.size() == 1 && std::isfinite(time[0]) && !volume.time) volume.time = time[0];
    }
  };
  // What a nearer group says comes before an array that may be the whole file's.
  for (const Handle& group : groups) {
    for (const char* name : kTimeNames) {
      const auto time = find_numbers({&group, 1}, name);
      if (!time || H5Sget_simple_extent_npoints(Handle(H5Dget_space(*time))) != 1) continue;
      if (!volume.time || line_of(*time)[0] == *volume.time) return take(*time, 0);
    }
    take_attribute(group);
  }
  volume.time.reset();
  take_attribute(array);
  for (const Handle& group : groups) take_attribute(group);
}

void require_plain_array(hid_t array, const std::vector<Dimension>& dimensions, const std::vector<Handle>& groups,
                         const ReadOptions& options) {
  const std::string auxiliary = text_attribute(array, "coordinates");
  const bool is_scalar_time = auxiliary == "time" && !options.first_axis_is_time;
  const auto is_open_pmd = [](hid_t object) { return has_attribute(object, "gridSpacing"); };
  if ((!auxiliary.empty() && !is_scalar_time) || (has_attribute(array, "origin") && has_attribute(array, "delta")) ||
      is_open_pmd(array) || std::ranges::any_of(groups, is_open_pmd)) {
    throw for_python("its coordinates are given by attributes");
  }
  const std::string first = dimensions[0].meaning();
  if (options.first_axis_is_time &&
      (first == "x" || first == "y" || first == "z" ||
       std::any_of(dimensions.begin() + 1, dimensions.end(), std::mem_fn(&Dimension::is_time)))) {
    throw for_python("its first axis is not the one of time");
  }
}

}  // namespace

void require_plain_file(hid_t file) {
  const auto has = [&](const char* mark) {
    return check(H5Lexists(file, mark, H5P_DEFAULT)) > 0 || has_attribute(file, mark);
  };
  if (std::ranges::any_of(kMeshBlockMarks, has)) {
    throw Error(
        "it holds a list of mesh blocks, not a volume. yt puts them together, in Python: "
        "client.upload(NAME, dlvr.from_yt(yt.load(FILE), FIELD, level))");
  }
  if (has("VTKHDF")) throw for_python("it is VTKHDF");
}

void read_grid(hid_t array, const Selection& selection, const ReadOptions& options, VolumeFile& volume) {
  const std::vector<Handle> groups = groups_above(array);
  const std::vector<uint64_t> all_sizes = sizes_of(array);
  std::vector<Dimension> dimensions;
  dimensions.reserve(all_sizes.size());
  for (unsigned axis = 0; axis < all_sizes.size(); ++axis) dimensions.push_back(dimension_of(array, axis, groups));
  require_plain_array(array, dimensions, groups, options);
  read_time(array, dimensions, groups, selection, options, volume);

  // These three are in the array's order.
  std::vector<std::string> names;
  std::vector<uint64_t> sizes;
  std::vector<Extent> extents;
  bool has_coordinates = false;
  for (const size_t axis : {selection.axes[2], selection.axes[1], selection.axes[0]}) {
    const auto& coordinates = dimensions[axis].coordinates;
    names.push_back(dimensions[axis].meaning());
    sizes.push_back(all_sizes[axis]);
    extents.push_back(coordinates ? extent_of(*coordinates, 0, false) : Extent{});
    has_coordinates |= coordinates.has_value();
  }
  std::string order = boost::join(names, "");
  const bool is_named_xyz = order == "xyz";
  if (options.x_is_first_axis) order = *options.x_is_first_axis ? "xyz" : "zyx";
  if (!order.empty() && order != "zyx" && order != "xyz") {
    throw for_python(fmt::format("its axes are named ({})", fmt::join(names, ", ")),
                     ", or, if they are Cartesian, state their order with --axes");
  }
  if (!has_coordinates) {
    const auto orders =
        order.empty() ? std::vector<std::string>{"zyx", "xyz", "yxz", "yzx", "xzy", "zxy"} : std::vector{order};
    extents = extents_from_arrays(groups, volume.field, sizes, orders, /*may_be_staggered=*/false, order);
    if (extents.empty())
      extents = extents_from_arrays(groups, volume.field, sizes, orders, /*may_be_staggered=*/true, order);
    if (!order.empty() && order != "zyx" && order != "xyz") {
      throw for_python(fmt::format("its coordinates put its axes in the order {}", order));
    }
  }
  volume.x_is_first_axis = options.x_is_first_axis ? is_named_xyz : order == "xyz";
  if (order != "xyz") {
    std::ranges::reverse(extents);
    std::ranges::reverse(sizes);
  }
  if (!extents.empty()) place(extents, sizes, options, volume);
}

}  // namespace dlvr::h5
