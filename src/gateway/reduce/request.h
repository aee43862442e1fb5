// A reduction as a user asks for it. docs/reductions.md describes the keys.
#pragma once

#include <map>

#include "common/protocol/dataset.h"
#include "common/protocol/json.h"
#include "common/reduction/reduction.h"
#include "gateway/reduce/picture_plane.h"

namespace dlvr {

struct ReductionRequest {
  enum class Kind { statistics, profile, histogram, projection, slice };

  // Its edges are empty until they are resolved.
  struct Bins {
    wire::BinAxis axis;
    int count = 64;
    bool is_log = false;
    std::optional<std::array<double, 2>> range;
  };

  ReductionRequest() = default;
  // Throws a bad_input Fault that names the key.
  explicit ReductionRequest(const Json& json);

  // For an input that is named x, y, z or pi, when no dataset is.
  void read_as_built_in(const std::string& name);

  Kind kind = Kind::statistics;
  std::vector<std::string> fields;  // Each is a dataset's name, or an expression.
  FormulaInputs inputs;
  // No other datasets of these names will do. One that is not read must still be fit to combine with those that are.
  std::map<std::string, DatasetId> input_ids;
  std::map<uint32_t, std::vector<BlockId>> left_out;  // By timestep, and rising. They count as missing.
  std::vector<uint32_t> timesteps;                    // If none, all that are ready, or the first.
  size_t skipped = 0;  // So many of those get no answer. They still decide the grid, as they did at another gateway.
  bool is_to_be_saved = false;  // The first field is, as floats.
  bool is_series = false, allows_missing = false, wants_progress = false, wants_binary = false;
  std::optional<Box> box;
  std::optional<int> tier;  // Of a picture's pixels.
  std::optional<PlaneRequest> plane;
  std::vector<Bins> bins;
  wire::Reduction reduction;  // Without what depends on the geometry, and without axes.

 private:
  uint32_t field_named(const JsonField& name);
  void read_input_ids(const JsonField& ids);
  void read_left_out(const JsonField& entries);
  void read_columns(const JsonField& request);
  void read_where(const JsonField& where);
  Bins read_bins(const JsonField& entry);
};

// Empty for "all".
std::vector<uint32_t> timesteps_of(const JsonField& field);

// Fills in the geometry, the box and how a sphere wraps. Throws a bad_input Fault if no voxel is in the box.
// `finest` is the finest tier of any leaf that is to be read.
wire::Reduction boxed(const ReductionRequest& request, const Geometry& geometry, int finest, std::string_view periodic);
// Then fills in the pixels, if it has any. `coarsest` is the coarsest tier of any leaf in the box.
void place_picture(const ReductionRequest& request, int coarsest, wire::Reduction& reduction);

// Sets the edges. `values` is the lowest and the highest that count, for an axis by value without a range.
wire::BinAxis resolved(const ReductionRequest::Bins& bins, const wire::Reduction& reduction, std::string_view periodic,
                       std::optional<std::array<double, 2>> values = std::nullopt);

}  // namespace dlvr
