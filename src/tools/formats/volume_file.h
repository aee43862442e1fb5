#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tools/source/stored_array.h"

namespace dlvr {

// What the user says about a file that the file does not say itself.
struct ReadOptions {
  std::string array;                // HDF5: which one. May be empty if only one is a volume.
  bool first_axis_is_time = false;  // HDF5: the array has the shape (timesteps, nz, ny, nx).
  bool is_sparse = false;           // HDF5: what was never written is meant to hold the fill value.

  std::optional<Index3> raw_shape;  // nx, ny, nz. Makes the file raw, whatever its name.
  NumberType raw_type;
  uint64_t header_bytes = 0, trailer_bytes = 0;

  std::optional<bool> x_is_first_axis;  // The array is indexed [x][y][z].
  std::optional<Vec3> origin, spacing;  // The spacing is negative along an axis that is stored from its high end.
  std::vector<double> fill_values;
  double scale = 1;
  std::optional<double> offset;  // Any offset, 0 too, accepts that float32 may lose the field's variation.
};

// One timestep in a file, and what the file says about it.
struct VolumeFile {
  std::unique_ptr<StoredArray> array;
  uint32_t timesteps = 1;    // In the whole file.
  std::string field, units;  // Before any scale.
  std::string group;         // The path to the field in the file.
  std::optional<Vec3> origin, spacing;
  std::optional<double> time;
  std::string time_units, length_units;

  // How the file holds the array. open_volume_file() turns it the right way round.
  bool x_is_first_axis = false;
  std::array<bool, 3> descends{};

  // What the options have changed of that, as in a Conversion.
  std::string flipped;
  bool transposed = false;
  bool turned_by_file = false;
};

// Opens .npy, BOV, HDF5, NetCDF-4 or raw. Throws a bad_input Fault that names the file, the cause and the cure.
VolumeFile open_volume_file(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep = 0);

// Throws that Fault too if float32 would lose the array, or if its valid range leaves nothing of it. Reads all of it,
// unless its type rules that out. Returns whether it has any data.
bool check_values(const StoredArray& array, const std::filesystem::path& path, const ReadOptions& options,
                  unsigned threads);

}  // namespace dlvr
