// The way to a holder that takes no calls. A gateway tells it to dial the one who wants it, or else a third node, which
// passes bytes between the two. Their TLS runs from end to end, so that node can neither read nor alter them.
#pragma once

#include <map>

#include "common/net/concurrency.h"
#include "common/net/endpoint.h"

namespace dlvr {

// Plays all parts but the gateway's: it hosts meetings, relays for others, and comes when it is summoned.
class Relay final : public Errands {
 public:
  // Has this gateway send a holder to a meeting here. Throws a Fault if it will not.
  using Summon = std::function<Async<>(std::string gateway, wire::Summon)>;

  Relay(Endpoint& endpoint, Summon summon);

  uint64_t relayed_bytes() const { return relayed_bytes_; }

  Async<asio::ip::tcp::socket> meet(wire::Detour detour) override;
  Async<> serve(Role peer, wire::Errand errand, asio::ip::tcp::socket socket) override;

 private:
  struct Meeting {
    std::optional<asio::ip::tcp::socket> guest;
    Signal arrived;
  };
  struct Pipe;

  Async<> attend(wire::Meeting meeting);
  Async<> pump(std::shared_ptr<Pipe> pipe, size_t from);

  Endpoint& endpoint_;
  Summon summon_;
  std::map<uint64_t, std::weak_ptr<Meeting>> meetings_;
  std::shared_ptr<const bool> open_pipes_ = std::make_shared<bool>();  // Each holds a copy.
  uint64_t relayed_bytes_ = 0;
};

}  // namespace dlvr
