#include "gateway/api/look_routes.h"

#include "gateway/look/colormap.h"
#include "gateway/look/preset.h"

namespace dlvr {
namespace {

constexpr int kDefaultBins = 128, kMaxBins = 1024;
constexpr size_t kMaxTimestepsInLook = 16;

// "scale=log&range=1,50" becomes {"scale": "log", "range": [1, 50]}.
Json histogram_options(const Call& call) {
  Json json = call.query_json();
  for (const auto& [key, value] : json.items()) {
    const std::string text = value;
    if (key != "scale") value = parse_json(key == "range" ? '[' + text + ']' : text, key);
  }
  return json;
}

Json histogram_json(const ValueHistogram& values, const ValueAxis& axis, int64_t bins) {
  const auto voxels = static_cast<double>(values.finite_voxels());
  std::vector<double> edges = {axis.low}, counts;
  double below = axis.low <= values.min() ? 0 : values.share_below(axis.low);
  for (int64_t bin = 1; bin <= bins; ++bin) {
    edges.push_back(axis.value_at(static_cast<double>(bin) / static_cast<double>(bins)));
    const double share = values.share_below(edges.back());
    counts.push_back(voxels * (share - below));
    below = share;
  }
  Json json = to_json(axis);
  json.update({{"edges", edges},
               {"counts", counts},
               {"min", values.min()},
               {"max", values.max()},
               {"least_positive", values.least_positive()},
               {"finite_voxels", values.finite_voxels()},
               {"no_data_voxels", values.no_data_voxels()}});
  return json;
}

Answer answer_with(const Expansion& expansion) {
  Json json{{"request", to_json(expansion.request)}, {"shorthand", expansion.shorthand}};
  if (!expansion.request.data.empty()) json["data"] = expansion.request.data;
  Answer answer = json_answer(json);
  if (expansion.request.timestep_from_memory) answer.freshness = Freshness::from_memory;
  return answer;
}

Async<> add_values(Call& call, const ReadyTimestep& timestep, std::optional<ValueHistogram>& together) {
  const auto values = co_await call.api.resolver.values_of(timestep.facts);
  const auto add = [&] { return std::optional(together ? ValueHistogram(*together, *values) : *values); };
  together = co_await call.off_loop(add);
}

// The choices suit the voxels of several timesteps, taken together.
Async<Answer> resolve_for_timesteps(Call& call, Json request) {
  const std::string dataset = JsonField(request)["dataset"].text();
  std::vector<uint32_t> timesteps;
  for (const JsonField& item : JsonField(request)["for_timesteps"].items(1, kMaxTimestepsInLook)) {
    timesteps.push_back(item.integer(0, UINT32_MAX));
  }
  request.erase("for_timesteps");
  request.emplace("timestep", std::ranges::min(timesteps));
  Geometry geometry;
  const std::optional<std::string> colours = colour_dataset(request);
  std::optional<ValueHistogram> together, colours_together;
  for (const uint32_t timestep : timesteps) {
    const ReadyTimestep ready = co_await call.api.data.ready_timestep(dataset, timestep);
    co_await add_values(call, ready, together);
    if (colours) {
      const ReadyTimestep second = co_await call.api.resolver.colours_for(ready.facts, *colours);
      co_await add_values(call, second, colours_together);
    }
    geometry = ready.facts->geometry;
  }
  const auto write = [&] {
    return answer_with(expand(std::move(request), geometry, quantile_of(together.value()),
                              colours_together ? quantile_of(*colours_together) : Quantile()));
  };
  co_return co_await call.off_loop(write);
}

}  // namespace

Async<Answer> post_resolve(Call& call) {
  const auto parse = [&] { return parse_json(call.body, "the request"); };
  Json json = co_await call.off_loop(parse);
  if (JsonField(json).find("for_timesteps")) co_return co_await resolve_for_timesteps(call, std::move(json));
  const auto check = [&] { return ParsedRequest(std::move(json)); };
  ParsedRequest request = co_await call.off_loop(check);
  const ResolvedRequest resolved = co_await call.api.resolver.resolve(call.sharer(), std::move(request));
  const auto write = [&] { return answer_with(resolved); };
  co_return co_await call.off_loop(write);
}

Async<Answer> get_colormaps(Call& call) {
  return call.off_loop([] {
    Json maps;
    for (const std::string& name : Colormap::names()) maps[name] = Colormap::named(name)->colours();
    return json_answer(maps);
  });
}

Async<Answer> post_preset(Call& call) {
  const auto read = [&] {
    const Json query = call.query_json();
    const JsonField options(query);
    options.allow_only({"name", "keep_range"});
    const auto keeps_range = options.find("keep_range");
    return json_answer(style_of_preset(call.body, query.value("name", ""),
                                       keeps_range && keeps_range->one_of({"false", "true"}) == 1));
  };
  co_return co_await call.off_loop(read);
}

Async<Answer> get_histogram(Call& call) {
  const auto parse = [&] { return histogram_options(call); };
  const Json query = co_await call.off_loop(parse);
  const JsonField options(query);
  options.allow_only({"scale", "range", "linear_width", "bins"});
  const auto bins = options.find("bins");
  const ReadyTimestep timestep = co_await call.api.data.ready_timestep(call.names[0], call.number(1, "timestep"));
  const auto values = co_await call.api.resolver.values_of(timestep.facts);
  const auto write = [&] {
    return json_answer(histogram_json(*values, read_axis(options, quantile_of(*values)),
                                      bins ? bins->integer(1, kMaxBins) : kDefaultBins));
  };
  co_return co_await call.off_loop(write);
}

}  // namespace dlvr
