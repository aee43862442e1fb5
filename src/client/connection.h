#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/time.h"
#include "client/access.h"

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

// Makes text safe as one segment of a path.
std::string percent_encode(std::string_view text);

// Blocking calls to one gateway, over a connection that is opened when needed and kept alive. For one thread.
class GatewayConnection {
 public:
  GatewayConnection(const Access& access, const std::string& url);
  ~GatewayConnection();

  // Throws an unavailable Fault with the reason "no_answer" unless a whole answer has come by the deadline.
  HttpAnswer call(const HttpCall& call, Time deadline);

  // Ends the current call, or else the next, with "no_answer". Any thread may call this.
  void abort();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
