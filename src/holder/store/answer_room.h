#pragma once

#include "common/net/connection.h"
#include "holder/store/memory_limiter.h"

namespace dlvr {

// Bounds the large answers that are being read or sent. A caller that leaves one unread while others wait is hung up
// on.
class AnswerRoom {
 public:
  explicit AnswerRoom(size_t most_bytes) : is_bounded_(most_bytes < SIZE_MAX), memory_(most_bytes) {}

  // Awaits `answer` once there is room for so many bytes. They count until its attachment has left.
  template <class Reply>
  Async<Parcel<Reply>> admit(ConnectionPtr caller, size_t bytes, Async<Parcel<Reply>> answer) {
    const std::shared_ptr<void> room = co_await take(std::move(caller), bytes);
    Parcel<Reply> reply = co_await std::move(answer);
    const auto both = std::make_shared<std::pair<std::shared_ptr<void>, Attachment>>(room, reply.attachment);
    reply.attachment = Attachment(both, reply.attachment.bytes());
    co_return reply;
  }

  // For other work, which must wait for no peer while it holds some.
  MemoryLimiter& memory() { return memory_; }

 private:
  Async<std::shared_ptr<void>> take(ConnectionPtr caller, size_t bytes);
  Async<> watch(ConnectionPtr caller, std::weak_ptr<void> room);

  const bool is_bounded_;
  MemoryLimiter memory_;
};

}  // namespace dlvr
