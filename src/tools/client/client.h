#pragma once

#include <chrono>
#include <vector>

#include "common/protocol/json.h"
#include "tools/client/connection.h"
#include "tools/client/link_gauge.h"

namespace dlvr {

// A blocking client of the public API, which moves to the next gateway when one fails. Give each thread its own.
class Client {
 public:
  static constexpr Duration kUsualTimeout = std::chrono::seconds(30);

  // Starts with gateway number `first_gateway`, modulo their count.
  explicit Client(Access access, size_t first_gateway = 0);

  // Tries each gateway in turn, for up to `timeout` each, until one answers, so the call must be safe to repeat. One
  // that is stalled is left within seconds. Waits out the limits on a user, and returns any other refusal as it came.
  // What a gateway says without the catalog counts only if no other has it.
  // Throws an unavailable Fault, "no_answer", if no gateway answers.
  HttpAnswer call(const HttpCall& call, Duration timeout = kUsualTimeout);

  // As call(), with JSON each way (null for no body). Throws a refusal as its Fault.
  Json call_json(const std::string& method, const std::string& path, const Json& body = nullptr,
                 Duration timeout = kUsualTimeout);

  // Asks a gateway for the others, which later calls then use too. Gives all, with the one that answered first.
  Access learn_gateways();

  // Returns a final frame's PNG. If its gateway dies or stalls, asks another for what the remaining time allows.
  // Throws a refusal as its Fault, or an unavailable Fault, "late", by limit_ms + kGraceMs. The first frame spends some
  // of that on measuring the link. A request that states no limit, or the longest, has no
  // deadline, so it first waits out the limits on a user.
  std::string render(Json request);

 private:
  GatewayConnection& connection(size_t gateway);
  HttpAnswer first_answer(const HttpCall& call, Duration timeout);
  HttpAnswer with_backoff(Duration longest_wait, const std::function<HttpAnswer()>& ask);
  void measure_link(Duration limit, Time began);
  HttpAnswer race_for(Json request, std::chrono::milliseconds limit, Duration lost);

  Access access_;
  std::vector<std::unique_ptr<GatewayConnection>> connections_;  // By gateway, and null until needed.
  size_t current_;
  LinkGauge gauge_;
  bool has_warned_ = false;
};

}  // namespace dlvr
