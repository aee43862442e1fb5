#include "tools/client/reduction_call.h"

#include <utility>

#include "common/base/fault.h"
#include "common/http/from_memory.h"
#include "tools/client/change.h"

namespace dlvr {
namespace {

constexpr Duration kNoLimit = std::chrono::hours(24 * 365);
constexpr int kMostRoundsWithoutResult = 4;

// Of the lines that have come.
struct Heard {
  size_t lines = 0, results = 0;
};

// A long call may outlast every gateway, as they are restarted in turn. So all are tried again if one has worked on it.
HttpAnswer call_in_rounds(Client& client, const HttpCall& call, const Heard& heard) {
  client.learn_gateways();
  for (int rounds = 1;; ++rounds) {
    const Heard before = heard;
    try {
      return client.call(call, kNoLimit);
    } catch (const Fault& fault) {
      if (heard.results > before.results) rounds = 0;
      if (fault.kind != FaultKind::unavailable || heard.lines == before.lines || rounds == kMostRoundsWithoutResult)
        throw;
    }
  }
}

// `take` gets the other lines until it says that the answer is whole. It may change the request, for the next gateway.
void call_with_progress(Client& client, const std::string& path, Json& request,
                        const std::function<bool(const Json&)>& take, const std::function<void(double)>& progress) {
  request["progress"] = true;
  std::optional<HttpAnswer> refusal;
  bool is_whole = false;
  Heard heard;
  Json announced;  // A line whose bytes come next.
  const auto on_line = [&](std::string_view text) -> size_t {
    Json line = std::exchange(announced, {});
    if (!line.is_null()) {
      line["values"] = text;
    } else if (line = parse_json(text, "the gateway's answer"); line.contains("bytes")) {
      announced = line;
      return line["bytes"];
    }
    ++heard.lines;
    if (line.at("status") == "ok") ++heard.results;
    if (line.at("status") == "running") {
      if (line.contains("dataset_id")) take(line);
      progress(line.at("done"));
    } else if (line.at("status") == "refused") {
      if (const std::string reason = line.at("reason"); is_for_want_of_catalog(reason))
        throw Fault(FaultKind::unavailable, reason, line.at("message"));  // So the next gateway is asked.
      refusal = {line.at("http_status"), std::string(text)};
    } else if (!is_whole) {
      is_whole = take(line);
    }
    return 0;
  };
  const auto begin = [&] {
    announced = {};
    return dump(request);
  };
  const HttpCall call{.method = "POST", .path = path, .late_body = begin, .on_line = on_line};
  const std::string last = body_or_throw(call_in_rounds(client, call, heard));
  if (!last.empty()) on_line(last);
  if (refusal) body_or_throw(*refusal);
  if (!is_whole) throw Fault(FaultKind::unavailable, "no_answer", "the gateway's answer broke off");
}

// What all of a series' results have in common.
Json layout_of(const Json& result) {
  Json layout = {{"volume", result.contains("volume")}};
  for (const char* key : {"input_ids", "bins", "voxel_volume", "shape", "tier", "plane"})
    layout[key] = result.value(key, Json());
  if (result.contains("shape")) layout["box"] = {result.at("min"), result.at("max")};
  return layout;
}

}  // namespace

void call_reduction(Client& client, Json request, const std::function<void(const Json&)>& take,
                    const std::function<void(double)>& progress) {
  request["binary"] = true;
  Json layout;
  size_t done = 0;
  const auto take_line = [&](const Json& line) {
    const bool is_result = line.at("status") != "part";
    if (is_result && done == 0) layout = layout_of(line);
    if (is_result && layout_of(line) != layout)
      throw std::runtime_error("the series' timesteps do not all have the same grid and columns: repeat the command");
    take(line);
    if (!is_result) return false;
    if (line.contains("timesteps")) request["timesteps"] = line["timesteps"];
    if (++done >= request.value("timesteps", Json()).size()) return true;
    request["skip"] = done;
    for (const char* key : {"input_ids", "bins", "left_out"}) {
      if (line.contains(key)) request[key] = line[key];
    }
    return false;
  };
  call_with_progress(client, "/v1/reductions", request, take_line, progress);
}

Json call_to_make(Client& client, const std::string& name, const std::string& how, Json request,
                  const std::function<void(double)>& progress) {
  Json description;
  std::string id;  // Once it has begun, another gateway may only carry on with that dataset.
  const auto take_line = [&](const Json& line) {
    id = line.value("dataset_id", id);
    description = line.value("dataset", Json());
    return true;
  };
  as_of_now([&](const std::string& as_of) {
    const std::string path = "/v1/datasets/" + name + "/" + how + (id.empty() ? as_of : "?dataset_id=" + id);
    call_with_progress(client, path, request, take_line, progress);
  });
  return description;
}

}  // namespace dlvr
