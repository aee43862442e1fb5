// A client's measurements of its own link, which it states with each frame's request.
#pragma once

#include "tools/client/connection.h"

namespace dlvr {

class LinkGauge {
 public:
  // Throws an unavailable Fault if the gateway is silent for `patience`. `on_call` comes before each call but the
  // first. It begins no filler that would end after `until`, and the link is then at least as wide as it states.
  void measure(GatewayConnection& connection, Patience patience, Time until, const std::function<void()>& on_call);

  void note_frame(const HttpAnswer& answer);
  // After a refusal or a late frame, which a wrong figure may have caused.
  void forget() { link_.reset(); }

  const std::optional<StatedLink>& link() const { return link_; }

 private:
  std::optional<StatedLink> link_;
  size_t measured_bytes_ = 0;  // A smaller body may fit into the burst that a shaper allows.
};

}  // namespace dlvr
