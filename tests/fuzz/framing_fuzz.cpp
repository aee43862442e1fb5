// Any bytes give packets or a Fault, and the same ones however the stream is cut. As a message, they swell no more
// than was foreseen.
#include <string>

#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/net/framing.h"
#include "common/protocol/parsed_size.h"
#include "common/protocol/storage.pb.h"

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

void check_swelling(std::span<const std::byte> bytes) {
  constexpr size_t kMostExtraBytes = 4 << 10, kSlack = 3;  // Lists grow by doubling.
  wire::FetchBlocks message;
  try {
    require_modest(*message.GetDescriptor(), bytes, kMostExtraBytes);
  } catch (const Fault&) {
    return;
  }
  const google::protobuf::LogSilencer quiet;
  // For a string that is cut short, protobuf reserves up to 50 MB, once, and touches none of it.
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
  DLVR_CHECK(message.SpaceUsedLong() <= kSlack * (kMostExtraBytes + bytes.size()));
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto stream = std::as_bytes(std::span(data, size));
  DLVR_CHECK(dlvr::decode(stream, size) == dlvr::decode(stream, 1 + size % 7));
  dlvr::check_swelling(stream);
  return 0;
}
