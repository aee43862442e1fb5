#pragma once

#include <boost/asio/ssl/context.hpp>

#include "gateway/api/context.h"

namespace dlvr {

// A gateway's public API, on its node's loop. It must last as long as the loop runs.
class ApiServer {
 public:
  // Listens on gateway.http_listen. Throws a Fault if that is beyond loopback and there are no TLS files.
  ApiServer(Node& node, asio::thread_pool& workers, DataService& data, FrameSource& frames);

 private:
  ApiContext api_;
  std::unique_ptr<asio::ssl::context> tls_;
};

}  // namespace dlvr
