#include "common/net/framing.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/base/fault.h"
#include "common/base/huge_pages.h"

namespace dlvr {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(PacketHeader) == 20);

// A chunk's header has its length in the low bits, and its lane above them.
constexpr size_t kChunkHeaderBytes = sizeof(uint32_t);
constexpr int kLaneShift = 24;
constexpr uint32_t kMaxChunkBytes = (1U << kLaneShift) - 1;

size_t wire_bytes(const PacketHeader& header) { return sizeof(header) + header.payload_bytes(); }

// Copies from `in` to the part of `field` that is still empty, given that the field starts at `start` in a record of
// which `filled` bytes have come.
void fill_field(std::span<std::byte> field, size_t start, size_t& filled, std::span<const std::byte>& in) {
  if (filled < start || filled >= start + field.size()) return;
  const size_t bytes = std::min(in.size(), start + field.size() - filled);
  std::copy_n(in.begin(), bytes, field.begin() + (filled - start));  // GCC 12's ranges::copy goes byte by byte.
  filled += bytes;
  in = in.subspan(bytes);
}

std::shared_ptr<std::byte[]> allocate(size_t bytes) {
  std::shared_ptr<std::byte[]> buffer(bytes == 0 ? nullptr : new std::byte[bytes]);
  advise_huge(buffer.get(), bytes);
  return buffer;
}

Attachment share(const std::shared_ptr<std::byte[]>& owner, size_t bytes) { return {owner, {owner.get(), bytes}}; }

}  // namespace

Packet Packet::of(PacketKind kind, uint32_t call, const Protobuf& message, Attachment attachment) {
  Attachment body = Attachment::of(message.SerializeAsString());
  const PacketHeader header{kind, message_type(*message.GetDescriptor()), call, static_cast<uint32_t>(body.size()),
                            static_cast<uint32_t>(attachment.size())};
  if (body.size() + attachment.size() > kMaxMessageBytes) {
    throw Fault(FaultKind::too_large, "message_too_large", message.GetTypeName() + " is too large to send");
  }
  return {header, std::move(body), std::move(attachment)};
}

void Framer::push(Lane lane, Packet packet) {
  Queue& queue = lanes_[static_cast<size_t>(lane)];
  queue.unsent_bytes += wire_bytes(packet.header);
  queue.packets.push_back(std::move(packet));
}

void Framer::drop_if(const std::function<bool(const Packet&)>& matches) {
  for (Queue& queue : lanes_) {
    const auto first = queue.packets.begin() + (queue.front_sent_bytes > 0 ? 1 : 0);
    const auto kept_end = std::remove_if(first, queue.packets.end(), [&](const Packet& packet) {
      if (!matches(packet)) return false;
      queue.unsent_bytes -= wire_bytes(packet.header);
      return true;
    });
    queue.packets.erase(kept_end, queue.packets.end());
  }
}

size_t Framer::Queue::take(std::span<std::byte> out) {
  size_t taken = 0;
  while (!packets.empty() && taken < out.size()) {
    const Packet& packet = packets.front();
    size_t skip = front_sent_bytes;
    for (const auto part : {std::span<const std::byte>(std::as_bytes(std::span(&packet.header, 1))),
                            packet.body.bytes(), packet.attachment.bytes()}) {
      const size_t skipped = std::min(skip, part.size());
      const size_t bytes = std::min(part.size() - skipped, out.size() - taken);
      std::copy_n(part.begin() + skipped, bytes, out.begin() + taken);
      skip -= skipped;
      taken += bytes;
      front_sent_bytes += bytes;
    }
    if (front_sent_bytes == wire_bytes(packet.header)) {
      packets.pop_front();
      front_sent_bytes = 0;
    }
  }
  unsent_bytes -= taken;
  return taken;
}

size_t Framer::fill(std::span<std::byte> out) {
  out = out.first(std::min<size_t>(out.size(), kMaxChunkBytes));
  size_t used = 0;
  for (uint32_t lane = 0; lane < kLanes && used + kChunkHeaderBytes < out.size(); ++lane) {
    const size_t bytes = lanes_[lane].take(out.subspan(used + kChunkHeaderBytes));
    if (bytes == 0) continue;
    const uint32_t header = lane << kLaneShift | bytes;
    std::memcpy(&out[used], &header, kChunkHeaderBytes);
    used += kChunkHeaderBytes + bytes;
  }
  return used;
}

void Deframer::feed(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    fill_field(std::as_writable_bytes(std::span(&chunk_header_, 1)), 0, chunk_filled_bytes_, bytes);
    if (chunk_filled_bytes_ < kChunkHeaderBytes) return;
    const uint32_t lane = chunk_header_ >> kLaneShift;
    if (lane >= kLanes) throw Fault(FaultKind::bad_input, "bad_framing", "a chunk names no lane");
    const size_t left = kChunkHeaderBytes + (chunk_header_ & kMaxChunkBytes) - chunk_filled_bytes_;
    const auto content = bytes.first(std::min(left, bytes.size()));
    bytes = bytes.subspan(content.size());
    chunk_filled_bytes_ = content.size() == left ? 0 : chunk_filled_bytes_ + content.size();
    bytes_fed_[lane] += content.size();
    feed_lane(static_cast<Lane>(lane), content);
  }
}

void Deframer::begin_payload(Partial& partial) const {
  const PacketHeader& header = partial.header;
  if (header.kind > PacketKind::fault) throw Fault(FaultKind::bad_input, "bad_framing", "a packet is of no known kind");
  if (header.payload_bytes() > kMaxMessageBytes) {
    throw Fault(FaultKind::too_large, "message_too_large", "a packet is larger than the limit");
  }
  handlers_.begin(header);
  partial.body = allocate(header.body_bytes);
  partial.attachment = allocate(header.attachment_bytes);
}

void Deframer::feed_lane(Lane lane, std::span<const std::byte> bytes) {
  Partial& partial = lanes_[static_cast<size_t>(lane)];
  PacketHeader& header = partial.header;
  while (!bytes.empty()) {
    if (partial.filled_bytes < sizeof(header)) {
      fill_field(std::as_writable_bytes(std::span(&header, 1)), 0, partial.filled_bytes, bytes);
      if (partial.filled_bytes < sizeof(header)) return;
      begin_payload(partial);
    }
    fill_field({partial.body.get(), header.body_bytes}, sizeof(header), partial.filled_bytes, bytes);
    fill_field({partial.attachment.get(), header.attachment_bytes}, sizeof(header) + header.body_bytes,
               partial.filled_bytes, bytes);
    if (partial.filled_bytes < wire_bytes(header)) return;
    Packet packet{header, share(partial.body, header.body_bytes), share(partial.attachment, header.attachment_bytes)};
    partial = {};
    handlers_.end(lane, std::move(packet));
  }
}

}  // namespace dlvr
