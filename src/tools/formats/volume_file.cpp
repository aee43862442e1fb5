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
#include "tools/source/npy.h"

namespace dlvr {
namespace {

constexpr size_t kBytesToRecognise = 4096;

enum class Format { npy, hdf5, bov, unknown };

Format format_of(const std::filesystem::path& path, const ReadOptions& options) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    throw bad_file(
        path,
        "it is a folder. For Zarr, use `python3 -m dlvr ingest`. If yt reads it, as it does plotfiles, upload "
        "dlvr.from_yt(yt.load(FOLDER), FIELD) from Python. Otherwise name the files in it.");
  }
  std::ifstream file(path, std::ios::binary);
  if (!file) throw bad_file(path, std::strerror(errno));
  std::string start(kBytesToRecognise, '\0');
  file.read(start.data(), std::ssize(start));
  if (start.starts_with(kNpyMagic)) return Format::npy;
  if (start.find("\x89HDF\r\n\x1a\n") != std::string::npos) return Format::hdf5;
  // Raw values are sometimes named .bov too.
  const bool is_named_bov = !options.raw_shape && boost::iequals(path.extension().string(), ".bov");
  const bool is_text = start.find('\0') >= static_cast<size_t>(file.gcount());
  const bool has_key = boost::icontains(start, "DATA_FORMAT") || boost::icontains(start, "DATA FORMAT:");
  return is_named_bov || (is_text && has_key) ? Format::bov : Format::unknown;
}

VolumeFile open_as_stored(const std::filesystem::path& path, const ReadOptions& options) {
  const Format format = format_of(path, options);
  if (options.raw_shape && format != Format::unknown) {
    throw bad_file(path, "it states its own shape and type. --shape is for raw files.");
  }
  if (!options.array.empty() || options.first_axis_is_time) {
    throw bad_file(path, "it holds one volume. Leave out --array and --first-axis-is-time.");
  }
  if (format == Format::bov && options.is_transposed()) {
    throw bad_file(path, "a BOV file has x fastest. Leave out --axes.");
  }
  if (format == Format::bov) return open_bov(path);
  if (!options.raw_shape) return {.array = open_npy(path)};
  ArrayLayout layout{.shape = *options.raw_shape, .encoding = {.type = options.raw_type}};
  // The stated shape is the one after the axes are put in order.
  for (size_t n = 0; n < options.axes.size(); ++n) layout.shape[2 - n] = (*options.raw_shape)[options.axes[n] - 'x'];
  return {.array = open_raw(path, layout, options.header_bytes, options.trailer_bytes)};
}

// Stops at the first value if `until_data`.
FiniteRange measure(const StoredArray& array, bool until_data, unsigned threads) {
  // Reading a volume in cubes suits either axis order.
  const Geometry cubes{.shape = array.shape(), .block = 128};
  FiniteRange all;
  std::mutex adding;
  std::atomic<bool> is_done = false;
  const auto add_cube = [&](size_t cube) {
    if (is_done) return;
    const FiniteRange some = array.measure(cubes.voxels_of(IndexBox::of(cubes.block_at(cube))));
    const std::scoped_lock lock(adding);
    all += some;
    is_done = until_data && !all.is_empty();
  };
  add_cube(0);
  if (!is_done) for_each_in_parallel(cubes.block_count() - 1, threads, [&](size_t n) { add_cube(n + 1); });
  return all;
}

}  // namespace

bool needs_python(const std::filesystem::path& path, const ReadOptions& options) {
  const Format format = format_of(path, options);
  return !options.raw_shape && format != Format::bov && (format != Format::npy || options.first_axis_is_time);
}

VolumeFile open_volume_file(const std::filesystem::path& path, const ReadOptions& options) {
  FileStamp stamp(path);
  VolumeFile file = open_as_stored(path, options);
  file.array->watch(std::move(stamp));
  if (options.is_transposed()) file.array->take_axes_as(options.axes);
  if (options.origin) file.origin = options.origin;
  if (options.spacing) file.spacing = options.spacing;
  for (int axis = 0; axis < 3; ++axis) {
    if (!file.spacing || (*file.spacing)[axis] >= 0) continue;
    file.array->flip(axis);
    file.flipped += "xyz"[axis];
    (*file.spacing)[axis] *= -1;
  }
  Encoding& encoding = file.array->encoding();
  encoding.fill_values = options.fill_values;
  encoding.scale = options.scale;
  encoding.offset = options.offset.value_or(0);
  return file;
}

bool check_values(const StoredArray& array, const std::filesystem::path& path, const ReadOptions& options,
                  unsigned threads) {
  const Encoding& encoding = array.encoding();
  const FiniteRange range = measure(array, encoding.is_exact_in_float32(), threads);
  if (range.is_empty()) return false;
  if (encoding.is_exact_in_float32()) return true;
  require_size_fits_float32(range, options.scale, path.string());
  if (!options.offset) require_variation_fits_float32(range, path.string());
  return true;
}

}  // namespace dlvr
