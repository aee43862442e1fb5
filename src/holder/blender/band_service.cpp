#include "holder/blender/band_service.h"

#include "common/base/fault.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReceiptDelay = 20ms, kReportPeriod = 250ms;
constexpr size_t kMostOpenBands = 64;

}  // namespace

BandService::BandService(Node& node, Runner runner)
    : node_(node),
      runner_(std::move(runner)),
      blended_(node.metrics().counter("dlvr_holder_bands_blended_total", "Bands of frames that it has blended.")) {
  node.metrics().gauge("dlvr_holder_band_parts", "Parts that it keeps for blending.", [this] {
    size_t parts = 0;
    for (const auto& [key, band] : bands_) parts += band.parts.part_count();
    return parts;
  });
  Router& router = node.router();
  router.on<wire::OpenBand>(Role::gateway, [this](const Incoming<wire::OpenBand>& in) {
    if (bands_.size() >= kMostOpenBands) return;
    const Time expires = Clock::now() + std::chrono::milliseconds(in.message.keep_ms());
    bands_.emplace(in.message.key(), Band{ScreenBand(in.message), in.from, in.message.expected_bytes(), expires});
  });
  router.on<wire::CloseBand>(Role::gateway, [this](const Incoming<wire::CloseBand>& in) {
    close_if([&](uint64_t key, const Band&) { return key == in.message.key(); });
  });
  router.on<wire::BandPart>({Role::gateway, Role::holder}, [this](Incoming<wire::BandPart> in) {
    add(in.message.key(), in.message.id(), std::move(in.attachment));
  });
  router.serve<wire::Seal, wire::BlendedBand>(Role::gateway,
                                              [this](Incoming<wire::Seal> in) { return blend(std::move(in.message)); });

  const auto keep = [](std::set<ConnectionPtr>& all, const ConnectionPtr& one) {
    if (all.insert(one).second) one->on_close([&all, weak = std::weak_ptr(one)] { all.erase(weak.lock()); });
  };
  router.on<wire::BlendPeer>(Role::holder, [this, keep](const Incoming<wire::BlendPeer>& in) {
    if (!thread_) {
      thread_.emplace(1);
      spawn(node_.loop(), keep_reporting());
    }
    keep(peers_, in.from);
  });
  node.endpoint().on_accept([this, keep](const ConnectionPtr& connection) {
    if (connection->peer().role == Role::gateway) keep(gateways_, connection);
  });
}

void BandService::close_if(const std::function<bool(uint64_t, const Band&)>& is_over) {
  std::erase_if(bands_, [&](const auto& entry) { return *entry.second.closed = is_over(entry.first, entry.second); });
}

void BandService::add(uint64_t key, PartId id, Attachment packed) {
  const auto band = bands_.find(key);
  if (band == bands_.end() || !band->second.parts.add(id, std::move(packed))) return;
  band->second.receipts.add_ids(id);
  if (!std::exchange(receipts_due_, true)) spawn(node_.loop(), send_receipts());
}

Async<> BandService::send_receipts() {
  co_await sleep_for(kReceiptDelay);
  receipts_due_ = false;
  for (auto& [key, band] : bands_) {
    if (band.receipts.ids().empty()) continue;
    band.receipts.set_key(key);
    band.gateway->send(band.receipts);
    band.receipts.Clear();
  }
}

Async<Parcel<wire::BlendedBand>> BandService::blend(wire::Seal list) {
  const auto band = bands_.find(list.key());
  const std::optional<SealedBand> sealed = band == bands_.end() ? std::nullopt : band->second.parts.seal(list);
  if (!sealed || !thread_) throw Fault(FaultKind::not_found, "no_band", "a part of this band is not here");
  const auto closed = band->second.closed;
  const auto work = [&] {
    return sealed->blend([&](int count, const std::function<void(int)>& job) {
      runner_(count, [&](int index) {
        if (!*closed) job(index);
      });
    });
  };
  const std::vector<PngBand> bands = co_await run_on(*thread_, work);
  if (*closed) throw Fault(FaultKind::not_found, "no_band", "this band has been closed");
  blended_.add();
  co_return to_wire(bands);
}

Async<> BandService::keep_reporting() {
  while (true) {
    co_await sleep_for(kReportPeriod);
    close_if([](uint64_t, const Band& band) { return Clock::now() > band.expires || !band.gateway->is_open(); });
    if (peers_.empty()) continue;
    wire::BlenderStatus status;
    status.set_peers(peers_.size());
    for (const auto& [key, band] : bands_) status.set_booked_bytes(status.booked_bytes() + band.expected_bytes);
    for (const ConnectionPtr& gateway : gateways_) gateway->send(status);
  }
}

}  // namespace dlvr
