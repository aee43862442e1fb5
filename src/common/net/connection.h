#pragma once

#include <google/protobuf/message.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "common/net/async.h"
#include "common/net/attachment.h"
#include "common/net/identity.h"

namespace dlvr {

using Protobuf = google::protobuf::Message;

// Messages keep their order within a lane. An earlier lane overtakes a later one, even in the middle of a message.
// The results of urgent tasks have their own, and all else of frames shares the next. Copies between holders,
// which nobody waits for, go in the background: see scavenger.h. For calls' patience that counts as bulk.
enum class Lane : uint8_t { control, urgent, frame, bulk, background };
constexpr int kLanes = 5;

// Chosen by the sender, to take messages back by. 0 is no tag.
using SendTag = uint64_t;

// A message and its attachment together.
constexpr size_t kMaxMessageBytes = size_t{160} << 20;

template <class Message>
struct Parcel {
  Message message;
  Attachment attachment;
};

// A TLS connection to another node. Either end can send and call. It stays open until one end closes it, whether or
// not anybody keeps a pointer to it. What arrives goes to the Endpoint's Router.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual const Identity& peer() const = 0;
  // The IP address that the peer's packets come from.
  virtual const std::string& peer_host() const = 0;
  // A peer without a certificate has shown this writer's grant. One writer's connections have one share of the node.
  virtual void belongs_to(const std::string& writer) = 0;

  // One way. Never blocks or throws, and does nothing on a closed connection. Whatever is sent in one turn of the loop
  // leaves in one write.
  virtual void send(const Protobuf& message, Lane lane = Lane::control, Attachment attachment = {},
                    SendTag tag = 0) = 0;

  // Await it at once: `request` is not copied. Router::serve says on which lane the reply comes. Throws the Fault
  // that the peer's handler threw, or an unavailable one with the reason "timeout" or "connection_lost".
  template <class Reply>
  Async<Parcel<Reply>> call(const Protobuf& request, Lane lane, Duration timeout, Attachment attachment = {}) {
    Parcel<Reply> reply;
    reply.attachment =
        co_await exchange(request, reply.message, lane, timeout, false, std::move(attachment), std::stop_token());
    co_return reply;
  }

  // A call on the bulk lane that may take any time, however many others share the link. It times out once `patience`
  // has passed with no bulk arriving, and none leaving ahead of the request or as part of it. It ends at once,
  // with the reason "stopped", if `stop` is requested on the loop.
  template <class Reply>
  Async<Parcel<Reply>> transfer(const Protobuf& request, Duration patience, Attachment attachment = {},
                                std::stop_token stop = {}) {
    Parcel<Reply> reply;
    reply.attachment =
        co_await exchange(request, reply.message, Lane::bulk, patience, true, std::move(attachment), stop);
    co_return reply;
  }

  // The same in the background.
  template <class Reply>
  Async<Parcel<Reply>> scavenge(const Protobuf& request, Duration patience) {
    Parcel<Reply> reply;
    reply.attachment =
        co_await exchange(request, reply.message, Lane::background, patience, true, Attachment(), std::stop_token());
    co_return reply;
  }

  // The same for a small request with a bulky reply. It overtakes the bulk that is leaving.
  template <class Reply>
  Async<Parcel<Reply>> fetch(const Protobuf& request, Duration patience) {
    Parcel<Reply> reply;
    reply.attachment =
        co_await exchange(request, reply.message, Lane::control, patience, true, Attachment(), std::stop_token());
    co_return reply;
  }

  // Takes back the messages with this tag that have not begun to leave.
  virtual void drop_unsent(SendTag tag) = 0;
  virtual size_t unsent_bytes(Lane lane) const = 0;
  size_t unsent_frame_bytes() const { return unsent_bytes(Lane::urgent) + unsent_bytes(Lane::frame); }

  // Lets `reader` see each one-way message first, on the thread that has read it. It gives nothing to leave the message
  // to the Router, and otherwise what to do on the loop in its place, which may be empty.
  using Reader = std::function<std::optional<std::function<void()>>(Protobuf&)>;
  virtual void read_with(Reader reader) = 0;

  // When any bytes last arrived.
  virtual Time last_heard() const = 0;
  // When bytes last came of a long reply on the bulk lane, if that was to one of the first so many calls.
  virtual Time bulk_reply_heard(uint32_t calls) const = 0;
  virtual uint32_t calls_made() const = 0;

  // For a holder. Its packets have been lost for 2 s, and TCP tries ever more rarely, so a new connection may do
  // better.
  virtual bool is_stuck() const = 0;

  virtual bool is_open() const = 0;
  // Drops what is unsent, and fails the calls in progress.
  virtual void close() = 0;
  // Adds an observer. It runs once, in a later turn of the loop than the closing, even if that has happened already.
  virtual void on_close(std::function<void()> observer) = 0;

 private:
  virtual Async<Attachment> exchange(const Protobuf& request, Protobuf& reply, Lane lane, Duration timeout,
                                     bool is_transfer, Attachment attachment, std::stop_token stop) = 0;
};

using ConnectionPtr = std::shared_ptr<Connection>;

}  // namespace dlvr
