#include "common/protocol/dataset.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "common/base/fault.h"
#include "common/volume/level_box.h"

namespace dlvr {
namespace {

constexpr size_t kMaxNameLength = 128;
constexpr size_t kMaxFills = 1 << 16;

void require(bool holds, const std::string& message) {
  if (!holds) throw Fault(FaultKind::bad_input, "bad_input", message);
}

bool is_alphanumeric(char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0; }

}  // namespace

bool is_valid_name(std::string_view name) {
  const auto allowed = [](char c) { return is_alphanumeric(c) || c == '.' || c == '_' || c == '-'; };
  return !name.empty() && name.size() <= kMaxNameLength && is_alphanumeric(name[0]) &&
         std::ranges::all_of(name, allowed);
}

void validate_name(const std::string& name) {
  require(is_valid_name(name),
          fmt::format("name: must be 1 to {} letters, digits, '.', '_' or '-', and start with a letter or a digit",
                      kMaxNameLength));
}

void validate(const Dataset& dataset) {
  validate_name(dataset.name);
  if (!dataset.beside.empty()) validate_name(dataset.beside);
  require(dataset.beside != dataset.name, "beside: must be another dataset");
  validate(dataset.geometry);
  require(dataset.timesteps >= 1 && dataset.timesteps <= kMaxTimesteps,
          fmt::format("timesteps: must be 1 to {}", kMaxTimesteps));
  const auto require_short = [](const std::string& label, const char* key) {
    require(label.size() <= kMaxLabelLength, fmt::format("{}: longer than {} bytes", key, kMaxLabelLength));
  };
  require_short(dataset.field, "field");
  require_short(dataset.units, "units");
  require_short(dataset.length_units, "length_units");
  require_short(dataset.time_units, "time_units");
  require(dataset.expression.size() <= kMaxExpressionBytes && dataset.inputs.size() <= kMaxInputs,
          "expression: too long");
  if (const auto& conversion = dataset.conversion) {
    require_short(conversion->field, "conversion.field");
    require_short(conversion->units, "conversion.units");
    require(std::isfinite(conversion->scale) && std::isfinite(conversion->offset), "conversion: must be finite");
    require(!conversion->fills || conversion->fills->size() <= kMaxFills,
            fmt::format("conversion.fills: more than {}", kMaxFills));
  }
  require(dataset.times.empty() || dataset.times.size() == dataset.timesteps, "times: must have one for each timestep");
  require(std::ranges::all_of(dataset.times, [](double time) { return std::isfinite(time); }), "times: must be finite");
}

void require_tier(const Dataset& dataset, int tier) {
  require(tier == 0 || dataset.refined, "tier: the dataset is not refined, so its only tier is 0");
  require(has_tier(dataset.geometry, tier), "tier: it would have a side of over 2^30 voxels");
}

}  // namespace dlvr
