// The one real Connection. Private to net/.
#pragma once

#include <unordered_map>
#include <vector>

#include "base/fault.h"
#include "net/allowance.h"
#include "net/bulk_gate.h"
#include "net/framing.h"
#include "net/tls.h"

namespace dlvr {

class TlsConnection final : public Connection, public std::enable_shared_from_this<TlsConnection> {
 public:
  // What all of an endpoint's connections share.
  struct Shared {
    Router router;
    Link link;
    // For anonymous peers' messages that are arriving or being handled. A peer that finds it used up is not read from
    // until its turn, so many loaders at once are slowed and not turned away.
    Allowance anonymous_bytes{size_t{1} << 30};
    BulkGate bulk_gate;
  };

  // `delayed`: this end injects the round trip, both ways.
  TlsConnection(std::shared_ptr<TlsStream> stream, Identity peer, std::string peer_host, Shared& shared, bool delayed);

  void start_reading();

  const Identity& peer() const override { return peer_; }
  const std::string& peer_host() const override { return peer_host_; }
  void send(const Protobuf& message, Lane lane, Attachment attachment, SendTag tag) override;
  void drop_unsent(SendTag tag) override;
  size_t unsent_bytes(Lane lane) const override { return framer_.unsent_bytes(lane); }
  Time last_heard() const override { return last_heard_; }
  bool is_open() const override { return open_; }
  void close() override;
  void on_close(std::function<void()> observer) override;

  bool has_calls() const { return !waiting_calls_.empty() || served_calls_ > 0; }

 private:
  struct WaitingCall {
    asio::steady_timer wake;
    std::optional<Packet> answer;
  };

  Async<Attachment> exchange(const Protobuf& request, Protobuf& reply, Lane lane, Duration timeout,
                             Attachment attachment) override;

  // Runs `step` when a packet would have crossed the link.
  template <class Step>
  void after_link(Step step);

  void transmit(Lane lane, Packet packet);
  void write_next();
  void write_later();
  void reserve(const PacketHeader& header);
  void dispatch(Lane lane, Packet packet);
  void notify(Packet packet);
  static Async<> answer(std::shared_ptr<TlsConnection> self, Lane lane, Packet call);
  void abandon(const Fault& fault);

  static constexpr size_t kRecordBytes = 16 << 10;  // The most that one TLS record carries.

  std::shared_ptr<TlsStream> stream_;
  Identity peer_;
  std::string peer_host_;
  Shared& shared_;
  bool delayed_;
  bool open_ = true;
  bool writing_ = false;
  Time last_heard_ = Clock::now();
  Framer framer_;
  Deframer deframer_;
  uint32_t last_call_ = 0;
  std::unordered_map<uint32_t, std::shared_ptr<WaitingCall>> waiting_calls_;
  size_t served_calls_ = 0;
  Allowance::Claim reserved_{shared_.anonymous_bytes};
  std::vector<std::function<void()>> close_observers_;
  std::array<std::byte, kRecordBytes> read_buffer_, write_buffer_;
};

}  // namespace dlvr
