#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "common/net/connection.h"

namespace dlvr {

template <class Message>
struct Incoming {
  ConnectionPtr from;
  Message message;
  Attachment attachment;
  std::stop_token stop;  // Requested once a call of bulk has been given up, or any call's connection has closed.
};

// Names a message's type on the wire: a hash of its full protobuf name.
using MessageType = uint32_t;
MessageType message_type(const google::protobuf::Descriptor& descriptor);

// Says who may send each type of message, and what handles it. A type has one handler. A call that is unknown or not
// allowed gets a Fault back, and such a one-way message is dropped.
class Router {
 public:
  // Handles Connection::send. A Fault from the handler is logged, and the connection stays.
  template <class Message>
  void on(Roles allowed, std::function<void(Incoming<Message>)> handler) {
    const auto notify = [handler](ConnectionPtr from, Protobuf& message, Attachment attachment) {
      handler({std::move(from), std::move(static_cast<Message&>(message)), std::move(attachment)});
    };
    add({.allowed = allowed, .prototype = &Message::default_instance(), .notify = notify});
  }

  // Handles Connection::call. Calls run side by side. A Fault from the handler travels back to the caller. The router
  // keeps the handler, so it may be a capturing lambda that is a coroutine. The reply takes the call's lane, or
  // `reply_lane` if that is a later one.
  template <class Request, class Reply>
  void serve(Roles allowed, std::function<Async<Parcel<Reply>>(Incoming<Request>)> handler,
             Lane reply_lane = Lane::control) {
    const auto answer = [handler](ConnectionPtr from, Protobuf& message, Attachment attachment,
                                  std::stop_token stop) -> Async<Answer> {
      Incoming<Request> request{std::move(from), std::move(static_cast<Request&>(message)), std::move(attachment),
                                std::move(stop)};
      Parcel<Reply> reply = co_await handler(std::move(request));
      co_return Answer{std::make_unique<Reply>(std::move(reply.message)), std::move(reply.attachment)};
    };
    add({.allowed = allowed, .prototype = &Request::default_instance(), .answer = answer, .reply_lane = reply_lane});
  }

  // The rest is for connections.
  using Answer = Parcel<std::unique_ptr<Protobuf>>;
  struct Route {
    Roles allowed;
    const Protobuf* prototype;
    std::function<void(ConnectionPtr, Protobuf&, Attachment)> notify;
    std::function<Async<Answer>(ConnectionPtr, Protobuf&, Attachment, std::stop_token)> answer;
    Lane reply_lane = Lane::control;
  };

  // Throws a Fault if the type is unknown, or not for this role.
  const Route& find(MessageType type, Role sender) const;

 private:
  void add(Route route);

  std::unordered_map<MessageType, Route> routes_;
};

}  // namespace dlvr
