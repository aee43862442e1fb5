#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/protocol/conversion.h"
#include "common/volume/geometry.h"

namespace dlvr {

// A dataset as its creator describes it. Only appending changes it, which adds to `timesteps` and `times`.
struct Dataset {
  std::string name;
  Geometry geometry;
  uint32_t timesteps = 1;
  std::string field;                     // What the values measure, such as "density". May be empty.
  std::string units;                     // May be empty.
  std::vector<double> times;             // Each timestep's simulation time, or none.
  std::string length_units, time_units;  // May be empty.
  std::optional<Conversion> conversion;  // If a loader has stated it.
  std::string beside;                    // The dataset whose holders it was told to share. May be empty.
  std::string expression;                // If it is derived,
  std::vector<DatasetId> inputs;         // and from these.
  uint32_t arithmetic = 0;               // The version that derives it. Only the catalog knows it.
  std::string periodic;                  // The axes along which the volume repeats, in order, such as "xz".
  DatasetId copied_from = 0;             // If it began as a copy. Only the catalog knows it.
  uint32_t rounded_timesteps = 0;        // So many are of 0.5.0 or earlier, and may have rounded margins. Likewise.
  bool refined = false;                  // Each timestep has a tree of its own, and `geometry` is that of tier 0.
  bool operator==(const Dataset&) const = default;
};

struct DatasetState {
  Dataset description;
  DatasetId id = 0;
  std::vector<uint32_t> ready;  // The timesteps whose blocks are all saved, rising.
  bool is_recovering = false;   // The catalog may have forgotten some of those.
};

constexpr uint32_t kMaxTimesteps = 100'000;
constexpr size_t kMaxLabelLength = 256;
constexpr int kMaxInputs = 8, kMaxExpressionBytes = 1000;

// Throws a Fault that names the field.
void validate(const Dataset& dataset);

// Throws a bad_input Fault unless a user may ask for its voxels at this tier.
void require_tier(const Dataset& dataset, int tier);

// For the names of datasets and users: 1 to 128 letters, digits, '.', '_' or '-', the first a letter or a digit.
bool is_valid_name(std::string_view name);
void validate_name(const std::string& name);

}  // namespace dlvr
