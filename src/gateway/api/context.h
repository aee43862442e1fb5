#pragma once

#include "common/node/node.h"
#include "gateway/api/anonymous_connections.h"
#include "gateway/api/block_traffic.h"
#include "gateway/api/data_service.h"
#include "gateway/api/quotas.h"
#include "gateway/api/resolver.h"
#include "gateway/api/send_meter.h"
#include "gateway/api/stall_meter.h"
#include "gateway/schedule/frames.h"

namespace dlvr {

// What all of a gateway's client connections share. Like all of api/, it is used on the gateway's loop alone.
struct ApiContext {
  Node& node;
  DataService& data;
  FrameSource& frames;
  UserThreads threads;
  Resolver resolver;
  BlockTraffic blocks;
  Quotas quotas;
  AnonymousConnections anonymous;
  SharedSendMeter sends;
  StallMeter stalls{node.loop()};
  size_t connections = 0, streams = 0;
  size_t answers_owed = 0;  // To frames' requests. Each counts at least once, from its arrival until it has been sent.
};

// The name under which threads and memory are shared out. Each connection of the cluster's own token counts as a user.
inline std::string sharer_of(const Permit& permit, const void* connection) {
  if (!permit.token_hash().empty()) return permit.token_hash();
  return "#" + std::to_string(reinterpret_cast<uintptr_t>(connection));
}

}  // namespace dlvr
