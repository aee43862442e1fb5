#include "common/net/guest.h"

#include "common/base/fault.h"
#include "common/protocol/parsed_size.h"

namespace dlvr {
namespace {

constexpr size_t kCallBytes = 4 << 10;

}  // namespace

size_t Guest::bytes_held_for(const PacketHeader& header) {
  return kCallBytes + kMostParsedPerByte * header.body_bytes + header.attachment_bytes;
}

void Guest::admit(const PacketHeader& header) {
  if (header.body_bytes > kMostBodyBytes) {
    throw Fault(FaultKind::too_large, "message_too_large", "a message is too large for a client without a certificate");
  }
  if (!is_stranger_) return;
  stranger_bytes_ += bytes_held_for(header);
  if (stranger_bytes_ > kMostStrangerBytes) throw Fault(FaultKind::forbidden, "no_grant", "it has shown no grant");
}

}  // namespace dlvr
