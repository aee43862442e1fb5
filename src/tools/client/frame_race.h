#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "common/protocol/json.h"
#include "tools/client/failover.h"

namespace dlvr {

// One frame, asked of one gateway after another. A gateway that seems stalled may only be slow, so it stays in the
// race, and the first answer wins. One that has failed may be restarting, so it is asked again. Destroying the race
// hangs up on the rest, which cancels their work.
class FrameRace {
 public:
  // The connection to the gateway with this number. It must outlive the race.
  using ConnectionTo = std::function<GatewayConnection&(size_t gateway)>;

  // `access` gains the gateways that the race hears of. `limit` is the user's, of which there is time until `due`.
  FrameRace(Access& access, ConnectionTo connection_to, Duration limit, Time due, std::optional<StatedLink> link);

  // Begins with `gateway`, and leaves there the one to ask next time. Gives nothing if no answer came in time.
  std::optional<HttpAnswer> run(Json request, size_t& gateway);

  std::string last_failure();

 private:
  struct Entrant {
    size_t gateway = 0;
    Time asked;
    bool is_awaited = false, is_silent = false, is_badly_set_up = false;
    std::optional<GatewayWatch> watch;  // These two are last, so that they end before what they use.
    std::jthread thread;
  };

  std::optional<size_t> choose_next() const;
  void enter(size_t gateway, Json request);
  void ask(GatewayConnection& connection, Entrant& entrant, const Json& request, const std::stop_token& stop);
  void note(const std::function<void()>& change);
  bool is_any_awaited() const;

  Access& access_;
  const ConnectionTo connection_to_;
  const Duration limit_;
  const Time due_, deadline_;
  const std::optional<StatedLink> link_;
  std::mutex mutex_;  // Guards all below.
  std::condition_variable changed_;
  std::optional<HttpAnswer> answer_;
  std::optional<HttpAnswer> last_resort_;  // The refusal of a gateway without the catalog.
  size_t answered_by_ = 0;
  std::exception_ptr bad_input_;
  std::string last_failure_ = "no answer came";
  std::optional<std::vector<std::string>> listed_;
  std::map<size_t, Entrant> entrants_;  // By gateway. Last, so that their threads end before what they use.
};

}  // namespace dlvr
