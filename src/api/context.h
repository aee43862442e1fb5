#pragma once

#include "api/quotas.h"
#include "api/resolver.h"
#include "api/send_meter.h"
#include "keeper/keeper.h"
#include "node/node.h"
#include "schedule/frames.h"

namespace dlvr {

// What all of a gateway's client connections share. Like all of api/, it is used on the gateway's loop alone.
struct ApiContext {
  Node& node;
  Keeper& keeper;
  FrameSource& frames;
  Resolver resolver;
  Quotas quotas;
  SendMeter sends;  // Over all clients.
  size_t connections = 0, streams = 0, upload_bytes = 0;
};

}  // namespace dlvr
