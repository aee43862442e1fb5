// common/protocol/work.h on the wire. Decoding throws a Fault on a message that makes no sense.
#pragma once

#include <optional>

#include "common/protocol/work.h"
#include "common/protocol/work.pb.h"

namespace dlvr {

// The transfer functions that one connection has carried. Each end keeps its own, and orders keep them alike, so that
// a user's transfer function crosses a link once and not with every frame.
constexpr uint32_t kTransferSlots = 16;

class OrderEncoder {
 public:
  wire::Order encode(const Order& order);

 private:
  std::array<std::optional<uint64_t>, kTransferSlots> hashes_;
  uint32_t next_slot_ = 0;
};

class OrderDecoder {
 public:
  Order decode(const wire::Order& message);

 private:
  std::array<Transfer, kTransferSlots> transfers_;
};

wire::Load to_wire(const HolderLoad& load, bool has_read_costs = true);
HolderLoad from_wire(const wire::Load& message);

wire::TaskResult to_wire(TaskResult result);
TaskResult from_wire(wire::TaskResult message);

}  // namespace dlvr
