#include "gateway/api/outbox.h"

#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

Outbox::Message superseded_notice(int64_t seq) {
  return {.bytes = dump({{"seq", seq},
                         {"status", "superseded"},
                         {"reason", "newer_request"},
                         {"message", "this stream has asked for a newer view"}})};
}

}  // namespace

void Outbox::add_frame(int64_t seq, bool final, std::string png) {
  std::erase_if(messages_, [](const Message& message) { return message.kind == Kind::preview; });
  for (Message& message : messages_) {
    if (message.kind == Kind::final) message = superseded_notice(message.seq);
  }
  messages_.push_back({final ? Kind::final : Kind::preview, seq, std::move(png)});
}

void Outbox::add_refusal(std::optional<int64_t> seq, Json refusal) {
  refusal["seq"] = seq ? Json(*seq) : Json();
  messages_.push_back({.bytes = dump(refusal)});
}

void Outbox::add_superseded(int64_t seq) { messages_.push_back(superseded_notice(seq)); }

size_t Outbox::bytes() const {
  size_t sum = 0;
  for (const Message& message : messages_) sum += message.bytes.size();
  return sum;
}

std::optional<Outbox::Message> Outbox::take() {
  if (messages_.empty()) return std::nullopt;
  Message message = std::move(messages_.front());
  messages_.pop_front();
  return message;
}

}  // namespace dlvr
