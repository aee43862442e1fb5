// A node's plain HTTP port on loopback, for metrics, health and injected faults. The Link does not touch it.
#pragma once

#include <functional>
#include <string>

#include "common/net/async.h"

namespace dlvr {

struct StatusRequest {
  std::string path;
  std::string token;  // The bearer token, if any.
  std::string body;   // With one, the request is a POST.
};

struct StatusAnswer {
  int status = 200;
  std::string text;
};

void serve_status(asio::io_context& loop, const std::string& address,
                  std::function<StatusAnswer(const StatusRequest&)> handler);

// Blocks. Throws an unavailable Fault if there is no answer, with the reason "not_listening" or "no_answer".
StatusAnswer ask_status(const std::string& address, const StatusRequest& request, Duration timeout);

}  // namespace dlvr
