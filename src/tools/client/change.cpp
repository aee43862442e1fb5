#include "tools/client/change.h"

#include <fmt/core.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

std::optional<int64_t> revision_if_outdated(const HttpAnswer& answer) {
  const Json refusal = Json::parse(answer.body, nullptr, false);
  if (!refusal.is_object() || refusal.value("reason", "") != "outdated") return std::nullopt;
  return refusal.at("revision").get<int64_t>();
}

}  // namespace

Json call_for_change(Client& client, const std::string& method, const std::string& path, const Json& body,
                     int64_t* as_of) {
  const std::string text = body.is_null() ? "" : dump(body);
  const auto call_as_of = [&](int64_t revision) {
    if (as_of != nullptr) *as_of = revision;
    return client.call({method, fmt::format("{}?as_of={}", path, revision), text});
  };
  HttpAnswer answer = call_as_of(0);
  while (const std::optional<int64_t> revision = revision_if_outdated(answer)) {
    try {
      answer = call_as_of(*revision);
    } catch (const Fault& fault) {
      throw Fault(fault.kind, "outcome_unknown",
                  fmt::format("{}. The change may or may not have been made", fault.what()));
    }
    if (method == "POST" && answer.status == static_cast<int>(FaultKind::conflict) && !revision_if_outdated(answer)) {
      throw Fault(FaultKind::conflict, "outcome_unknown",
                  "it was made just now, maybe by a gateway whose answer was lost: remove it, and try again");
    }
    if (method != "DELETE") continue;  // Nothing is destroyed by asking again.
    // It was there, and is gone: a gateway that did not answer may have done it.
    if (answer.status == static_cast<int>(FaultKind::not_found)) return {};
    break;
  }
  return parse_json(body_or_throw(std::move(answer)), "the gateway's answer");
}

}  // namespace dlvr
