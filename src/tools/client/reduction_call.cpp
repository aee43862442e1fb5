#include "tools/client/reduction_call.h"

#include "common/base/fault.h"

namespace dlvr {

void call_reduction(Client& client, Json request, const std::function<void(const Json&)>& take,
                    const std::function<void(double)>& progress) {
  constexpr Duration kNoLimit = std::chrono::hours(24 * 365);
  request["progress"] = true;
  std::optional<HttpAnswer> refusal;
  bool is_whole = false;
  const auto on_line = [&](std::string_view text) {
    const Json line = parse_json(text, "the gateway's answer");
    if (line.at("status") == "running") return progress(line.at("done"));
    if (line.at("status") == "part") return is_whole ? void() : take(line);
    if (line.at("status") != "ok") {
      refusal = {line.at("http_status"), std::string(text)};
      return;
    }
    if (!is_whole) take(line);
    Json left = line.value("timesteps", request.value("timesteps", Json::array({0})));
    left.erase(0);
    is_whole = left.empty();
    if (is_whole) return;
    request.update({{"timesteps", left}, {"dataset_id", line.at("dataset_id")}, {"bins", line.value("bins", Json())}});
  };
  const HttpCall call{
      .method = "POST", .path = "/v1/reductions", .late_body = [&] { return dump(request); }, .on_line = on_line};
  const std::string last = body_or_throw(client.call(call, kNoLimit));
  if (!last.empty()) on_line(last);
  if (refusal) body_or_throw(*refusal);
  if (!is_whole) throw Fault(FaultKind::unavailable, "no_answer", "the gateway's answer broke off");
}

}  // namespace dlvr
