#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/protocol/json.h"
#include "tools/source/stored_array.h"

namespace dlvr {

// What the user says about a file that the file does not say itself.
struct ReadOptions {
  std::string array;                // Which one. May be empty if only one is a volume.
  bool first_axis_is_time = false;  // The array has the shape (timesteps, nz, ny, nx).
  bool is_sparse = false;           // Absent chunks and holes are meant.
  bool ignores_checksum = false;
  bool needs_times = true;         // Otherwise one that is in doubt is left out, and not refused.
  Json assembly = Json::object();  // How to join or resample the files, by the keywords of Python's open_files.
  // Those of the dataset that the files are appended to. It is called only if a time is in doubt.
  std::function<std::vector<double>()> earlier_times = [] { return std::vector<double>(); };

  std::optional<Index3> raw_shape;  // nx, ny, nz. Makes the file raw, whatever its name.
  NumberType raw_type;
  uint64_t header_bytes = 0, trailer_bytes = 0;

  std::string axes;                     // Such as "xyz", for an array that is indexed [x][y][z]. May be empty.
  std::optional<Vec3> origin, spacing;  // The spacing is negative along an axis that is stored from its high end.
  std::vector<double> fill_values;
  std::optional<double> scale;   // Any scale, 1 too, is the user's word that it leads to the stated units.
  std::optional<double> offset;  // Any offset, 0 too, accepts that float32 may lose the field's variation.

  bool is_transposed() const { return !axes.empty() && axes != "zyx"; }
  std::string flipped() const;  // The axes along which the spacing is negative.
};

// Whether it is more than the one plain array of a .npy or raw file.
bool needs_python(const std::filesystem::path& path, const ReadOptions& options);

// Opens one of those. Throws a bad_input Fault that names the file, the cause and the cure.
std::unique_ptr<StoredArray> open_volume_file(const std::filesystem::path& path, const ReadOptions& options);

// Throws that Fault too if the array has a hole, or if float32 would lose it. Reads all of it, unless its type
// rules that out. Returns whether it has any data.
bool check_values(const StoredArray& array, const std::filesystem::path& path, const ReadOptions& options,
                  unsigned threads);

}  // namespace dlvr
