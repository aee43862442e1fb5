#include "gateway/api/posted_frame.h"

#include <boost/asio/redirect_error.hpp>

#include "common/base/check.h"
#include "gateway/api/caller.h"
#include "gateway/api/outbox.h"

namespace dlvr {
namespace {

constexpr std::chrono::milliseconds kHangUpCheckPeriod(50);

class PostedFrame final : public FrameSink {
 public:
  explicit PostedFrame(Caller& caller) : caller_(caller), timer_(caller.socket().get_executor()) {}

  Async<Answer> wait(const Permit& permit) {
    while (!answer_) {
      if (caller_.has_hung_up()) throw boost::system::system_error(asio::error::connection_reset);
      timer_.expires_after(kHangUpCheckPeriod);
      boost::system::error_code cancelled;
      co_await timer_.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
      permit.require();
    }
    co_return std::move(*answer_);
  }

  void frame(std::optional<int64_t>, bool final, std::string png) override {
    if (final) finish({200, std::move(png), "image/png"});
  }
  void refused(std::optional<int64_t>, int retry_limit_ms) override {
    finish({static_cast<int>(FaultKind::unavailable), dump(refusal_json(NoTime(retry_limit_ms)))});
  }
  void refused_from_memory(std::optional<int64_t>) override {
    finish({static_cast<int>(FaultKind::unavailable), dump(refusal_json(places_from_memory()))});
  }
  void superseded(int64_t) override { stop_on_bug("a POST has no newer request"); }
  Duration time_to_send(size_t bytes) const override { return caller_.time_to_send(bytes); }
  Duration known_time_to_send(size_t bytes) const override { return caller_.known_time_to_send(bytes); }
  Duration time_to_ask() const override { return caller_.time_to_ask(); }
  Duration time_to_drain() const override { return caller_.time_to_drain(); }
  double shared_bytes_per_s() const override { return caller_.shared_bytes_per_s(); }

 private:
  void finish(Answer answer) {
    answer_ = std::move(answer);
    timer_.cancel();
  }

  Caller& caller_;
  asio::steady_timer timer_;
  std::optional<Answer> answer_;
};

}  // namespace

Async<Answer> post_frame(Call& call) {
  ApiContext& api = call.api;
  call.caller.note_request(call.body.size());
  api.stalls.watch();
  const Time received = call.caller.last_received();
  api.quotas.count_frame(call.permit.token_hash(), call.arrived);
  const Tally share = api.quotas.open_stream(call.permit.token_hash());
  const Tally way = api.blocks.make_way();
  const auto parse = [&] {
    Json request = parse_json(call.body, "the request");
    if (request.is_object()) request.erase("seq");
    return ParsedRequest(std::move(request));
  };
  ParsedRequest request = co_await call.off_loop(parse);
  const FrameArrival arrival{arrival_of(request.limit_ms, received, call.arrived), api.frames.link_bytes_per_s()};
  ResolvedRequest resolved = co_await api.resolver.resolve(call.sharer(), std::move(request), arrival);

  PostedFrame sink(call.caller);
  const auto stream = api.frames.open(call.user().name, sink);
  stream->request(std::move(resolved.request), std::move(resolved.timestep), std::nullopt, arrival.at);
  Answer answer = co_await sink.wait(call.permit);
  api.blocks.make_way_for_picture(answer.body.size());
  co_return answer;
}

}  // namespace dlvr
