#include "tools/sim/sim_client.h"

#include <cstring>

namespace dlvr {

void SimClient::ask(const FrameRequest& request, bool settled) {
  const int64_t seq = std::ssize(exchanges_);
  const Time now = world_.timeline.now();
  exchanges_.push_back({settled, world_.timeline.now_ms()});
  record_.requests.push_back({seq, world_.timeline.now_ms(), request.limit_ms});
  gateway_.scheduler().request(stream_, request, world_.timestep(request.timestep), seq, now, now);
}

void SimClient::frame(std::optional<int64_t> seq, bool final, std::string png) {
  SimFrame frame;
  std::memcpy(static_cast<void*>(&frame), png.data(), sizeof(frame));
  receive(*seq, final ? AnswerKind::final_frame : AnswerKind::preview, png.size(), frame);
}

void SimClient::refused(std::optional<int64_t> seq, int) { receive(*seq, AnswerKind::refused, 0); }

void SimClient::superseded(int64_t seq) { receive(seq, AnswerKind::superseded, 0); }

Duration SimClient::time_to_send(size_t bytes) const { return from_seconds(bytes / gateway_.link_out().bytes_per_s()); }

void SimClient::receive(int64_t seq, AnswerKind kind, size_t bytes, const SimFrame& frame) {
  unsent_bytes_ += bytes;
  gateway_.link_out().carry(this, bytes, [this, seq, kind, bytes, frame] {
    unsent_bytes_ -= bytes;
    record_.answers.push_back({seq, world_.timeline.now_ms(), kind});
    Exchange& exchange = exchanges_[seq];
    if (is_frame(kind)) exchange.pictures_ms.push_back(world_.timeline.now_ms());
    if (kind == AnswerKind::final_frame) {
      exchange.final_ms = world_.timeline.now_ms() - exchange.sent_ms;
      exchange.frame = frame;
    }
    if (kind != AnswerKind::preview) on_ending();
  });
}

}  // namespace dlvr
