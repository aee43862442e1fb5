#include "tools/client/frame_race.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "common/base/fault.h"
#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPause = 100ms;

// What a gateway keeps in hand covers so long a delay, and one such part of a long limit.
constexpr Duration kSlight = 50ms;
constexpr int kSlightParts = 100;

// If no gateway has ever answered, the address is likely to be wrong, and a long limit is not waited out.
constexpr Duration kLongestSearch = 10s;

// A refusal for want of time or room may be due to the race itself, so it waits for the other gateways' answers.
constexpr Duration kLongestWaitOfRefusal = 2s;

bool is_for_want_of_room(const HttpAnswer& answer) { return answer.status == 429 || answer.status == 503; }

// The next try may lose as much before its request leaves, and a little more.
void lengthen_suggestion(HttpAnswer& answer, Duration gone) {
  const Json refusal = answer.status == 503 ? Json::parse(answer.body, nullptr, false) : Json();
  if (gone == 0s || !refusal.contains("retry_limit_ms")) return;
  const int64_t limit_ms = refusal.at("retry_limit_ms").get<int>() + gone * 5 / 4 / 1ms;
  answer.body = dump(refusal_json(NoTime(std::min<int64_t>(limit_ms, kMaxLimitMs))));
}

}  // namespace

FrameRace::FrameRace(Access& access, ConnectionTo connection_to, Duration limit, Time due,
                     std::optional<StatedLink> link)
    : access_(access),
      connection_to_(std::move(connection_to)),
      limit_(limit),
      due_(due),
      deadline_(due + std::chrono::milliseconds(kGraceMs) - kTimeToGiveUp),
      link_(link) {}

std::optional<HttpAnswer> FrameRace::run(Json request, size_t& gateway) {
  std::unique_lock lock(mutex_);
  const Time began = Clock::now();
  const auto is_decided = [&] { return answer_ || bad_input_; };
  const auto is_hopeless = [&] {
    const auto is_out = [&](const auto& entry) {
      return last_resort_ ? !entry.second.is_awaited : entry.second.is_badly_set_up;
    };
    return entrants_.size() == access_.gateways.size() && std::ranges::all_of(entrants_, is_out);
  };
  for (std::optional<size_t> next = gateway;; next = choose_next()) {
    if (next) {
      enter(gateway = *next, request);
      const Entrant& entrant = entrants_.at(gateway);
      changed_.wait_until(lock, deadline_, [&] { return is_decided() || entrant.is_silent || !entrant.is_awaited; });
    } else {
      changed_.wait_until(lock, std::min(deadline_, Clock::now() + kPause / 2), is_decided);
    }
    if (listed_) add_gateways(access_, *listed_);
    const std::optional<int> left_ms = remaining_limit_ms(due_ - Clock::now());
    if (is_decided() || is_hopeless() || !left_ms || (!listed_ && Clock::now() > began + kLongestSearch)) break;
    request["limit_ms"] = *left_ms;
  }
  changed_.wait_until(lock, deadline_, [&] { return is_decided() || !is_any_awaited(); });
  changed_.wait_until(lock, std::min(deadline_, Clock::now() + kLongestWaitOfRefusal),
                      [&] { return !answer_ || !is_for_want_of_room(*answer_) || !is_any_awaited(); });
  if (!answer_ && bad_input_) std::rethrow_exception(bad_input_);
  if (!answer_ && last_resort_) return std::exchange(last_resort_, std::nullopt);
  if (!answer_ && is_hopeless()) throw Fault(FaultKind::unavailable, kBadSetup, last_failure_);
  gateway = answer_ ? answered_by_ : (gateway + 1) % access_.gateways.size();
  return std::exchange(answer_, std::nullopt);
}

std::string FrameRace::last_failure() {
  const std::scoped_lock lock(mutex_);
  return last_failure_;
}

// At random, so that a gateway's users do not all go to one.
std::optional<size_t> FrameRace::choose_next() const {
  std::vector<size_t> gateways(access_.gateways.size());
  std::iota(gateways.begin(), gateways.end(), 0);
  std::ranges::shuffle(gateways, std::random_device());
  std::optional<size_t> again;
  for (const size_t gateway : gateways) {
    const auto found = entrants_.find(gateway);
    if (found == entrants_.end()) return gateway;
    const Entrant& entrant = found->second;
    if (!again && !entrant.is_awaited && !entrant.is_badly_set_up && Clock::now() >= entrant.asked + kPause) {
      again = gateway;
    }
  }
  return again;
}

void FrameRace::enter(size_t gateway, Json request) {
  GatewayConnection& connection = connection_to_(gateway);
  Entrant& entrant = entrants_[gateway];
  entrant.gateway = gateway;
  entrant.asked = Clock::now();
  entrant.is_awaited = true;
  entrant.is_silent = false;
  entrant.thread = std::jthread([this, &connection, &entrant, request = std::move(request)](
                                    const std::stop_token& stop) { ask(connection, entrant, request, stop); });
  if (!entrant.watch) {
    const auto silent = [this, &entrant](Time asked) { note([&] { entrant.is_silent |= asked >= entrant.asked; }); };
    const auto listed = [this](std::vector<std::string> gateways) { note([&] { listed_ = std::move(gateways); }); };
    entrant.watch.emplace(access_, access_.gateways[gateway], GatewayWatch::Handlers{silent, listed});
  }
  entrant.watch->await_frame(limit_);
}

void FrameRace::ask(GatewayConnection& connection, Entrant& entrant, const Json& request, const std::stop_token& stop) {
  // What has gone, as in measuring the link or opening a connection, comes off the limit.
  Duration gone{};
  const auto body = [&] {
    const Duration waited = Clock::now() - (due_ - limit_);
    if (waited < std::max(kSlight, limit_ / kSlightParts)) return dump(request);
    gone = waited;
    Json shortened = request;
    shortened["limit_ms"] = remaining_limit_ms(due_ - Clock::now()).value_or(kMinLimitMs);
    return dump(shortened);
  };
  try {
    HttpAnswer answer =
        connection.call({.method = "POST", .path = "/v1/frames", .link = link_, .late_body = body}, deadline_, stop);
    lengthen_suggestion(answer, gone);
    note([&] {
      entrant.is_awaited = false;
      if (answer.lacks_catalog) {
        last_resort_ = std::move(answer);
        return;
      }
      if (answer_ && (!is_for_want_of_room(*answer_) || is_for_want_of_room(answer))) return;
      answer_ = std::move(answer);
      answered_by_ = entrant.gateway;
    });
  } catch (const std::exception& error) {
    const auto* fault = dynamic_cast<const Fault*>(&error);
    note([&] {
      if (!fault || fault->kind == FaultKind::bad_input) bad_input_ = std::current_exception();
      last_failure_ = error.what();
      entrant.is_badly_set_up = fault && fault->reason == kBadSetup;
      entrant.is_awaited = false;
    });
  }
}

void FrameRace::note(const std::function<void()>& change) {
  const std::scoped_lock lock(mutex_);
  change();
  changed_.notify_all();
}

bool FrameRace::is_any_awaited() const {
  return std::ranges::any_of(entrants_, [](const auto& entry) { return entry.second.is_awaited; });
}

}  // namespace dlvr
