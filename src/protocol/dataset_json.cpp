#include "protocol/dataset_json.h"

namespace dlvr {

Dataset dataset_from_json(const std::string& name, const Json& json) {
  const JsonField field(json);
  field.allow_only({"name", "shape", "block", "timesteps", "origin", "spacing", "field", "units", "times", "ready"});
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
  if (const auto times = field.find("times")) {
    for (const JsonField& time : times->items()) dataset.times.push_back(time.number());
  }
  validate(dataset);
  return dataset;
}

Json to_json(const Dataset& dataset) {
  const Geometry& geometry = dataset.geometry;
  return {{"name", dataset.name},
          {"shape", geometry.shape},
          {"block", geometry.block},
          {"timesteps", dataset.timesteps},
          {"origin", to_json(geometry.origin)},
          {"spacing", to_json(geometry.spacing)},
          {"field", dataset.field},
          {"units", dataset.units},
          {"times", dataset.times}};
}

Json to_json(const DatasetState& state) {
  Json json = to_json(state.description);
  json["ready"] = state.ready;
  return json;
}

}  // namespace dlvr
