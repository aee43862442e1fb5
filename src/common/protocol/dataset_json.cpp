#include "common/protocol/dataset_json.h"

#include <fmt/core.h>

#include <charconv>

namespace dlvr {
namespace {

Conversion conversion_from_json(const JsonField& field) {
  field.allow_only({"field", "units", "scale", "offset", "flipped", "transposed", "turned_by_file", "fills"});
  Conversion conversion;
  if (const auto name = field.find("field")) conversion.field = name->text();
  if (const auto units = field.find("units")) conversion.units = units->text();
  if (const auto scale = field.find("scale")) conversion.scale = scale->number();
  if (const auto offset = field.find("offset")) conversion.offset = offset->number();
  if (const auto flipped = field.find("flipped")) {
    flipped->one_of({"", "x", "y", "z", "xy", "xz", "yz", "xyz"});
    conversion.flipped = flipped->text();
  }
  if (const auto transposed = field.find("transposed")) conversion.transposed = transposed->boolean();
  if (const auto turned = field.find("turned_by_file")) conversion.turned_by_file = turned->boolean();
  if (const auto fills = field.find("fills")) {
    conversion.fills.emplace();
    for (const JsonField& fill : fills->items()) conversion.fills->push_back(fill.number());
  }
  return conversion;
}

}  // namespace

Dataset dataset_from_json(const std::string& name, const Json& json) {
  const JsonField field(json);
  field.allow_only({"name", "shape", "block", "timesteps", "origin", "spacing", "field", "units", "length_units",
                    "time_units", "times", "conversion", "beside", "expression", "inputs", "id", "ready"});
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
  const size_t timesteps = JsonField(description)["timesteps"].integer(1, kMaxTimesteps);
  const bool takes_times = !JsonField(description).find("times") && neighbour.times.size() >= timesteps;
  neighbour.times.resize(takes_times ? timesteps : 0);
  const Json given = to_json(neighbour);
  std::vector keys{"shape", "block", "origin", "spacing", "length_units"};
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
  return json;
}

}  // namespace dlvr
