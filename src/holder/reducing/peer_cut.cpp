#include "holder/reducing/peer_cut.h"

#include "common/base/secret.h"
#include "common/net/concurrency.h"
#include "common/net/source.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/voxels.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Its peers are all deriving too, so asking a second one early only adds to their work.
constexpr Duration kPatience = 3s, kLeastTimeout = 30s;
constexpr double kSlowBytesPerS = 1e6;

// The calls to the peers share it.
struct Errand {
  // On the request's own lane, so that it cannot overtake it.
  void call_off() {
    ended.request_stop();
    wire::StopCutting message;
    message.set_id(request.id());
    for (const ConnectionPtr& peer : std::exchange(unfinished, {})) peer->send(message, Lane::bulk);
  }

  std::vector<wire::Source> sources;
  wire::CutBox request;
  size_t bytes = 0;
  std::set<ConnectionPtr> unfinished;
  std::stop_source ended;
};

std::shared_ptr<Errand> errand_for(const PeerCut& cut) {
  const auto errand = std::make_shared<Errand>();
  errand->sources = cut.sources;
  wire::CutBox& request = errand->request;
  errand->bytes = cut.bytes();
  for (const BlockKey& key : cut.blocks) add_key(*request.mutable_blocks(), key);
  *request.mutable_geometry() = to_wire(cut.tree);
  request.set_tier(cut.box.tier);
  request.mutable_low()->Add(cut.box.voxels.low.begin(), cut.box.voxels.low.end());
  request.mutable_high()->Add(cut.box.voxels.high.begin(), cut.box.voxels.high.end());
  request.set_grant(cut.grant);
  request.set_id(random_id());
  return errand;
}

Async<Attachment> cut_from(Endpoint& endpoint, std::shared_ptr<Errand> errand, size_t source) {
  require_not_stopped(errand->ended.get_token());
  const ConnectionPtr peer = co_await dial_source(endpoint, errand->sources[source]);
  require_not_stopped(errand->ended.get_token());
  errand->unfinished.insert(peer);
  const auto reply = co_await peer->transfer<wire::BoxCut>(errand->request, kLeastTimeout);
  errand->unfinished.erase(peer);
  require_wire(reply.attachment.size() == errand->bytes, "attachment");
  co_return reply.attachment;
}

Async<Attachment> cut_from_any(Endpoint& endpoint, std::shared_ptr<Errand> errand, std::stop_token stop) {
  const std::stop_callback on_stop(stop, [&] { errand->call_off(); });
  const Duration patience = kPatience + from_seconds(static_cast<double>(errand->bytes) / kSlowBytesPerS);
  const Hedging hedging{errand->sources.size(), patience, Time::max(), [](size_t) { return Time(); }};
  const std::function ask = [&endpoint, errand](size_t source) { return cut_from(endpoint, errand, source); };
  try {
    Attachment voxels = co_await first_success(hedging, ask);
    errand->call_off();
    co_return voxels;
  } catch (const Fault&) {
    errand->call_off();
    throw;
  }
}

}  // namespace

size_t PeerCut::bytes() const {
  size_t all = 0;
  for (const BlockKey& key : blocks) all += box.part_in(tree, key.block).bytes();
  return all;
}

Async<Attachment> cut_from_peers(Endpoint& endpoint, PeerCut cut, std::stop_token stop) {
  if (cut.sources.empty()) throw Fault(FaultKind::unavailable, "no_live_copy", "no holder of an input is up");
  try {
    co_return co_await cut_from_any(endpoint, errand_for(cut), stop);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::not_found || cut.blocks.size() == 1) throw;
  }
  // Each peer may lack another of the blocks.
  std::vector<std::byte> joined;
  for (const std::vector<BlockKey> blocks = cut.blocks; const BlockKey& key : blocks) {
    cut.blocks.assign(1, key);
    const Attachment voxels = co_await cut_from_any(endpoint, errand_for(cut), stop);
    joined.insert(joined.end(), voxels.bytes().begin(), voxels.bytes().end());
  }
  co_return Attachment::of(std::move(joined));
}

}  // namespace dlvr
