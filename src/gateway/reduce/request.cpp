#include "gateway/reduce/request.h"

#include <fmt/format.h>

#include <cfloat>
#include <ranges>

#include "common/base/fault.h"
#include "common/protocol/convert.h"
#include "common/protocol/dataset_json.h"
#include "common/reduction/columns.h"
#include "common/reduction/float_range.h"

namespace dlvr {
namespace {

Fault bad_request(const std::string& message) { return {FaultKind::bad_input, "bad_request", message}; }

Fault no_input() { return bad_request("the expression must read a dataset, unless the weight, where or bins do"); }

bool flag(const JsonField& object, std::string_view key) {
  const auto field = object.find(key);
  return field && field->boolean();
}

// So that squares of lengths stay finite.
Vec3 centre_of(const JsonField& field) {
  constexpr double kFarthest = 1e150;
  if (length(field.vec3()) > kFarthest) field.refuse("is too far away");
  return field.vec3();
}

void set_centre(wire::BinAxis& axis, const Vec3& centre) {
  axis.mutable_centre()->Assign(centre.begin(), centre.end());
}

void set_wraps(wire::BinAxis& radii, std::string_view periodic) {
  for (const char axis : {'x', 'y', 'z'}) radii.add_wraps(periodic.find(axis) != std::string_view::npos);
}

bool rises(const google::protobuf::RepeatedField<double>& edges) {
  return std::isfinite(*edges.rbegin() - edges[0]) &&
         std::ranges::adjacent_find(edges, [](double a, double b) { return !(a < b); }) == edges.end();
}

Box box_in(const JsonField& field) {
  field.allow_only({"min", "max"});
  const auto min = field.find("min"), max = field.find("max");
  return {min ? min->vec3() : Vec3{{-HUGE_VAL, -HUGE_VAL, -HUGE_VAL}},
          max ? max->vec3() : Vec3{{HUGE_VAL, HUGE_VAL, HUGE_VAL}}};
}

wire::BinAxis sphere_of(const JsonField& field) {
  field.allow_only({"centre", "radius"});
  wire::BinAxis sphere;
  sphere.set_by(wire::BinAxis::RADIUS);
  set_centre(sphere, centre_of(field["centre"]));
  sphere.add_edges(0);
  sphere.add_edges(field["radius"].positive());
  return sphere;
}

// Those of the finest tier's voxels, unless a coarser one's centre lies beyond them, as at a coarse level's far faces.
Box bounds_of_centres(const wire::Reduction& reduction) {
  Box bounds = bounds_of(reduction);
  const Vec3 spare = 0.5 * geometry_of(reduction, finest_tier(reduction)).spacing;
  for (int tier = 0; tier < finest_tier(reduction); ++tier) {
    const LevelBox box = box_of(reduction, tier);
    const Geometry geometry = geometry_of(reduction, tier);
    for (int axis = 0; axis < 3 && box.bytes() > 0; ++axis) {
      const double first = voxel_centre(geometry, box.level, axis, box.voxels.low[axis]),
                   last = voxel_centre(geometry, box.level, axis, box.voxels.high[axis] - 1);
      bounds.min[axis] = std::min(bounds.min[axis], first - spare[axis]);
      bounds.max[axis] = std::max(bounds.max[axis], last + spare[axis]);
    }
  }
  return bounds;
}

// From the centre, or along the axis, as far as voxels can count.
std::array<double, 2> reach_of(const wire::BinAxis& axis, const wire::Reduction& reduction, bool is_log) {
  const Geometry geometry = geometry_of(reduction, finest_tier(reduction));
  const Box bounds = bounds_of_centres(reduction);
  if (axis.by() != wire::BinAxis::RADIUS) return {bounds.min[axis.by()], bounds.max[axis.by()]};
  Vec3 farthest{};
  for (int n = 0; n < 3; ++n) {
    farthest[n] = std::max(axis.centre(n) - bounds.min[n], bounds.max[n] - axis.centre(n));
    farthest[n] = std::min(farthest[n], period_of(axis, geometry, n) / 2);
  }
  double radius = length(farthest);
  if (std::ranges::equal(reduction.sphere().centre(), axis.centre()))
    radius = std::min(radius, reduction.sphere().edges(1));
  return {is_log ? std::min(std::ranges::min(geometry.spacing) * (1 << reduction.level()), radius) / 2 : 0, radius};
}

// Adds the next tier's voxels whose centres lie in the box.
void add_tier(wire::Reduction& reduction, const std::optional<Box>& box) {
  const Geometry geometry = geometry_of(reduction, finest_tier(reduction) + 1);
  const auto level = static_cast<Level>(reduction.level());
  const IndexBox all = geometry.voxels_of(geometry.grid(), level);
  for (int axis = 0; axis < 3; ++axis) {
    const auto indices = std::views::iota(0, all.high[axis]);
    const auto first_from = [&](double place) {
      const auto centre = [&](int32_t index) { return voxel_centre(geometry, level, axis, index); };
      return static_cast<int32_t>(std::ranges::lower_bound(indices, place, {}, centre) - indices.begin());
    };
    const int32_t low = box ? first_from(box->min[axis]) : 0;
    reduction.add_low(low);
    reduction.add_high(box ? std::max(low, first_from(box->max[axis])) : all.high[axis]);
  }
}

void require_centres(const wire::Reduction& reduction, int tier, int axis) {
  const LevelBox box = box_of(reduction, tier);
  if (box.voxels.size(axis) > 0) return;
  const Geometry geometry = geometry_of(reduction, tier);
  const int32_t last = geometry.voxels_of(geometry.grid(), box.level).high[axis] - 1;
  throw bad_request(fmt::format("box: it holds no voxel's centre. Along {}, those run from {} to {} in steps of {}",
                                "xyz"[axis], voxel_centre(geometry, box.level, axis, 0),
                                voxel_centre(geometry, box.level, axis, last),
                                geometry.spacing[axis] * (1 << box.level)));
}

// For a projection along an axis.
void place_columns(wire::Reduction& reduction, std::optional<int> tier) {
  wire::Columns& columns = *reduction.mutable_columns();
  columns.set_tier(tier.value_or(finest_tier(reduction)));
  while (!tier && columns.tier() > 0 && picture_of(reduction).count() > kUsualMostPixels)
    columns.set_tier(columns.tier() - 1);
  const IndexBox picture = picture_of(reduction);
  for (int axis = 0; axis < 3; ++axis) {
    if (axis == columns.along()) continue;
    require_centres(reduction, columns.tier(), axis);
    frame_columns(reduction, axis, picture.low[axis], picture.high[axis]);
  }
}

}  // namespace

std::vector<uint32_t> timesteps_of(const JsonField& field) {
  std::vector<uint32_t> timesteps;
  if (field.json() == "all") return timesteps;
  if (!field.json().is_array()) field.refuse("must be a list of timesteps, or \"all\"");
  for (const JsonField& timestep : field.items(1, kMaxTimesteps))
    timesteps.push_back(timestep.integer(0, kMaxTimesteps));
  return timesteps;
}

ReductionRequest::ReductionRequest(const Json& json) {
  const JsonField request(json);
  request.allow_only({"kind",      "dataset",  "dataset_id", "timestep", "timesteps",     "level",    "weight",
                      "bins",      "box",      "sphere",     "where",    "allow_missing", "progress", "axis",
                      "of",        "up",       "centre",     "width",    "pixels",        "depth",    "binary",
                      "input_ids", "left_out", "tier",       "skip"});
  kind = static_cast<Kind>(request["kind"].one_of({"statistics", "profile", "histogram", "projection", "slice"}));
  reduction.set_kind(kind == Kind::histogram ? wire::Reduction::COUNTS : wire::Reduction::MOMENTS);
  field_named(request["dataset"]);
  if (const auto timestep = request.find("timestep"))
    timesteps = {static_cast<uint32_t>(timestep->integer(0, kMaxTimesteps))};
  if (const auto series = request.find("timesteps")) {
    if (!timesteps.empty()) series->refuse("cannot go with timestep");
    timesteps = timesteps_of(*series);
    is_series = true;
  }
  if (const auto skip = request.find("skip")) skipped = skip->integer(0, kMaxTimesteps);
  if (const auto level = request.find("level")) reduction.set_level(static_cast<int>(level->integer(0, kCoarsest)));
  if (const auto weight = request.find("weight")) reduction.set_weight(field_named(*weight));
  if (const auto stated = request.find("box")) box = box_in(*stated);
  if (const auto sphere = request.find("sphere")) *reduction.mutable_sphere() = sphere_of(*sphere);
  if (const auto where = request.find("where")) read_where(*where);
  allows_missing = flag(request, "allow_missing");
  wants_progress = flag(request, "progress");
  wants_binary = flag(request, "binary");

  const auto stated = request.find("bins");
  read_columns(request);
  if (kind == Kind::profile || kind == Kind::histogram) {
    const Json one_axis = Json::array({Json::object()});
    int64_t all = 1;
    for (const JsonField& entry : stated.value_or(JsonField(one_axis)).items(1, kMaxBinAxes))
      all *= bins.emplace_back(read_bins(entry)).count;
    if (all > kMaxBins) throw bad_request(fmt::format("bins: there may be {} in all, not {}", kMaxBins, all));
  } else if (stated) {
    stated->refuse("are for a profile or a histogram");
  }

  if (inputs.names.empty()) throw no_input();
  if (const auto id = request.find("dataset_id")) input_ids[inputs.names[0]] = dataset_id_from_json(*id);
  if (const auto ids = request.find("input_ids")) read_input_ids(*ids);
  if (const auto entries = request.find("left_out")) read_left_out(*entries);
}

void ReductionRequest::read_as_built_in(const std::string& name) {
  inputs = {.no_datasets = inputs.no_datasets};
  inputs.no_datasets.insert(name);
  reduction.clear_formulas();
  for (const Json& field : Json(fields)) *reduction.add_formulas() = parse_formula(JsonField(field), inputs);
  if (inputs.names.empty()) throw no_input();
}

void ReductionRequest::read_input_ids(const JsonField& ids) {
  if (!ids.json().is_object() || ids.json().size() > kMaxInputs + 1)
    ids.refuse(fmt::format("must give up to {} ids by the datasets' names", kMaxInputs + 1));
  for (const auto& [name, id] : ids.json().items()) {
    validate_name(name);
    const DatasetId pinned = dataset_id_from_json(ids[name]);
    if (input_ids.try_emplace(name, pinned).first->second != pinned) ids[name].refuse("contradicts dataset_id");
  }
}

void ReductionRequest::read_left_out(const JsonField& entries) {
  if (!allows_missing) entries.refuse("needs allow_missing");
  for (const JsonField& entry : entries.items(0, kMaxTimesteps)) {
    const std::vector<JsonField> pair = entry.items(2, 2);
    std::vector<BlockId> blocks;
    for (const JsonField& block : pair[1].items()) blocks.push_back(block.integer(0, INT32_MAX));
    std::ranges::sort(blocks);
    if (!left_out.emplace(pair[0].integer(0, kMaxTimesteps), std::move(blocks)).second) pair[0].refuse("comes twice");
  }
}

uint32_t ReductionRequest::field_named(const JsonField& name) {
  const auto found = std::ranges::find(fields, name.text());
  if (found != fields.end()) return found - fields.begin();
  if (fields.size() == kMaxReducedFields)
    name.refuse(fmt::format("is one too many: a reduction may have {} datasets or expressions", kMaxReducedFields));
  *reduction.add_formulas() = parse_formula(name, inputs);
  fields.push_back(name.text());
  wire::ValueRange& range = *reduction.add_ranges();
  range.set_low(-FLT_MAX);
  range.set_high(FLT_MAX);
  return fields.size() - 1;
}

void ReductionRequest::read_columns(const JsonField& request) {
  const auto axis = request.find("axis"), of = request.find("of");
  if (of && kind != Kind::projection) of->refuse("is for a projection");
  if (kind != Kind::projection && kind != Kind::slice) {
    if (axis) axis->refuse("is for a projection or a slice");
    if (request.find("tier")) request["tier"].refuse("is for a projection or a slice: sums use each leaf's own voxels");
    for (const char* key : PlaneRequest::kKeys) {
      if (request.find(key)) request[key].refuse("is for a projection or a slice");
    }
    return;
  }
  wire::Columns& columns = *reduction.mutable_columns();
  if (const auto stated = request.find("tier")) tier = static_cast<int>(stated->integer(0, kMaxTier));
  if (kind == Kind::slice || PlaneRequest::is_in(request)) {
    plane.emplace(request, kind == Kind::slice);
  } else {
    columns.set_along(axis ? static_cast<int>(axis->one_of({"x", "y", "z"})) : 2);
  }
  if (kind == Kind::slice) columns.set_of(wire::Columns::MAX);
  if (of) columns.set_of(static_cast<wire::Columns::Of>(of->one_of({"integral", "mean", "max", "min"})));
  if (takes_extremes(columns) && reduction.has_weight()) request["weight"].refuse("is for an integral or a mean");
}

void ReductionRequest::read_where(const JsonField& where) {
  for (const JsonField& entry : where.items(0, size_t{2} * kMaxReducedFields)) {
    entry.allow_only({"dataset", "min", "max"});
    const auto name = entry.find("dataset"), min = entry.find("min"), max = entry.find("max");
    if (min && max && min->number() > max->number()) max->refuse("must not be below min");
    const int field = name ? static_cast<int>(field_named(*name)) : 0;
    wire::ValueRange& range = *reduction.mutable_ranges(field);
    const bool is_rounded = !bare_input(reduction.formulas(field));
    if (is_rounded) require_no_overflow(fields[field], std::max(min ? min->number() : 0, max ? -max->number() : 0));
    // A tiny bound must not pass for 0, on which rounding has no effect.
    const auto seen = [is_rounded](double bound) {
      return is_rounded && bound != 0 && std::abs(bound) < FLT_TRUE_MIN ? std::copysign(FLT_TRUE_MIN, bound) : bound;
    };
    if (min) range.set_low(std::max(range.low(), float_at_least(seen(min->number()))));
    if (max) range.set_high(std::min(range.high(), float_at_most(seen(max->number()))));
  }
}

ReductionRequest::Bins ReductionRequest::read_bins(const JsonField& entry) {
  entry.allow_only({"by", "dataset", "centre", "edges", "count", "range", "scale"});
  const auto by = entry.find("by"), name = entry.find("dataset"), centre = entry.find("centre");
  Bins read;
  wire::BinAxis& axis = read.axis;
  axis.set_by(kind == Kind::profile && !name ? wire::BinAxis::RADIUS : wire::BinAxis::VALUE);
  if (by) axis.set_by(static_cast<wire::BinAxis::By>(by->one_of({"x", "y", "z", "radius", "value"})));
  if (name && axis.by() != wire::BinAxis::VALUE) name->refuse("is for bins by value");
  if (centre && axis.by() != wire::BinAxis::RADIUS) centre->refuse("is for bins by radius");
  if (name) axis.set_field(field_named(*name));
  if (centre) set_centre(axis, centre_of(*centre));

  const auto count = entry.find("count"), range = entry.find("range"), scale = entry.find("scale");
  if (const auto edges = entry.find("edges")) {
    if (count || range || scale) edges->refuse("cannot go with count, range or scale");
    for (const JsonField& edge : edges->items(2, kMaxAxisBins + 1)) axis.add_edges(edge.number());
    if (!rises(axis.edges())) edges->refuse("must rise");
    read.count = axis.edges_size() - 1;
  }
  if (count) read.count = static_cast<int>(count->integer(1, kMaxAxisBins));
  read.is_log = scale && scale->one_of({"linear", "log"}) == 1;
  if (range) {
    const std::vector<JsonField> ends = range->items(2, 2);
    read.range = {read.is_log ? ends[0].positive() : ends[0].number(), ends[1].number()};
    if (ends[0].number() >= ends[1].number()) range->refuse("must rise");
  }
  if (axis.by() == wire::BinAxis::VALUE && !bare_input(reduction.formulas(static_cast<int>(axis.field())))) {
    // Holders would not even look at a voxel for bins that lie beyond all floats.
    const auto [low, high] = axis.edges().empty() ? read.range.value_or(std::array{0.0, 0.0})
                                                  : std::array{axis.edges(0), *axis.edges().rbegin()};
    require_no_overflow(fields[axis.field()], std::max(low, -high));
  }
  return read;
}

wire::Reduction boxed(const ReductionRequest& request, const Geometry& geometry, int finest,
                      std::string_view periodic) {
  wire::Reduction reduction = request.reduction;
  if (reduction.has_sphere()) set_wraps(*reduction.mutable_sphere(), periodic);
  *reduction.mutable_geometry() = to_wire(geometry);
  while (finest_tier(reduction) < std::max(finest, request.tier.value_or(0))) add_tier(reduction, request.box);
  for (int axis = 0; axis < 3; ++axis) require_centres(reduction, finest_tier(reduction), axis);
  return reduction;
}

void place_picture(const ReductionRequest& request, int coarsest, wire::Reduction& reduction) {
  if (request.plane) {
    request.plane->place_in(reduction, request.tier, coarsest);
  } else if (reduction.has_columns()) {
    place_columns(reduction, request.tier);
  }
  if (const int64_t columns = picture_of(reduction).count(); reduction.has_columns() && columns > kMaxColumns) {
    throw Fault(FaultKind::too_large, "too_large",
                fmt::format("a projection may have {} columns, not {}: give a box, or a coarser level{}", kMaxColumns,
                            columns, request.tier ? " or tier" : ""));
  }
}

wire::BinAxis resolved(const ReductionRequest::Bins& bins, const wire::Reduction& reduction, std::string_view periodic,
                       std::optional<std::array<double, 2>> values) {
  wire::BinAxis axis = bins.axis;
  if (axis.by() == wire::BinAxis::RADIUS) set_wraps(axis, periodic);
  if (axis.by() == wire::BinAxis::RADIUS && axis.centre().empty()) {
    const Geometry geometry = from_wire(reduction.geometry());
    const Box volume = geometry.bounds_of(geometry.grid());
    set_centre(axis, 0.5 * (volume.min + volume.max));
    if (reduction.has_sphere()) *axis.mutable_centre() = reduction.sphere().centre();
  }
  if (!axis.edges().empty()) return axis;
  auto [low, high] = bins.range ? *bins.range : values ? *values : reach_of(axis, reduction, bins.is_log);
  if (low > high) low = high = 1;
  if (values && !bins.is_log) {  // The least float also stands for all that is fainter.
    low = low == FLT_TRUE_MIN ? 0 : low;
    high = high == -FLT_TRUE_MIN ? 0 : high;
  }
  if (low == high) {
    const double margin = bins.is_log ? low / 2 : std::max(0.5, std::abs(low) * FLT_EPSILON);
    low -= margin;
    high += margin;
  }
  const double first = bins.is_log ? std::log10(low) : low,
               step = ((bins.is_log ? std::log10(high) : high) - first) / bins.count;
  // A cusp may have much of its mass in the voxel at the centre, where no logarithm reaches.
  axis.add_edges(axis.by() == wire::BinAxis::RADIUS && !bins.range ? 0 : low);
  for (int n = 1; n < bins.count; ++n) axis.add_edges(bins.is_log ? std::pow(10, n * step + first) : n * step + first);
  axis.add_edges(high);
  if (rises(axis.edges()) && (low > 0 || !bins.is_log)) return axis;
  throw bad_request(fmt::format("bins: the range from {} to {} cannot be cut into {} {} bins", low, high, bins.count,
                                bins.is_log ? "logarithmic" : "equal"));
}

}  // namespace dlvr
