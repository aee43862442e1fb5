#include "api/posted_frame.h"

#include <boost/asio/redirect_error.hpp>

#include "api/caller.h"
#include "api/outbox.h"
#include "base/check.h"

namespace dlvr {
namespace {

constexpr std::chrono::milliseconds kHangUpCheckPeriod(50);

class PostedFrame final : public FrameSink {
 public:
  explicit PostedFrame(Caller& caller) : caller_(caller), timer_(caller.socket().get_executor()) {}

  Async<Answer> wait() {
    while (!answer_) {
      if (caller_.has_hung_up()) throw boost::system::system_error(asio::error::connection_reset);
      timer_.expires_after(kHangUpCheckPeriod);
      boost::system::error_code cancelled;
      co_await timer_.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
    }
    co_return std::move(*answer_);
  }

  void frame(std::optional<int64_t>, bool final, std::string png) override {
    if (final) finish({200, std::move(png), "image/png"});
  }
  void refused(std::optional<int64_t>, int retry_limit_ms) override {
    finish({static_cast<int>(FaultKind::unavailable), dump(refusal_json(NoTime(retry_limit_ms)))});
  }
  void superseded(int64_t) override { stop_on_bug("a POST has no newer request"); }
  Duration time_to_send(size_t bytes) const override { return caller_.time_to_send(bytes); }
  Duration time_to_drain() const override { return caller_.time_to_drain(); }
  Duration time_to_mend() const override { return caller_.time_to_mend(); }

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
  api.quotas.count_frame(call.user.name, call.arrived);
  const Tally share = api.quotas.open_stream(call.user.name);
  Json request = parse_json(call.body, "the request");
  if (request.is_object()) request.erase("seq");
  ResolvedRequest resolved = co_await api.resolver.resolve(std::move(request), api.frames.link_bytes_per_s());

  PostedFrame sink(call.caller);
  const auto stream = api.frames.open(call.user.name, sink);
  stream->request(std::move(resolved.request), std::move(resolved.timestep), std::nullopt, call.arrived);
  co_return co_await sink.wait();
}

}  // namespace dlvr
