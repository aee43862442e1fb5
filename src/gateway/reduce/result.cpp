#include "gateway/reduce/result.h"

#include <fmt/ranges.h>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

// JSON writes NaN as null.
double mean_of(const BinSums& bin) {
  if (bin.weights == 0) return NAN;
  return bin.low == bin.high ? bin.low : bin.values / bin.weights;
}

// Weights of both signs can give a variance that is negative by more than rounding, and so has no root.
double deviation_of(const BinSums& bin) {
  constexpr double kRoundingShare = 1e-13;
  if (bin.weights == 0) return NAN;
  if (bin.low == bin.high) return 0;
  const double square = mean_of(bin) * mean_of(bin), variance = bin.squares / bin.weights - square;
  return variance < -kRoundingShare * square ? NAN : std::sqrt(std::max(variance, 0.0));
}

// A number, a list, or a list of rows.
template <class Get>
Json by_bin(const wire::Reduction& reduction, std::span<const BinSums> bins, Get get) {
  if (reduction.axes().empty()) return get(bins[0]);
  const size_t length = reduction.axes().rbegin()->edges_size() - 1;
  Json rows = Json::array();
  for (; !bins.empty(); bins = bins.subspan(length)) {
    Json& row = rows.emplace_back(Json::array());
    for (const BinSums& bin : bins.first(length)) row.push_back(get(bin));
  }
  return reduction.axes_size() == 1 ? std::move(rows[0]) : std::move(rows);
}

Json to_json(const ReductionRequest& request, const wire::BinAxis& axis) {
  Json json = {{"by", std::array{"x", "y", "z", "radius", "value"}[axis.by()]},
               {"edges", std::vector(axis.edges().begin(), axis.edges().end())}};
  if (axis.by() == wire::BinAxis::VALUE) json["dataset"] = request.fields[axis.field()];
  if (axis.by() == wire::BinAxis::RADIUS) json["centre"] = std::vector(axis.centre().begin(), axis.centre().end());
  return json;
}

Json place_of(const wire::Reduction& reduction, const Extreme& extreme) {
  if (!std::isfinite(extreme.value)) return nullptr;
  const Geometry geometry = geometry_of(reduction, extreme.tier);
  const auto level = static_cast<Level>(reduction.level());
  Json place = Json::array();
  for (int axis = 0; axis < 3; ++axis) place.push_back(voxel_centre(geometry, level, axis, extreme.voxel[axis]));
  return place;
}

}  // namespace

Json to_json(const ReductionRequest& request, const wire::Reduction& reduction, const Totals& totals, bool is_refined) {
  const Geometry geometry = from_wire(reduction.geometry());
  const auto level = static_cast<Level>(reduction.level());
  const double volume = std::ldexp(geometry.spacing[0] * geometry.spacing[1] * geometry.spacing[2], 3 * level);
  std::vector<BinSums> bins(totals.size());
  for (size_t bin = 0; bin < bins.size(); ++bin) bins[bin] = totals.at(bin);

  Json json = {{"level", level}, {"voxel_volume", finest_tier(reduction) > 0 ? Json() : Json(volume)}};
  const auto add = [&](const char* key, auto get) { json[key] = by_bin(reduction, bins, get); };
  for (const wire::BinAxis& axis : reduction.axes()) json["bins"].push_back(to_json(request, axis));
  add("count", [](const BinSums& bin) { return bin.count; });
  if (is_refined) add("volume", [&](const BinSums& bin) { return bin.volume * volume; });
  if (reduction.has_weight()) add("weight", [](const BinSums& bin) { return bin.weights; });
  if (reduction.has_weight() && is_refined)
    add("weight_integral", [&](const BinSums& bin) { return bin.weights * volume; });
  if (request.kind == ReductionRequest::Kind::histogram) return json;
  add("min", [](const BinSums& bin) { return bin.low; });
  add("max", [](const BinSums& bin) { return bin.high; });
  add("mean", mean_of);
  add("std", deviation_of);
  add("integral", [&](const BinSums& bin) { return bin.values * volume; });
  if (request.kind == ReductionRequest::Kind::profile) return json;
  json["min_at"] = place_of(reduction, totals.lowest);
  json["max_at"] = place_of(reduction, totals.highest);
  return json;
}

std::string integral_units(const ReductionRequest& request, const Json& units, const std::string& length_units) {
  std::vector<std::string> factors{units.at(request.fields[0])};
  if (request.reduction.has_weight()) factors.push_back(units.at(request.fields[request.reduction.weight()]));
  if (length_units.empty() || std::ranges::count(factors, "")) return "";
  const bool is_word = length_units.find_first_of(" */.^-0123456789") == std::string::npos;
  return fmt::format("{} × {}³", fmt::join(factors, " × "), is_word ? length_units : '(' + length_units + ')');
}

}  // namespace dlvr
