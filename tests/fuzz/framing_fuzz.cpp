// Any bytes give packets or a Fault, and the same ones however the stream is cut.
#include <string>

#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/net/framing.h"

namespace dlvr {
namespace {

void append(std::string& record, std::span<const std::byte> bytes) {
  for (const std::byte byte : bytes) record += static_cast<char>(byte);
}

std::string decode(std::span<const std::byte> stream, size_t piece_bytes) {
  std::string record;
  const auto begin = [&](const PacketHeader& header) {
    append(record, std::as_bytes(std::span(&header, 1)));
    if (header.payload_bytes() > (1 << 20)) throw Fault(FaultKind::too_large, "slow", "too slow to fuzz");
  };
  const auto end = [&](Lane lane, const Packet& packet) {
    record += static_cast<char>(lane);
    append(record, packet.body.bytes());
    append(record, packet.attachment.bytes());
  };
  Deframer deframer({begin, end});
  try {
    for (size_t at = 0; at < stream.size(); at += piece_bytes)
      deframer.feed(stream.subspan(at, std::min(piece_bytes, stream.size() - at)));
  } catch (const Fault& fault) {
    record += fault.reason;
  }
  return record;
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto stream = std::as_bytes(std::span(data, size));
  DLVR_CHECK(dlvr::decode(stream, size) == dlvr::decode(stream, 1 + size % 7));
  return 0;
}
