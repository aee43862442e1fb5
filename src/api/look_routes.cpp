#include "api/look_routes.h"

#include <ranges>

#include "http/url.h"
#include "look/colormap.h"

namespace dlvr {
namespace {

constexpr int kDefaultBins = 128, kMaxBins = 1024;

// "scale=log&range=1,50" becomes {"scale": "log", "range": [1, 50]}.
Json query_json(std::string_view query) {
  Json json = Json::object();
  for (const auto part : std::views::split(query, '&')) {
    const std::string pair = percent_decode({part.begin(), part.end()});
    const size_t equals = pair.find('=');
    const std::string key = pair.substr(0, equals), value = pair.substr(equals + 1);
    json[key] = key == "scale" ? Json(value) : parse_json(key == "range" ? '[' + value + ']' : value, key);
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

}  // namespace

Async<Answer> post_resolve(Call& call) {
  const ResolvedRequest resolved = co_await call.api.resolver.resolve(parse_json(call.body, "the request"));
  co_return json_answer({{"request", to_json(resolved.request)}, {"shorthand", resolved.shorthand}});
}

Async<Answer> get_colormaps(Call&) {
  Json maps;
  for (const std::string& name : Colormap::names()) maps[name] = Colormap::named(name)->colours();
  co_return json_answer(maps);
}

Async<Answer> get_histogram(Call& call) {
  const Json query = query_json(call.query);
  const JsonField options(query);
  options.allow_only({"scale", "range", "linear_width", "bins"});
  const auto bins = options.find("bins");
  const ReadyTimestep timestep = co_await call.api.keeper.ready_timestep(call.names[0], call.number(1, "timestep"));
  const auto values = co_await call.api.resolver.values_of(timestep.facts);
  co_return json_answer(histogram_json(*values, read_axis(options, quantile_of(*values)),
                                       bins ? bins->integer(1, kMaxBins) : kDefaultBins));
}

}  // namespace dlvr
