#include "tools/client/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "common/base/check.h"
#include "common/protocol/frame_json.h"
#include "tools/client/frame_race.h"

namespace dlvr {
namespace {

using std::chrono::milliseconds;

// Measuring the link may take one such part of a frame's limit, or this long.
constexpr int kMeasuringParts = 3;
constexpr Duration kLeastMeasuring = milliseconds(100);

constexpr Duration kLongestWait = std::chrono::seconds(60);
constexpr Duration kWaitUnderDeadline = milliseconds(120);  // A refusal is due within 200 ms.
constexpr Duration kFirstPause = milliseconds(20), kLongestPause = milliseconds(500);

void add_listed(const HttpAnswer& answer, Access& access) {
  const Json listed = Json::parse(answer.body, nullptr, false);
  if (listed.is_array()) add_gateways(access, listed.get<std::vector<std::string>>());
}

bool will_pass(const HttpAnswer& answer) {
  return answer.status == static_cast<int>(FaultKind::over_limit) ||
         (answer.status == static_cast<int>(FaultKind::conflict) && reason_of(answer) == "margins_unchecked");
}

}  // namespace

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
  return with_backoff(kLongestWait, [&] { return first_answer(call, timeout); });
}

HttpAnswer Client::with_backoff(Duration longest_wait, const std::function<HttpAnswer()>& ask) {
  const Time until = Clock::now() + longest_wait;
  for (Duration pause = kFirstPause;; pause = std::min(pause * 3 / 2, kLongestPause)) {
    HttpAnswer answer = ask();
    if (!will_pass(answer) || Clock::now() + pause > until) return answer;
    if (reason_of(answer) == "gateway_full") current_ = (current_ + 1) % access_.gateways.size();
    std::this_thread::sleep_for(pause);
  }
}

HttpAnswer Client::first_answer(const HttpCall& call, Duration timeout) {
  std::optional<HttpAnswer> last_resort;
  std::optional<Fault> silence;
  bool is_one_back = false;  // The last gateway stalled, and one that had failed is well again.
  for (size_t tries = 1; tries <= access_.gateways.size() + is_one_back; ++tries) {
    std::optional<FailoverWatch> watch;
    if (access_.gateways.size() > 1) watch.emplace(access_, current_);
    const std::stop_token relieved = watch ? watch->token() : std::stop_token();
    try {
      HttpAnswer answer = connection(current_).call(call, timeout, relieved);
      if (!answer.lacks_catalog) return answer;
      if (!last_resort || answer.status == 200) last_resort = std::move(answer);
      add_listed(connection(current_).call({"GET", "/v1/gateways"}, Clock::now() + kLongestPatience), access_);
      current_ = (current_ + 1) % access_.gateways.size();
    } catch (const Fault& fault) {
      current_ = watch && relieved.stop_requested() ? watch->gateway() : (current_ + 1) % access_.gateways.size();
      if (fault.kind != FaultKind::unavailable) throw;
      silence = fault;
      is_one_back |= tries == access_.gateways.size() && relieved.stop_requested() && !last_resort;
    }
  }
  if (!last_resort) throw Fault(*silence);
  // One gateway's refusal does not say what a silent one has done.
  if (silence && last_resort->status != 200) {
    throw Fault(silence->kind, "no_answer",
                fmt::format("{}; another gateway does not reach the catalog", silence->what()));
  }
  if (last_resort->status == 200 && !std::exchange(has_warned_, true)) {
    fmt::print(stderr, "warning: no gateway reaches the catalog, so this may lack the latest changes\n");
  }
  return std::move(*last_resort);
}

Json Client::call_json(const std::string& method, const std::string& path, const Json& body, Duration timeout) {
  const std::string text = body.is_null() ? "" : dump(body);
  const std::string answer = body_or_throw(call({method, path, text}, timeout));
  return answer.empty() ? Json() : parse_json(answer, "the gateway's answer");
}

Access Client::learn_gateways() {
  try {
    add_listed(call({"GET", "/v1/gateways"}, kLongestPatience), access_);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::unavailable) throw;
  }
  Access access = access_;
  std::ranges::rotate(access.gateways, access.gateways.begin() + static_cast<std::ptrdiff_t>(current_));
  return access;
}

// Gives the time that was lost to silent gateways.
void Client::measure_link(Duration limit, Time began) {
  for (size_t tries = 1; tries <= access_.gateways.size() && Clock::now() < began + limit / 2; ++tries) {
    Patience patience = patience_for(limit);
    // They may all be well, and far away behind a tunnel.
    if (tries == access_.gateways.size()) patience.answer = patience.opening;
    bool has_asked = access_.gateways.size() > 1;
    const auto on_call = [&] {
      // An only gateway may fail while it is timed, so it first names the others.
      if (!std::exchange(has_asked, true)) learn_gateways();
    };
    try {
      gauge_.measure(connection(current_), patience, began + std::max(limit / kMeasuringParts, kLeastMeasuring),
                     on_call);
      break;
    } catch (const Fault& fault) {
      if (fault.kind != FaultKind::unavailable) throw;
      current_ = (current_ + 1) % access_.gateways.size();
    }
  }
}

std::string Client::render(Json request) {
  const auto stated = JsonField(request).find("limit_ms");
  const milliseconds limit(stated ? stated->integer(kMinLimitMs, kMaxLimitMs) : kDefaultLimitMs);
  const Time began = Clock::now();
  if (!gauge_.link()) measure_link(limit, began);
  const Duration lost = Clock::now() - began;
  const bool has_deadline = stated && limit.count() < kMaxLimitMs;
  const auto ask = [&] { return race_for(request, limit, has_deadline ? Clock::now() - began : lost); };
  return body_or_throw(with_backoff(has_deadline ? kWaitUnderDeadline : kLongestWait, ask));
}

HttpAnswer Client::race_for(Json request, milliseconds limit, Duration lost) {
  const auto connection_to = [this](size_t gateway) -> GatewayConnection& { return connection(gateway); };
  FrameRace race(access_, connection_to, limit, Clock::now() + limit - lost, gauge_.link());
  std::optional<HttpAnswer> answer = race.run(std::move(request), current_);
  answer && answer->status == 200 ? gauge_.note_frame(*answer) : gauge_.forget();
  if (answer) return std::move(*answer);
  throw Fault(FaultKind::unavailable, "late",
              fmt::format("late: no frame within {} ms ({})", limit.count(), race.last_failure()));
}

}  // namespace dlvr
