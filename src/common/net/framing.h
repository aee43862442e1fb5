// The bytes inside a TLS connection, as docs/internals/formats.md describes them. No I/O.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "common/net/router.h"

namespace dlvr {

// Both ends must agree on it in the TLS handshake (ALPN).
constexpr std::string_view kWireVersion = "dlvr/8";

enum class PacketKind : uint32_t { one_way, call, reply, fault };

struct PacketHeader {
  PacketKind kind = PacketKind::one_way;
  MessageType type = 0;
  uint32_t call = 0;  // Pairs a reply or a fault with its call.
  uint32_t body_bytes = 0;
  uint32_t attachment_bytes = 0;

  size_t payload_bytes() const { return size_t{body_bytes} + attachment_bytes; }
};

// One message, as it travels.
struct Packet {
  static Packet of(PacketKind kind, uint32_t call, const Protobuf& message, Attachment attachment);

  PacketHeader header;
  Attachment body;  // The serialised protobuf.
  Attachment attachment;
  SendTag tag = 0;  // Stays with the sender.
};

// Queues packets, and cuts them into chunks, the most urgent lane first.
class Framer {
 public:
  void push(Lane lane, Packet packet);

  // Drops the matching packets that have not begun to leave.
  void drop_if(const std::function<bool(const Packet&)>& matches);

  // Whether any matching packet has not wholly left.
  bool holds(Lane lane, const std::function<bool(const Packet&)>& matches) const {
    return std::ranges::any_of(lanes_[static_cast<size_t>(lane)].packets, matches);
  }

  // Writes as many whole chunks as fit, and gives their size.
  size_t fill(std::span<std::byte> out);

  size_t unsent_bytes(Lane lane) const { return lanes_[static_cast<size_t>(lane)].unsent_bytes; }

 private:
  struct Queue {
    size_t take(std::span<std::byte> out);

    std::deque<Packet> packets;
    size_t front_sent_bytes = 0;
    size_t unsent_bytes = 0;
  };

  std::array<Queue, kLanes> lanes_;
};

// Puts packets together again.
class Deframer {
 public:
  struct Handlers {
    // Sees each header before memory is set aside for the rest. It may throw a Fault.
    std::function<void(const PacketHeader&)> begin;
    std::function<void(Lane, Packet)> end;
  };

  explicit Deframer(Handlers handlers) : handlers_(std::move(handlers)) {}

  // Takes the stream's next bytes, cut anywhere. After a Fault the stream is beyond repair.
  void feed(std::span<const std::byte> bytes);

  uint64_t bytes_fed(Lane lane) const { return bytes_fed_[static_cast<size_t>(lane)]; }
  // Of the packet that has come in part. It is empty between packets.
  const PacketHeader& arriving(Lane lane) const { return lanes_[static_cast<size_t>(lane)].header; }

 private:
  struct Partial {
    PacketHeader header;
    std::shared_ptr<std::byte[]> body, attachment;
    size_t filled_bytes = 0;  // Over the header, the body and the attachment.
  };

  void feed_lane(Lane lane, std::span<const std::byte> bytes);
  void begin_payload(Partial& partial) const;

  Handlers handlers_;
  uint32_t chunk_header_ = 0;
  size_t chunk_filled_bytes_ = 0;  // Over the chunk's header and its content.
  std::array<Partial, kLanes> lanes_;
  std::array<uint64_t, kLanes> bytes_fed_{};
};

}  // namespace dlvr
