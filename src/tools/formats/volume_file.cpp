#include "tools/formats/volume_file.h"

#include <boost/algorithm/string/predicate.hpp>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstring>
#include <fstream>
#include <mutex>

#include "common/base/parallel.h"
#include "tools/formats/bov.h"
#include "tools/formats/hdf5.h"
#include "tools/source/npy.h"
#include "tools/source/raw.h"

namespace dlvr {
namespace {

constexpr size_t kBytesToRecognise = 4096;

enum class Format { npy, hdf5, bov, unknown };

Format format_of(const std::filesystem::path& path, const ReadOptions& options) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return Format::unknown;
  std::ifstream file(path, std::ios::binary);
  if (!file) throw bad_file(path, std::strerror(errno));
  std::string start(kBytesToRecognise, '\0');
  file.read(start.data(), std::ssize(start));
  if (start.starts_with(kNpyMagic)) return Format::npy;
  if (is_hdf5(path)) return Format::hdf5;
  // Raw values are sometimes named .bov too.
  const bool is_named_bov = !options.raw_shape && boost::iequals(path.extension().string(), ".bov");
  return is_named_bov || boost::icontains(start, "DATA_FORMAT") ? Format::bov : Format::unknown;
}

VolumeFile open_as_stored(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep) {
  const Format format = format_of(path, options);
  if (!options.raw_shape && format == Format::unknown) {
    throw bad_file(path,
                   "it is not .npy, HDF5, NetCDF-4 or a BOV header. For raw values, give --shape NX,NY,NZ and --type. "
                   "For Zarr, FITS, classic NetCDF, NRRD and VTK, use `python3 -m dlvr ingest`.");
  }
  if (options.raw_shape && format != Format::unknown) {
    throw bad_file(path, "it states its own shape and type. --shape is for raw files.");
  }
  if (format != Format::hdf5 && (!options.array.empty() || options.first_axis_is_time)) {
    throw bad_file(path, "it is not HDF5 or NetCDF-4, which --array and --first-axis-is-time are for");
  }
  if (format == Format::bov && options.x_is_first_axis.value_or(false)) {
    throw bad_file(path, "a BOV file has x fastest. Leave out --axes.");
  }
  if (format == Format::npy) return {.array = open_npy(path)};
  if (format == Format::hdf5) return open_hdf5(path, options, timestep);
  if (format == Format::bov) return open_bov(path);
  ArrayLayout layout{.shape = *options.raw_shape, .encoding = {.type = options.raw_type}};
  if (options.x_is_first_axis.value_or(false))
    std::ranges::reverse(layout.shape);  // The stated shape is the one after the swap.
  return {.array = open_raw(path, layout, options.header_bytes, options.trailer_bytes)};
}

// Stops at the first value if `until_data`.
FiniteRange measure(const StoredArray& array, const Encoding& encoding, bool until_data, unsigned threads) {
  // Reading a volume in cubes suits either axis order.
  const Geometry cubes{.shape = array.shape(), .block = 128};
  FiniteRange all;
  std::mutex adding;
  std::atomic<bool> is_done = false;
  const auto add_cube = [&](size_t cube) {
    if (is_done) return;
    const FiniteRange some = array.measure(cubes.voxels_of(IndexBox::of(cubes.block_at(cube))), encoding);
    const std::scoped_lock lock(adding);
    all += some;
    is_done = until_data && !all.is_empty();
  };
  add_cube(0);
  if (!is_done) for_each_in_parallel(cubes.block_count() - 1, threads, [&](size_t n) { add_cube(n + 1); });
  return all;
}

}  // namespace

VolumeFile open_volume_file(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep) {
  FileStamp stamp(path);
  VolumeFile file = open_as_stored(path, options, timestep);
  file.array->watch(std::move(stamp));
  if (options.x_is_first_axis.value_or(file.x_is_first_axis)) file.array->swap_x_and_z();
  file.transposed = options.x_is_first_axis.value_or(file.x_is_first_axis) != file.x_is_first_axis;
  file.turned_by_file |= (file.x_is_first_axis && !options.x_is_first_axis) || file.descends != std::array<bool, 3>{};
  if (options.origin) file.origin = options.origin;
  if (options.spacing) file.spacing = options.spacing;
  for (int axis = 0; axis < 3; ++axis) {
    if (file.descends[axis] || (file.spacing && (*file.spacing)[axis] < 0)) file.array->flip(axis);
    if (!file.descends[axis] && file.spacing && (*file.spacing)[axis] < 0) file.flipped += "xyz"[axis];
    if (file.spacing) (*file.spacing)[axis] = std::abs((*file.spacing)[axis]);
  }
  Encoding& encoding = file.array->encoding();
  encoding.fill_values.insert(encoding.fill_values.end(), options.fill_values.begin(), options.fill_values.end());
  encoding.scale *= options.scale;
  encoding.offset = encoding.offset * options.scale + options.offset.value_or(0);
  return file;
}

bool check_values(const StoredArray& array, const std::filesystem::path& path, const ReadOptions& options,
                  unsigned threads) {
  const Encoding& encoding = array.encoding();
  const FiniteRange range = measure(array, encoding, encoding.is_exact_in_float32(), threads);
  if (range.is_empty()) {
    Encoding unlimited = encoding;
    unlimited.valid_min = -std::numeric_limits<double>::infinity();
    unlimited.valid_max = std::numeric_limits<double>::infinity();
    if (!encoding.has_valid_range() || measure(array, unlimited, true, threads).is_empty()) return false;
    throw bad_file(path, "every value is outside its valid_range, valid_min or valid_max. Correct or remove those.");
  }
  if (encoding.is_exact_in_float32()) return true;
  require_size_fits_float32(range, options.scale, path.string());
  if (!options.offset) require_variation_fits_float32(range, path.string());
  return true;
}

}  // namespace dlvr
