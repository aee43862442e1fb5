#include "common/net/router.h"

#include <fmt/core.h>

#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/base/hash.h"

namespace dlvr {

MessageType message_type(const google::protobuf::Descriptor& descriptor) {
  return static_cast<MessageType>(checksum(std::as_bytes(std::span(descriptor.full_name()))));
}

void Router::add(Route route) {
  const MessageType type = message_type(*route.prototype->GetDescriptor());
  const bool type_is_free = routes_.emplace(type, std::move(route)).second;
  DLVR_CHECK(type_is_free);
}

const Router::Route& Router::find(MessageType type, Role sender) const {
  const auto found = routes_.find(type);
  if (found == routes_.end()) {
    throw Fault(FaultKind::not_found, "unknown_message", fmt::format("nothing here handles messages of type {}", type));
  }
  const Route& route = found->second;
  if (!route.allowed.contains(sender)) {
    throw Fault(FaultKind::forbidden, "wrong_role",
                fmt::format("the role {} may not send {}", to_string(sender), route.prototype->GetTypeName()));
  }
  return route;
}

}  // namespace dlvr
