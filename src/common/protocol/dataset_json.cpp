#include "common/protocol/dataset_json.h"

#include <fmt/core.h>

#include <charconv>

#include "common/base/fault.h"

namespace dlvr {
namespace {

std::string some_axes(const JsonField& field) {
  field.one_of({"", "x", "y", "z", "xy", "xz", "yz", "xyz"});
  return field.text();
}

Conversion conversion_from_json(const JsonField& field) {
  field.allow_only({"field", "units", "scale", "offset", "flipped", "transposed", "turned_by_file", "fills", "axes",
                    "field_is_stated"});
  Conversion conversion;
  if (const auto name = field.find("field")) conversion.field = name->text();
  if (const auto units = field.find("units")) conversion.units = units->text();
  if (const auto scale = field.find("scale")) conversion.scale = scale->number();
  if (const auto offset = field.find("offset")) conversion.offset = offset->number();
  if (const auto flipped = field.find("flipped")) conversion.flipped = some_axes(*flipped);
  if (const auto transposed = field.find("transposed")) conversion.transposed = transposed->boolean();
  if (const auto axes = field.find("axes")) {
    axes->one_of({"zyx", "xyz", "yxz", "yzx", "xzy", "zxy"});
    conversion.axes = axes->text();
  }
  if (const auto stated = field.find("field_is_stated")) conversion.field_is_stated = stated->boolean();
  if (const auto turned = field.find("turned_by_file")) conversion.turned_by_file = turned->boolean();
  if (const auto fills = field.find("fills")) {
    conversion.fills.emplace();
    for (const JsonField& fill : fills->items()) conversion.fills->push_back(fill.number());
  }
  return conversion;
}

// A loader that has only some of the files gives null for the others' times. Those that it gives must be the
// neighbour's.
bool has_some_times_of(const Dataset& neighbour, const JsonField& description) {
  const auto times = description.find("times");
  if (!times || !times->json().is_array() || std::ranges::none_of(times->json(), &Json::is_null)) return false;
  const std::vector<JsonField> items = times->items();
  for (size_t n = 0; n < std::min(items.size(), neighbour.times.size()); ++n) {
    if (items[n].json().is_null() || items[n].number() == neighbour.times[n]) continue;
    items[n].refuse(
        fmt::format("is {}, but {} has {} for that timestep", items[n].number(), neighbour.name, neighbour.times[n]));
  }
  return true;
}

// An array that takes its grid from a neighbour most likely lies in its file as that one's did. A bare one beside a
// named field has more likely been computed from that one's voxels.
void require_turned_alike(const Dataset& neighbour, const JsonField& description) {
  const auto stated = description.find("conversion");
  if (!stated || !neighbour.conversion || description.find("spacing")) return;
  const Conversion &theirs = *neighbour.conversion, ours = conversion_from_json(*stated);
  if (theirs.turned_by_file || ours.turned_by_file || (ours.field.empty() && !theirs.field.empty())) return;
  std::string turning;
  if (theirs.transposed && !ours.transposed) turning = theirs.axes.empty() ? "other --axes" : "--axes " + theirs.axes;
  if (theirs.flipped != ours.flipped)
    turning += (turning.empty() ? "" : " and ") + ("a negative --spacing along " + theirs.flipped);
  if (turning.empty()) return;
  throw Fault(FaultKind::bad_input, "bad_request",
              "beside: " + neighbour.name + " was loaded with " + turning +
                  ". Give the same for this array. If it needs no turning, say so by giving its --spacing.");
}

}  // namespace

Dataset dataset_from_json(const std::string& name, const Json& json) {
  const JsonField field(json);
  field.allow_only({"name",   "shape",        "block",      "timesteps",  "origin",     "spacing", "field",
                    "units",  "length_units", "time_units", "times",      "conversion", "beside",  "expression",
                    "inputs", "id",           "ready",      "recovering", "periodic",   "refined"});
  if (const auto stated = field.find("name"); stated && stated->text() != name) {
    stated->refuse("must be the name in the URL");
  }
  Dataset dataset{.name = name};
  const auto shape = field["shape"].items(3, 3);
  for (int axis = 0; axis < 3; ++axis) dataset.geometry.shape[axis] = shape[axis].integer(1, INT32_MAX);
  dataset.geometry.block = field["block"].integer(16, 256);
  dataset.timesteps = field["timesteps"].integer(1, kMaxTimesteps);
  if (const auto origin = field.find("origin")) dataset.geometry.origin = origin->vec3();
  if (const auto spacing = field.find("spacing")) dataset.geometry.spacing = spacing->vec3();
  if (const auto periodic = field.find("periodic")) dataset.periodic = some_axes(*periodic);
  if (const auto refined = field.find("refined")) dataset.refined = refined->boolean();
  if (const auto measured = field.find("field")) dataset.field = measured->text();
  if (const auto units = field.find("units")) dataset.units = units->text();
  if (const auto units = field.find("length_units")) dataset.length_units = units->text();
  if (const auto units = field.find("time_units")) dataset.time_units = units->text();
  if (const auto times = field.find("times")) {
    for (const JsonField& time : times->items()) dataset.times.push_back(time.number());
  }
  if (const auto conversion = field.find("conversion")) dataset.conversion = conversion_from_json(*conversion);
  if (const auto beside = field.find("beside")) dataset.beside = beside->text();
  if (const auto expression = field.find("expression")) {
    dataset.expression = expression->text();
    for (const JsonField& id : field["inputs"].items()) dataset.inputs.push_back(dataset_id_from_json(id));
  }
  validate(dataset);
  return dataset;
}

Json completed_from(Dataset neighbour, Json description) {
  require_turned_alike(neighbour, JsonField(description));
  const size_t timesteps = JsonField(description)["timesteps"].integer(1, kMaxTimesteps);
  if (has_some_times_of(neighbour, JsonField(description))) description.erase("times");
  const bool takes_times = !JsonField(description).find("times") && neighbour.times.size() >= timesteps;
  neighbour.times.resize(takes_times ? timesteps : 0);
  const Json given = to_json(neighbour);
  std::vector keys{"shape", "block", "origin", "spacing", "length_units"};
  // One with an id is a gateway's answer, which leaves out only what the dataset lacks.
  if (!neighbour.periodic.empty() && !description.contains("id")) keys.push_back("periodic");
  if (neighbour.refined && !description.contains("id")) keys.push_back("refined");
  if (takes_times) keys.insert(keys.end(), {"times", "time_units"});
  for (const char* key : keys) {
    if (!JsonField(description).find(key)) description[key] = given[key];
  }
  return description;
}

Json to_json(const Dataset& dataset) {
  const Geometry& geometry = dataset.geometry;
  Json json = {{"name", dataset.name},
               {"shape", geometry.shape},
               {"block", geometry.block},
               {"timesteps", dataset.timesteps},
               {"origin", to_json(geometry.origin)},
               {"spacing", to_json(geometry.spacing)},
               {"field", dataset.field},
               {"units", dataset.units},
               {"length_units", dataset.length_units},
               {"time_units", dataset.time_units},
               {"times", dataset.times}};
  if (!dataset.periodic.empty()) json["periodic"] = dataset.periodic;
  if (dataset.refined) json["refined"] = true;
  if (!dataset.beside.empty()) json["beside"] = dataset.beside;
  if (!dataset.expression.empty()) json.update({{"expression", dataset.expression}, {"inputs", Json::array()}});
  for (const DatasetId id : dataset.inputs) json["inputs"].push_back(id_text(id));
  if (const auto& conversion = dataset.conversion) {
    json["conversion"] = {{"field", conversion->field},
                          {"units", conversion->units},
                          {"scale", conversion->scale},
                          {"offset", conversion->offset},
                          {"flipped", conversion->flipped},
                          {"transposed", conversion->transposed},
                          {"turned_by_file", conversion->turned_by_file}};
    if (!conversion->axes.empty()) json["conversion"]["axes"] = conversion->axes;
    if (conversion->field_is_stated) json["conversion"]["field_is_stated"] = true;
    if (conversion->fills) json["conversion"]["fills"] = *conversion->fills;
  }
  return json;
}

std::string id_text(DatasetId id) { return fmt::format("{:016x}", id); }

DatasetId dataset_id_from_json(const JsonField& field) {
  const std::string& text = field.text();
  DatasetId id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (error != std::errc() || end != text.data() + text.size())
    field.refuse("must be the id of a dataset's description");
  return id;
}

Json to_json(const DatasetState& state) {
  Json json = to_json(state.description);
  json["id"] = id_text(state.id);
  json["ready"] = state.ready;
  if (state.is_recovering) json["recovering"] = true;
  return json;
}

}  // namespace dlvr
