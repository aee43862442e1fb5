// Between shared types and their messages. from_wire throws a Fault on a message that makes no sense.
#pragma once

#include "common/protocol/common.pb.h"
#include "common/volume/keys.h"

namespace dlvr {

wire::Geometry to_wire(const Geometry& geometry);
Geometry from_wire(const wire::Geometry& message);

wire::TimestepKey to_wire(const TimestepKey& key);
TimestepKey from_wire(const wire::TimestepKey& message);

wire::RegionKey to_wire(const RegionKey& key);
RegionKey from_wire(const wire::RegionKey& message);

// Throws the Fault for a malformed message, unless `holds`.
void require_wire(bool holds, const char* what);

// Throws that Fault too if the bytes are no such message.
template <class Message>
Message parse_wire(const std::string& bytes, const char* what) {
  Message message;
  require_wire(message.ParseFromString(bytes), what);
  return message;
}

}  // namespace dlvr
