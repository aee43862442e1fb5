#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/time.h"
#include "client/access.h"
#include "http/url.h"

namespace dlvr {

struct HttpCall {
  std::string method, path;
  std::string_view body;
  std::string content_type = "application/json";
};

struct HttpAnswer {
  int status = 0;
  std::string body;
};

// Returns the body of a 2xx, and throws the Fault that any other answer describes.
std::string body_or_throw(HttpAnswer answer);

// Blocking calls to one gateway, over a connection that is opened when needed and kept alive. For one thread.
class GatewayConnection {
 public:
  GatewayConnection(const Access& access, const std::string& url);
  ~GatewayConnection();

  // Throws an unavailable Fault with the reason "no_answer" unless a whole answer has come by the deadline, or
  // before `stop` is raised.
  HttpAnswer call(const HttpCall& call, Time deadline, const std::stop_token& stop = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
