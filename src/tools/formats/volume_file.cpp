#include "tools/formats/volume_file.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstring>
#include <fstream>
#include <mutex>

#include "common/base/parallel.h"
#include "tools/source/npy.h"

namespace dlvr {
namespace {

bool is_npy(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    throw bad_file(path, "it is a folder. Name the files in it.");
  }
  std::ifstream file(path, std::ios::binary);
  if (!file) throw bad_file(path, std::strerror(errno));
  std::string start(kNpyMagic.size(), '\0');
  file.read(start.data(), std::ssize(start));
  return start == kNpyMagic;
}

std::unique_ptr<StoredArray> open_as_stored(const std::filesystem::path& path, const ReadOptions& options) {
  if (options.raw_shape && is_npy(path)) {
    throw bad_file(path, "it states its own shape and type. --shape is for raw files.");
  }
  if (!options.array.empty() || options.first_axis_is_time) {
    throw bad_file(path, "it holds one volume. Leave out --array and --first-axis-is-time.");
  }
  if (!options.raw_shape) return open_npy(path);
  ArrayLayout layout{.shape = *options.raw_shape, .encoding = {.type = options.raw_type}};
  // The stated shape is the one after the axes are put in order.
  for (size_t n = 0; n < options.axes.size(); ++n) layout.shape[2 - n] = (*options.raw_shape)[options.axes[n] - 'x'];
  return std::make_unique<StoredArray>(path, layout, options.header_bytes, options.trailer_bytes);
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

std::string ReadOptions::flipped() const {
  std::string names;
  for (int axis = 0; axis < 3; ++axis) {
    if (spacing && (*spacing)[axis] < 0) names += "xyz"[axis];
  }
  return names;
}

bool needs_python(const std::filesystem::path& path, const ReadOptions& options) {
  std::error_code ignored;
  return !options.raw_shape && (std::filesystem::is_directory(path, ignored) || !is_npy(path) ||
                                options.first_axis_is_time || !options.assembly.empty());
}

std::unique_ptr<StoredArray> open_volume_file(const std::filesystem::path& path, const ReadOptions& options) {
  std::unique_ptr<StoredArray> array = open_as_stored(path, options);
  if (options.is_transposed()) array->take_axes_as(options.axes);
  for (const char axis : options.flipped()) array->flip(axis - 'x');
  Encoding& encoding = array->encoding();
  encoding.fill_values = options.fill_values;
  encoding.scale = options.scale.value_or(1);
  encoding.offset = options.offset.value_or(0);
  return array;
}

bool check_values(const StoredArray& array, const std::filesystem::path& path, const ReadOptions& options,
                  unsigned threads) {
  if (!options.is_sparse && array.has_hole()) {
    throw bad_file(
        path,
        "it is incomplete: part of its array was never written, or not copied. Its file has a hole there. A "
        "sparse copy, or a file system that compresses, also makes holes of true zeros. If it is meant to be "
        "so, give --sparse.");
  }
  const Encoding& encoding = array.encoding();
  const FiniteRange range = measure(array, encoding.is_exact_in_float32(), threads);
  if (range.is_empty()) return false;
  if (encoding.is_exact_in_float32()) return true;
  require_size_fits_float32(range, encoding.scale, path.string());
  if (!options.offset) require_variation_fits_float32(range, path.string());
  return true;
}

}  // namespace dlvr
