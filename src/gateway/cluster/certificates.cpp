#include "gateway/cluster/certificates.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/text_file.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

template <class Visit>
void for_each_expiry(const Context& context, Visit visit) {
  for (const auto& [member, expires_s] : context.room.certificate_expiries()) visit(member, expires_s);
  visit(context.node.config().name, context.certificate_expiry);
  const auto& holders = context.catalog.directory().holders;
  for (const auto& [id, member] : context.roster.members()) {
    const std::string& name = member.link->name;
    if (member.link->connection) {
      visit(name, member.link->connection->peer().expires_s);
    } else if (const auto record = holders.find(name); record != holders.end() && !member.revoked) {
      if (const int64_t expires_s = record->second.certificate_expires_s()) visit(name, expires_s);
    }
  }
}

std::pair<std::string, int64_t> first_to_expire(const Context& context) {
  std::pair<std::string, int64_t> first("", INT64_MAX);
  for_each_expiry(context, [&](const std::string& node, int64_t expires_s) {
    if (std::tie(expires_s, node) < std::tie(first.second, first.first)) first = {node, expires_s};
  });
  return first;
}

Async<> keep_warning(const Context& context) {
  for (Time warned = Time::min();; co_await sleep_for(1min)) {
    const auto [node, expires_s] = first_to_expire(context);
    if (!is_due_for_renewal(expires_s) || Clock::now() < warned + 24h) continue;
    warned = Clock::now();
    spdlog::warn("the certificate of {} expires on {:%F}: run `dlvr keys renew`", node,
                 fmt::gmtime(static_cast<std::time_t>(expires_s)));
  }
}

}  // namespace

int64_t own_certificate_expiry(const NodeConfig& config) {
  int64_t expires_s = INT64_MAX;
  for (const auto& file : {CredentialFiles::of_cluster(config.keys_dir).certificate,
                           CredentialFiles::of_catalog(config.keys_dir).certificate, config.gateway.tls_certificate}) {
    if (!file.empty()) expires_s = std::min(expires_s, certificate_expiry(read_text(file)));
  }
  return expires_s;
}

std::map<std::string, int64_t> certificate_expiries(const Context& context) {
  std::map<std::string, int64_t> expiries;
  for_each_expiry(context, [&](const std::string& node, int64_t expires_s) { expiries[node] = expires_s; });
  return expiries;
}

void watch_certificates(Context& context) {
  context.node.metrics().gauge("dlvr_certificate_seconds_left",
                               "Until the first certificate expires, of this gateway, the holders or the catalog.",
                               [&] { return first_to_expire(context).second - std::time(nullptr); });
  spawn(context.node.loop(), keep_warning(context));
}

}  // namespace dlvr
