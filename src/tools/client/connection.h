#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "common/base/time.h"
#include "common/http/url.h"
#include "tools/client/access.h"

namespace dlvr {

struct StatedLink {
  double bytes_per_s = 0;
  Duration round_trip{};
};

struct HttpCall {
  std::string method, path;
  std::string_view body;
  std::string content_type = "application/json";
  std::optional<StatedLink> link;
  std::function<std::string()> late_body;  // In place of `body`. It is called once the connection is open.
  // Gets the lines of an answer in lines of JSON as they come, which are then not in its body.
  // It gives the length of any bytes that follow the line, and then gets those as the next.
  std::function<size_t(std::string_view)> on_line;
};

struct HttpAnswer {
  int status = 0;
  std::string body;
  Duration header_time{}, body_time{};  // From sending the call to the header, and from there to the last byte.
  bool lacks_catalog = false;           // It is from the gateway's memory, or is a refusal for want of the catalog.
};

// How long to wait for a gateway that may be far away.
struct Patience {
  Duration opening{};  // For TCP's connection, which shows the round trip.
  Duration answer{};   // Beyond the round trips.
};

// Empty unless it is a gateway's refusal.
std::string reason_of(const HttpAnswer& answer);

// Returns the body of a 2xx, and throws the Fault that any other answer describes.
std::string body_or_throw(HttpAnswer answer);

// Blocking calls to one gateway, over a connection that is opened when needed and kept alive. For one thread.
class GatewayConnection {
 public:
  GatewayConnection(const Access& access, const std::string& url);
  ~GatewayConnection();

  // Throws an unavailable Fault with the reason "no_answer" unless a whole answer has come by the deadline, or
  // before `stop` is raised. So it does if a proxy answers that its gateway is down.
  HttpAnswer call(const HttpCall& call, Time deadline, const std::stop_token& stop = {});
  // The time begins anew whenever bytes of the answer come.
  HttpAnswer call(const HttpCall& call, Duration longest_silence, const std::stop_token& stop = {});
  HttpAnswer call(const HttpCall& call, Patience patience, const std::stop_token& stop = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
