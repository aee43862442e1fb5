#include "catalog/records/room.h"

#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "catalog/records/etcd_json.h"
#include "catalog/records/keys.h"
#include "common/base/fault.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Duration kPause = 500ms, kPauseAfterFailure = 100ms;
constexpr Duration kPatience = 3s;
constexpr Duration kRewritePatience = 10min;
// A member stands still while it rewrites its file. If that does not help, it gets this much longer to serve.
constexpr int kRestAfterClearing = 5;
// A member's figure includes the pages that its last writes replaced. That must not turn refusals on and off.
constexpr uint64_t kWobbleBytes = 1 << 20;

Async<json> call(MemberClient& member, std::string path, json request, Duration patience = kPatience) {
  const auto body = std::make_shared<const std::string>(request.dump());
  const std::string answer = co_await member.post(path, body, Clock::now() + patience);
  json parsed = json::parse(answer, nullptr, false);
  if (!parsed.is_object()) throw Fault(FaultKind::unavailable, "catalog_down", "a member's answer is not JSON");
  co_return parsed;
}

bool is_alarmed(const json& status) {
  return status.value("errors", json()).dump().find("NOSPACE") != std::string::npos;
}

// Before 3.4.38, a member that is applying its leader's snapshot may rewrite its former file over the new one. Only one
// that has caught up answers a read. That also spares the long wait for one that has stalled.
Async<> defragment(MemberClient& member) {
  const json read = json::parse(etcd_json::range_request({keys::kBeacon}));
  co_await call(member, "/v3/kv/range", read);
  // While the alarm stands, too little is written for it to fall behind again. Another gateway may have cleared it.
  const json status = co_await call(member, "/v3/maintenance/status", json::object());
  if (is_alarmed(status)) co_await call(member, "/v3/maintenance/defragment", json::object(), kRewritePatience);
}

// etcd tells its quota nowhere else.
uint64_t quota_in(const std::string& metrics) {
  constexpr std::string_view kName = "\netcd_server_quota_backend_bytes ";
  const size_t at = metrics.find(kName);
  return at == std::string::npos ? 0 : static_cast<uint64_t>(std::strtod(&metrics[at + kName.size()], nullptr));
}

}  // namespace

CatalogRoom::CatalogRoom(asio::io_context& loop, const std::vector<std::string>& addresses,
                         const CredentialFiles& files, Link& link) {
  for (const std::string& address : addresses) members_[address] = std::make_unique<MemberClient>(address, files, link);
  spawn(loop, keep_measuring());
}

bool CatalogRoom::is_full() const {
  return alarmed_ || (quota_bytes_ > 0 && used_bytes_ + claimed_bytes_[0] + claimed_bytes_[1] >= limit_bytes());
}

void CatalogRoom::claim(uint64_t bytes) {
  if (is_full()) {
    throw Fault(FaultKind::unavailable, "catalog_full",
                "the catalog is full: delete a dataset, and its room comes back within two minutes");
  }
  claimed_bytes_[0] += bytes;
}

std::map<std::string, int64_t> CatalogRoom::certificate_expiries() const {
  std::map<std::string, int64_t> expiries;
  for (const auto& [address, member] : members_) {
    if (member->certificate_expiry() != 0) expiries[address] = member->certificate_expiry();
  }
  return expiries;
}

// The members have the same records, so they are asked in turn.
Async<> CatalogRoom::keep_measuring() {
  while (!members_.empty()) {
    for (const auto& [address, member] : members_) {
      Duration pause = kPause;
      try {
        co_await measure(*member);
      } catch (const Fault& fault) {
        spdlog::debug("measuring the catalog: {}", fault.what());
        pause = kPauseAfterFailure;
      }
      co_await sleep_for(pause);
    }
  }
}

Async<> CatalogRoom::measure(MemberClient& member) {
  const json status = co_await call(member, "/v3/maintenance/status", json::object());
  if (status.value("isLearner", false)) co_return;
  if (quota_bytes_ == 0) {
    const std::string metrics = co_await member.get("/metrics", Clock::now() + kPatience);
    quota_bytes_ = quota_in(metrics);
  }
  const uint64_t measured = std::stoull(status.value("dbSizeInUse", "0"));
  const bool has_barely_fallen =
      used_bytes_ >= limit_bytes() && measured < limit_bytes() && measured + kWobbleBytes > limit_bytes();
  if (!has_barely_fallen) used_bytes_ = measured;
  claimed_bytes_ = {0, claimed_bytes_[0]};
  alarmed_ = is_alarmed(status);
  if (std::exchange(was_full_, is_full()) != is_full())
    spdlog::warn(is_full() ? "the catalog is full" : "the catalog has room again");
  // etcd counts freed pages only at its next writes, and ours are being refused. A lease is a write that leaves
  // nothing.
  const json brief_lease = {{"TTL", 1}};
  if (!alarmed_ && is_full()) co_await call(member, "/v3/lease/grant", brief_lease);
  if (!alarmed_ || Clock::now() < next_clearing_) co_return;
  const Time began = Clock::now();
  co_await clear_alarms(member, status);
  next_clearing_ = Clock::now() + kRestAfterClearing * (Clock::now() - began);
}

// Any gateway may do this, since a full catalog can have no director. All take the members in the same order.
Async<> CatalogRoom::clear_alarms(MemberClient& member, json status) {
  spdlog::warn("the catalog's file has reached its quota: dropping its history, and rewriting it on each member");
  const json compaction = {{"revision", status.value("/header/revision"_json_pointer, "0")}, {"physical", true}};
  try {
    co_await call(member, "/v3/kv/compaction", compaction, kRewritePatience);
  } catch (const Fault& fault) {
    // Otherwise the history is still there, as after a change of leader. The alarm stays, so all is tried again.
    if (std::string_view(fault.what()).find("has been compacted") == std::string_view::npos) throw;
  }
  for (const auto& [address, other] : members_) {
    try {
      co_await defragment(*other);
    } catch (const Fault& fault) {
      spdlog::info("{}", fault.what());
    }
  }
  const json raised = co_await call(member, "/v3/maintenance/alarm", json::object());
  const json alarms = raised.value("alarms", json::array());
  for (json alarm : alarms) {
    if (alarm.value("alarm", "") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    co_await call(member, "/v3/maintenance/alarm", alarm);
  }
}

}  // namespace dlvr
