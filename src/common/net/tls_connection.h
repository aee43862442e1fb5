// The one real Connection. Private to net/. Its socket may be on an IoThread, and all else is on the endpoint's loop.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "common/base/fault.h"
#include "common/net/allowance.h"
#include "common/net/bulk_gate.h"
#include "common/net/framing.h"
#include "common/net/guest.h"
#include "common/net/io_threads.h"
#include "common/net/scavenger.h"
#include "common/net/tls.h"
#include "common/net/uplink_meter.h"

namespace dlvr {

class TlsConnection final : public Connection, public std::enable_shared_from_this<TlsConnection> {
 public:
  // What all of an endpoint's connections share.
  struct Shared {
    asio::io_context& loop;
    Router router;
    Link link;
    Allowance anonymous_bytes{link.settings().anonymous_bytes};
    BulkGate bulk_gate;
    Scavenger::Crew scavengers;
    std::optional<UplinkMeter> uplink;  // Only a holder has one.
    std::atomic<uint64_t> frame_bytes_heard = 0;
  };

  // `delayed`: this end injects the round trip, both ways. `io_thread` is the stream's, or null if that is on the loop.
  TlsConnection(std::shared_ptr<TlsStream> stream, Identity peer, std::string peer_host, Shared& shared, bool delayed,
                IoThread* io_thread);

  void start_reading();

  const Identity& peer() const override { return peer_; }
  const std::string& peer_host() const override { return peer_host_; }
  void belongs_to(const std::string& writer) override { reserved_.belongs_to(writer); }
  void send(const Protobuf& message, Lane lane, Attachment attachment, SendTag tag) override;
  void drop_unsent(SendTag tag) override;
  size_t unsent_bytes(Lane lane) const override { return framer_.unsent_bytes(lane); }
  void read_with(Reader reader) override;
  Time last_heard() const override { return last_heard_; }
  Time bulk_reply_heard(uint32_t calls) const override { return bulk_reply_ <= calls ? reply_heard_.load() : Time(); }
  uint32_t calls_made() const override { return last_call_; }
  bool is_stuck() const override;
  bool is_open() const override { return open_; }
  void close() override;
  void on_close(std::function<void()> observer) override;

  bool is_stranger() const { return peer_.role == Role::anonymous && guest_.is_stranger(); }
  bool has_calls() const { return !waiting_calls_.empty() || !served_calls_.empty() || reserved_.is_waiting(); }
  // Empty until belongs_to().
  const std::string& writer() const { return reserved_.writer(); }
  void cancel_served(uint32_t call);

 private:
  using ServedCalls = std::multimap<uint32_t, std::stop_source>;
  struct WaitingCall {
    asio::steady_timer wake;
    std::optional<Packet> answer;
  };

  Async<Attachment> exchange(const Protobuf& request, Protobuf& reply, Lane lane, Duration timeout, bool is_transfer,
                             Attachment attachment, std::stop_token stop) override;

  // Runs `step` when a packet would have crossed the link.
  template <class Step>
  void after_link(Step step);

  // Each runs `step` at once if there is no IoThread.
  template <class Step>
  void on_io_thread(Step step);
  template <class Step>
  void on_loop(Step step);

  // On the socket's thread.
  void read_next();
  void note_bulk();
  void take_packet(Lane lane, Packet packet);
  void write(std::vector<std::byte> bytes);
  void log_dropped(const std::exception& error) const;

  void transmit(Lane lane, Packet packet);
  void write_next();
  void watch_socket();
  size_t fill_record(std::span<std::byte> record);
  size_t unsent_bulk_bytes() const { return unsent_bytes(Lane::bulk) + unsent_bytes(Lane::background); }
  void write_later();
  void meter_uplink(const SendState& state);
  void reserve(const PacketHeader& header);
  void dispatch(Lane lane, Packet packet);
  static Async<> answer(std::shared_ptr<TlsConnection> self, Lane lane, Packet call, ServedCalls::iterator served);
  void abandon(const Fault& fault);

  static constexpr size_t kRecordBytes = 16 << 10;  // The most that one TLS record carries.

  const Identity peer_;
  std::string peer_host_;
  Shared& shared_;
  const bool delayed_;
  IoThread* const io_thread_;
  bool open_ = true;
  bool writing_ = false;
  size_t records_per_write_ = 1;
  std::atomic<Time> last_heard_ = Clock::now(), bulk_heard_ = Time(), reply_heard_ = Time();
  std::atomic<uint32_t> bulk_reply_ = 0;  // The call whose reply was arriving then.
  Time bulk_sent_;
  UplinkMeter::Spell spell_;
  int64_t unmetered_bytes_ = 0;  // Written, but not yet known to have left.
  uint64_t held_by_peer_us_ = 0;
  std::optional<Scavenger> scavenger_;
  std::optional<asio::steady_timer> pause_;  // While only bulk is unsent, and has to wait.
  Framer framer_;
  uint32_t last_call_ = 0;
  std::unordered_map<uint32_t, std::shared_ptr<WaitingCall>> waiting_calls_;
  ServedCalls served_calls_;
  Guest guest_;  // For an anonymous peer, whose socket is always on the loop.
  Allowance::Claim reserved_{shared_.anonymous_bytes, peer_host_};
  std::vector<std::function<void()>> close_observers_;

  // These belong to the socket's thread.
  std::shared_ptr<TlsStream> stream_;
  Deframer deframer_;
  Reader reader_;
  size_t bytes_ahead_ = 0;  // Read since the loop was last known to have caught up.
  std::array<std::byte, kRecordBytes> read_buffer_;
};

}  // namespace dlvr
