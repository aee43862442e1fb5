#include "formats/volume_file.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <mutex>

#include "base/parallel.h"
#include "formats/bov.h"
#include "formats/hdf5.h"
#include "source/npy.h"
#include "source/raw.h"

namespace dlvr {
namespace {

enum class Format { npy, hdf5, bov, unknown };

Format format_of(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return Format::unknown;
  std::ifstream file(path, std::ios::binary);
  if (!file) throw bad_file(path, std::strerror(errno));
  std::string start(kNpyMagic.size(), '\0');
  file.read(start.data(), std::ssize(start));
  if (start == kNpyMagic) return Format::npy;
  if (is_hdf5(path)) return Format::hdf5;
  return path.extension() == ".bov" || path.extension() == ".BOV" ? Format::bov : Format::unknown;
}

VolumeFile open_as_stored(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep) {
  const Format format = format_of(path);
  if (options.raw_shape && format != Format::unknown) {
    throw bad_file(path, "it states its own shape and type. --shape is for raw files.");
  }
  if (format != Format::hdf5 && (!options.array.empty() || options.first_axis_is_time)) {
    throw bad_file(path, "it is not HDF5 or NetCDF-4, which --array and --first-axis-is-time are for");
  }
  if (format == Format::npy) return {.array = open_npy(path)};
  if (format == Format::hdf5) return open_hdf5(path, options, timestep);
  if (format == Format::bov) return open_bov(path);
  if (!options.raw_shape) {
    throw bad_file(path,
                   "it is not .npy, HDF5, NetCDF-4 or a .bov header. For raw values, give --shape NX,NY,NZ and --type. "
                   "For Zarr, FITS, classic NetCDF, NRRD and VTK, use `python3 -m dlvr ingest`.");
  }
  ArrayLayout layout{.shape = *options.raw_shape, .encoding = {.type = options.raw_type}};
  if (options.x_is_first_axis) std::ranges::reverse(layout.shape);  // The stated shape is the one after the swap.
  return {.array = open_raw(path, layout, options.header_bytes, options.trailer_bytes)};
}

}  // namespace

VolumeFile open_volume_file(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep) {
  VolumeFile file = open_as_stored(path, options, timestep);
  if (options.x_is_first_axis) file.array->swap_x_and_z();
  Encoding& encoding = file.array->encoding();
  encoding.fill_values.insert(encoding.fill_values.end(), options.fill_values.begin(), options.fill_values.end());
  encoding.scale *= options.scale;
  encoding.offset *= options.scale;
  if (options.scale != 1) file.units.clear();
  return file;
}

void require_fits_float32(const StoredArray& array, const std::filesystem::path& path, unsigned threads) {
  if (!array.encoding().may_leave_float32()) return;
  // Reading a volume in cubes suits either axis order.
  const Geometry cubes{.shape = array.shape(), .block = 128};
  Magnitudes all;
  std::mutex adding;
  for_each_in_parallel(cubes.block_count(), threads, [&](size_t cube) {
    const Magnitudes some = array.measure(cubes.voxels_of(IndexBox::of(cubes.block_at(cube))));
    const std::scoped_lock lock(adding);
    all += some;
  });
  require_fits_float32(all, path.string());
}

}  // namespace dlvr
