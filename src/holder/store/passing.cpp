#include "holder/store/passing.h"

#include <spdlog/spdlog.h>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kKeyPeriod = 5min;
constexpr Duration kGatewayPatience = 300ms, kLocatingTimeout = 3s;

// The writer can send the blocks itself, so a giver gets less time than the source of a repair. With the two above and
// a dial, its silence stays under what a loader allows this holder.
constexpr Duration kLongestSilence = 8s;
constexpr Duration kLeastReadingTime = 30s;
constexpr double kSlowestBytesPerS = 250e3;  // Of floats.

}  // namespace

Passes::Passes(asio::io_context& loop) { spawn(loop, renew_keys()); }

std::string Passes::issue(const wire::BlockSet& blocks) const { return make_ticket(tickets_.key(), {}, blocks); }

void Passes::require(const std::string& pass, const wire::BlockSet& blocks) const {
  wire::BlockSet terms;
  tickets_.open(pass, {}, terms);
  const std::vector<BlockKey> named = from_wire(terms);
  const std::set<BlockKey> allowed(named.begin(), named.end());
  if (!std::ranges::all_of(from_wire(blocks), [&](const BlockKey& key) { return allowed.contains(key); }))
    throw Fault(FaultKind::forbidden, "bad_ticket", "the pass is for other blocks");
}

Async<> Passes::renew_keys() {
  while (true) {
    co_await sleep_for(kKeyPeriod);
    tickets_.renew_key();
  }
}

Async<> Taker::take(const wire::TakeBlocks& order, std::stop_token stop) {
  const uint64_t edge = tree_from_wire(order.geometry()).geometry().block;
  const auto room = co_await memory_.take(std::max<uint64_t>(kBatchBytes, sizeof(float) * edge * edge * edge));
  wire::FetchBlocks fetch;
  *fetch.mutable_geometry() = order.geometry();
  *fetch.mutable_hashes() = order.hashes();
  wire::SourcedBlocks& wanted = *fetch.add_wanted();
  *wanted.mutable_blocks() = order.blocks();
  wire::Source giver = co_await locate(order.giver());
  if (giver.detour().is_last_resort()) giver.clear_detour();  // The writer's link is better spent than a gateway's.
  *wanted.add_sources() = std::move(giver);

  const auto loop = co_await asio::this_coro::executor;
  const auto watch = [&](ConnectionPtr connection, uint64_t bytes) {
    const auto read = std::make_shared<bool>();
    spawn(loop, watch_read(std::move(connection), read, bytes));
    return read;
  };
  const Copier::Upload upload{order.pass(), watch};
  const std::shared_ptr<void> note_end(nullptr, [this](void*) { heartbeat_.note_progress(); });
  const wire::Lacking lacking = co_await copier_.fetch(fetch, stop, &upload);
  if (!lacking.blocks().empty()) throw Copier::no_source();
}

Async<wire::Source> Taker::locate(uint32_t holder) const {
  std::vector<ConnectionPtr> gateways(gateways_.begin(), gateways_.end());
  std::ranges::sort(gateways, std::greater(), &Connection::last_heard);
  const std::function ask = [gateways, holder](size_t n) -> Async<wire::Source> {
    wire::LocateHolder request;
    request.set_holder(holder);
    Parcel<wire::Source> reply = co_await gateways[n]->call<wire::Source>(request, Lane::control, kLocatingTimeout);
    co_return std::move(reply.message);
  };
  const Hedging hedging{gateways.size(), kGatewayPatience, Clock::now() + kLocatingTimeout};
  try {
    co_return co_await first_success(hedging, ask);
  } catch (const Fault& fault) {
    spdlog::info("could not locate holder {}: {}", holder, fault.what());
    throw Copier::no_source();
  }
}

// Hangs up on a giver that falls silent or trickles. While its bytes come, this holder's loaders are told to wait.
Async<> Taker::watch_read(ConnectionPtr giver, std::weak_ptr<void> read, uint64_t bytes) {
  const Time due = Clock::now() + kLeastReadingTime + from_seconds(static_cast<double>(bytes) / kSlowestBytesPerS);
  for (Time heard = Clock::now(); !read.expired();) {
    if (giver->last_heard() > heard) heartbeat_.note_progress();
    heard = std::max(heard, giver->last_heard());
    if (Clock::now() > std::min(due, heard + kLongestSilence)) co_return giver->close();
    co_await sleep_for(1s);
  }
}

}  // namespace dlvr
