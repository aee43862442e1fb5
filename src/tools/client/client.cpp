#include "tools/client/client.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/protocol/frame_json.h"
#include "tools/client/frame_race.h"

namespace dlvr {

using std::chrono::milliseconds;

Client::Client(Access access, size_t first_gateway) : access_(std::move(access)) {
  DLVR_CHECK(!access_.gateways.empty());
  current_ = first_gateway % access_.gateways.size();
}

GatewayConnection& Client::connection(size_t gateway) {
  connections_.resize(access_.gateways.size());
  auto& connection = connections_[gateway];
  if (!connection) connection = std::make_unique<GatewayConnection>(access_, access_.gateways[gateway]);
  return *connection;
}

HttpAnswer Client::call(const HttpCall& call, Duration timeout) {
  for (size_t tries = 1;; ++tries) {
    std::optional<Relief> relief;
    if (tries < access_.gateways.size()) relief.emplace(access_, current_);
    const std::stop_token relieved = relief ? relief->token() : std::stop_token();
    try {
      return connection(current_).call(call, Clock::now() + timeout, relieved);
    } catch (const Fault& fault) {
      current_ = relief && relieved.stop_requested() ? relief->gateway() : (current_ + 1) % access_.gateways.size();
      if (fault.kind != FaultKind::unavailable || tries == access_.gateways.size()) throw;
    }
  }
}

Json Client::call_json(const std::string& method, const std::string& path, const Json& body, Duration timeout) {
  const std::string text = body.is_null() ? "" : dump(body);
  const std::string answer = body_or_throw(call({method, path, text}, timeout));
  return answer.empty() ? Json() : parse_json(answer, "the gateway's answer");
}

Access Client::learn_gateways() {
  try {
    const Json listed = Json::parse(call({"GET", "/v1/gateways"}, kLongestPatience).body, nullptr, false);
    if (listed.is_array()) add_gateways(access_, listed.get<std::vector<std::string>>());
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::unavailable) throw;
  }
  Access access = access_;
  std::ranges::rotate(access.gateways, access.gateways.begin() + static_cast<std::ptrdiff_t>(current_));
  return access;
}

// Gives the time that was lost to silent gateways.
Duration Client::measure_link(Duration limit) {
  Duration lost{};
  for (size_t tries = 1; tries <= access_.gateways.size() && lost < limit / 2; ++tries) {
    Patience patience = patience_for(limit);
    // They may all be well, and far away behind a tunnel.
    if (tries == access_.gateways.size()) patience.answer = patience.opening;
    Time called = Clock::now();
    bool has_asked = access_.gateways.size() > 1;
    const auto on_call = [&] {
      // An only gateway may fail while it is timed, so it first names the others.
      if (!std::exchange(has_asked, true)) learn_gateways();
      called = Clock::now();
    };
    try {
      gauge_.measure(connection(current_), patience, on_call);
      break;
    } catch (const Fault& fault) {
      if (fault.kind != FaultKind::unavailable) throw;
      current_ = (current_ + 1) % access_.gateways.size();
      lost += Clock::now() - called;
    }
  }
  return lost;
}

std::string Client::render(Json request) {
  const auto stated = JsonField(request).find("limit_ms");
  const milliseconds limit(stated ? stated->integer(kMinLimitMs, kMaxLimitMs) : kDefaultLimitMs);
  const Duration lost = gauge_.link() ? Duration() : measure_link(limit);
  if (lost > kTimeToGiveUp / 2) request["limit_ms"] = remaining_limit_ms(limit - lost).value_or(kMinLimitMs);
  const auto connection_to = [this](size_t gateway) -> GatewayConnection& { return connection(gateway); };
  FrameRace race(access_, connection_to, limit, Clock::now() + limit - lost, gauge_.link());
  std::optional<HttpAnswer> answer = race.run(std::move(request), current_);
  answer && answer->status == 200 ? gauge_.note_frame(*answer) : gauge_.forget();
  if (answer) return body_or_throw(std::move(*answer));
  throw Fault(FaultKind::unavailable, "late",
              fmt::format("late: no frame within {} ms ({})", limit.count(), race.last_failure()));
}

}  // namespace dlvr
