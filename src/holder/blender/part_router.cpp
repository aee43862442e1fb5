#include "holder/blender/part_router.h"

#include <algorithm>

#include "common/base/fault.h"
#include "common/base/secret.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Every holder dials the same few blenders, so each dials slowly, and in an order of its own.
constexpr Duration kDialGap = 500ms, kRedialGap = 10s;

}  // namespace

PartRouter::PartRouter(Node& node, BandService& own_bands) : node_(node), own_bands_(own_bands) {
  node.router().on<wire::Blenders>(Role::gateway, [this](Incoming<wire::Blenders> in) {
    if (in.message.names_size() != in.message.addresses_size()) return;
    gateway_at(in.from).blenders = std::move(in.message);
  });
  node.router().on<wire::Routes>(Role::gateway,
                                 [this](Incoming<wire::Routes> in) { take_routes(in.from, std::move(in.message)); });
}

PartRouter::Gateway& PartRouter::gateway_at(const ConnectionPtr& connection) {
  const auto [gateway, is_new] = gateways_.try_emplace(connection);
  if (is_new) connection->on_close([this, weak = std::weak_ptr(connection)] { gateways_.erase(weak.lock()); });
  if (!std::exchange(is_dialling_, true)) spawn(node_.loop(), keep_dialling());
  return gateway->second;
}

void PartRouter::take_routes(const ConnectionPtr& from, wire::Routes routes) {
  if (routes.owners_size() > kMostBands || routes.owners_size() != routes.end_stripes_size()) return;
  Frame& frame = gateway_at(from).frames[routes.frame()];
  if (!frame.sent.empty() && routes.owners_size() != frame.routes.owners_size()) return;
  for (const Part& part : frame.sent) {
    if (routes.owners(part.band) != frame.routes.owners(part.band)) send(from, routes, part);
  }
  frame.tasks.insert(routes.tasks().begin(), routes.tasks().end());
  frame.expires = Clock::now() + std::chrono::milliseconds(routes.keep_ms());
  frame.routes = std::move(routes);
}

bool PartRouter::can_reach(const std::string& owner) const {
  if (owner.empty() || owner == node_.endpoint().identity().name) return true;
  const auto blender = blenders_.find(owner);
  return blender != blenders_.end() && blender->second && blender->second->is_open();
}

void PartRouter::send(const ConnectionPtr& gateway, const wire::Routes& routes, const Part& part) {
  const std::string& owner = routes.owners(part.band);
  if (owner == node_.endpoint().identity().name) return own_bands_.add(routes.key(), part.id, part.packed);
  wire::BandPart message;
  message.set_key(routes.key());
  message.set_band(part.band);
  message.set_id(part.id);
  if (can_reach(owner)) (owner.empty() ? gateway : blenders_.at(owner))->send(message, Lane::frame, part.packed);
}

void PartRouter::divert(const ConnectionPtr& connection, TaskResult& result) {
  const auto gateway = gateways_.find(connection);
  if (gateway == gateways_.end() || result.packed.empty()) return;
  const auto found = gateway->second.frames.find(result.frame);
  if (found == gateway->second.frames.end() || !found->second.tasks.contains(result.task)) return;
  Frame& frame = found->second;

  std::vector<std::string> bands = split_by_band(result.packed, frame.routes);
  for (size_t band = 0; band < bands.size(); ++band) {
    // The gateway can pass on what it gets itself.
    if (!bands[band].empty() && !can_reach(frame.routes.owners(band))) return;
  }
  PartReference reference{part_id(result), 0, static_cast<uint32_t>(result.packed.size())};
  for (size_t band = 0; band < bands.size(); ++band) {
    if (bands[band].empty()) continue;
    reference.bands |= 1U << band;
    frame.sent.push_back({band, reference.id, Attachment::of(std::move(bands[band]))});
    send(connection, frame.routes, frame.sent.back());
  }
  result.packed = reference.to_packed();
}

Async<> PartRouter::keep_dialling() {
  while (true) {
    co_await sleep_for(kDialGap);
    std::map<std::string, std::string> wanted;
    for (auto& [connection, gateway] : gateways_) {
      std::erase_if(gateway.frames, [](const auto& entry) { return Clock::now() > entry.second.expires; });
      for (int n = 0; n < gateway.blenders.names_size(); ++n) {
        wanted[gateway.blenders.names(n)] = gateway.blenders.addresses(n);
      }
    }
    std::erase_if(blenders_, [&](const auto& entry) {
      const auto& [name, connection] = entry;
      if (connection && !wanted.contains(name)) connection->close();
      return connection && !connection->is_open();
    });
    std::erase_if(wanted, [&](const auto& entry) { return can_reach(entry.first) || blenders_.contains(entry.first); });
    if (wanted.empty()) continue;
    const auto& [name, address] = *std::next(wanted.begin(), random_id() % wanted.size());
    blenders_[name] = nullptr;
    spawn(node_.loop(), dial(name, address));
  }
}

Async<> PartRouter::dial(std::string name, std::string address) {
  try {
    const ConnectionPtr connection = co_await node_.endpoint().dial(address, Role::holder, name);
    connection->send(wire::BlendPeer());
    blenders_[name] = connection;
    co_return;
  } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): results go to the gateway meanwhile.
  }
  co_await sleep_for(kRedialGap);
  blenders_.erase(name);
}

}  // namespace dlvr
