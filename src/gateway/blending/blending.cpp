#include "gateway/blending/blending.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/fault.h"
#include "common/base/parallel.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A frame keeps this many times the usual seal, so that there is time to take over a band that is overdue.
constexpr double kSealsKept = 2;
// Blending elsewhere may take this share of a frame's time at most. The blenders must be this many times as wide as the
// link.
constexpr double kMostTimeShare = 0.45, kLeastGain = 2;

// Seldom do a frame's finer passes take more.
constexpr double kMostBytesPerPixel = 20;
constexpr Duration kKeptBeyondDeadline = 1500ms, kWatchPeriod = 4ms, kLeastPatience = 150ms;
constexpr unsigned kTakeOverThreads = 4;

double bytes_at_level_0(const RankedView& ranked_view, const View& view, FleetModel& model) {
  double bytes = 0;
  for (Level level = 0; level < kLevels; ++level) {
    bytes += expected_bytes(ranked_view.marks().back(), level, *model.rates.of(ranked_view.style()));
  }
  return std::min(bytes, kMostBytesPerPixel * view.width * view.height);
}

}  // namespace

struct Blending::Sealing {
  FrameId frame = 0;
  Picture picture;
  std::function<void(std::string)> done;
  Time begun = Clock::now();
  std::vector<wire::Seal> lists;
  std::vector<std::vector<PngBand>> bands;  // Each is empty until it has been made.
  std::optional<std::string> manifest_chunk;
  std::optional<Duration> half_done;
  bool was_taken_over = false;
};

Blending::Blending(Node& node, Scheduler& scheduler, asio::thread_pool& workers)
    : node_(node),
      scheduler_(scheduler),
      workers_(workers),
      pool_(node, scheduler.fleet()),
      sealed_(node.metrics().counter("dlvr_pictures_sealed_total", "Pictures that blenders were asked for.")),
      blended_(node.metrics().counter("dlvr_pictures_blended_total", "Of those, the ones that came.")),
      taken_over_(node.metrics().counter("dlvr_bands_taken_over_total", "Bands whose blender failed or was slow.")) {
  node.router().on<wire::BandReceipts>(Role::holder, [this](const Incoming<wire::BandReceipts>& in) {
    const FleetMember* blender = node_.fleet().find(*in.from);
    BlendedFrame* frame = find_by_key(in.message.key());
    if (blender && frame) hand_over(frame->take_receipts(blender->id, in.message));
  });
  node.router().on<wire::BandPart>(Role::holder, [this](Incoming<wire::BandPart> in) {
    BlendedFrame* frame = find_by_key(in.message.key());
    if (frame) hand_over(frame->take_part(in.message, std::move(in.attachment)));
  });
}

BlendedFrame* Blending::find(FrameId frame) {
  const auto found = offered_.find(frame);
  return found == offered_.end() ? nullptr : found->second.frame.get();
}

BlendedFrame* Blending::find_by_key(uint64_t key) {
  for (const auto& [id, offered] : offered_) {
    if (offered.frame && offered.frame->key() == key) return offered.frame.get();
  }
  return nullptr;
}

std::optional<BlendingOffer> Blending::offer(FrameId frame, std::shared_ptr<const RankedView> ranked_view,
                                             Duration time_left) {
  FleetModel& model = scheduler_.fleet();
  const Time now = Clock::now();
  const double bytes = bytes_at_level_0(*ranked_view, *scheduler_.view_of(frame), model);
  const double seal_s = to_seconds(seal_times_.usual(now));
  const double kept_s = kSealsKept * seal_s, link = model.link.bytes_per_s();
  const double link_s = bytes / link + model.link.backlog_s(Priority::normal, now);
  if (kept_s > kMostTimeShare * to_seconds(time_left) || link_s < seal_s) return std::nullopt;

  std::vector<HolderId> owners = pool_.choose(bytes);
  double slowest = HUGE_VAL;
  for (const HolderId owner : owners) slowest = std::min(slowest, pool_.bytes_per_s(owner));
  if (owners.empty() || slowest * owners.size() < kLeastGain * link) return std::nullopt;
  // Their links and the gateway's fill side by side, so their bytes count for less than their time.
  const double link_share = model.tuning.blended_bytes * link / (slowest * owners.size());
  offered_[frame] = {std::move(ranked_view), std::move(owners), bytes, now + time_left};
  return BlendingOffer{from_seconds(kept_s), link_share};
}

void Blending::route(HolderId holder, const Order& order) {
  const auto found = offered_.find(order.frame);
  if (found == offered_.end() || std::ranges::none_of(order.tasks, is_blendable, &Task::priority)) return;
  Offered& offered = found->second;
  if (!offered.frame) {
    // In a drag this comes well after the offer.
    if (std::vector<HolderId> owners = pool_.choose(offered.bytes); owners.size() >= offered.owners.size()) {
      offered.owners = std::move(owners);
    }
    offered.frame =
        std::make_unique<BlendedFrame>(node_.fleet(), order.frame, order.subject->view, offered.ranked_view->ranking(),
                                       offered.owners, offered.bytes, offered.due - Clock::now() + kKeptBeyondDeadline);
    for (const HolderId owner : offered.owners) pool_.book(owner, offered.bytes / offered.owners.size());
  }
  offered.frame->route(holder, order);
}

void Blending::take(HolderId holder, TaskResult result) {
  if (BlendedFrame* frame = find(result.frame)) return hand_over(frame->take_result(holder, std::move(result)));
  if (PartReference::from(result.packed)) result = {result.frame, result.task, ResultKind::absent};
  scheduler_.take(holder, std::move(result), Clock::now());
}

void Blending::hand_over(BlendedFrame::Results results) {
  for (auto& [holder, result] : results) scheduler_.take(holder, std::move(result), Clock::now());
}

void Blending::take_over(BlendedFrame& frame, size_t band) {
  if (!frame.owner(band)) return;
  frame.take_over(band);
  taken_over_.add();
}

void Blending::tick() {
  std::erase_if(offered_, [this](const auto& entry) { return !scheduler_.view_of(entry.first); });
  for (const auto& [id, offered] : offered_) {
    for (size_t band = 0; offered.frame && band < offered.frame->band_count(); ++band) {
      const std::optional<HolderId> owner = offered.frame->owner(band);
      if (owner && pool_.bytes_per_s(*owner) == 0) take_over(*offered.frame, band);
    }
  }
}

bool Blending::is_elsewhere(const Picture& picture) {
  return std::ranges::any_of(picture.parts, [](const PackedPart& part) { return !!PartReference::from(*part.packed); });
}

void Blending::compose(FrameId id, Picture picture, std::function<void(std::string)> done) {
  BlendedFrame& frame = *offered_.at(id).frame;
  const auto sealing = std::make_shared<Sealing>(id, std::move(picture), std::move(done));
  sealing->bands.resize(frame.band_count());
  for (size_t band = 0; band < frame.band_count(); ++band) {
    sealing->lists.push_back(frame.list_for(sealing->picture, band));
  }
  for (size_t band = 0; band < frame.band_count(); ++band) {
    if (const auto owner = frame.owner(band)) spawn(node_.loop(), seal_at_owner(sealing, band, *owner));
    spawn(node_.loop(), watch_band(sealing, band));
  }
  asio::post(workers_, [this, sealing] {
    asio::post(node_.loop(), [this, sealing, chunk = encode_manifest(to_json_text(sealing->picture.manifest))] {
      sealing->manifest_chunk = chunk;
      finish(*sealing);
    });
  });
  sealed_.add();
}

Async<> Blending::seal_at_owner(std::shared_ptr<Sealing> sealing, size_t band, HolderId owner) {
  try {
    const ConnectionPtr connection = node_.fleet().connection(owner);
    const auto reply = co_await connection->call<wire::BlendedBand>(sealing->lists[band], Lane::frame,
                                                                    sealing->picture.due - Clock::now());
    const BlendedFrame* frame = find(sealing->frame);
    if (frame)
      note_band(*sealing, band, from_wire(reply, sealing->picture.manifest.request.view.width, frame->rows(band)));
  } catch (const Fault&) {
    BlendedFrame* frame = find(sealing->frame);
    if (frame && sealing->bands[band].empty()) take_over(*frame, band);
  }
}

// A band is overdue once it has taken twice as long as half of them did. Its owner may still be first. If most are
// slow, so is the gateway's link, which their parts would only fill.
Async<> Blending::watch_band(std::shared_ptr<Sealing> sealing, size_t band) {
  while (find(sealing->frame) && sealing->bands[band].empty()) {
    BlendedFrame& frame = *find(sealing->frame);
    const std::optional<Duration> usual = sealing->half_done;
    if (usual && Clock::now() > sealing->begun + *usual + std::max(*usual, kLeastPatience)) take_over(frame, band);
    const std::optional<SealedBand> sealed =
        frame.owner(band) ? std::nullopt : frame.seal_here(band, sealing->lists[band]);
    if (sealed) {
      const auto blend = [&] {
        return sealed->blend([](int count, const auto& job) { for_each_in_parallel(count, kTakeOverThreads, job); });
      };
      sealing->was_taken_over = true;
      note_band(*sealing, band, co_await run_on(workers_, blend));
      break;
    }
    co_await sleep_for(kWatchPeriod);
  }
}

void Blending::note_band(Sealing& sealing, size_t band, std::vector<PngBand> chunks) {
  if (!sealing.bands[band].empty()) return;
  sealing.bands[band] = std::move(chunks);
  const size_t lacking = std::ranges::count_if(sealing.bands, &std::vector<PngBand>::empty);
  if (!sealing.half_done && 2 * lacking <= sealing.bands.size()) sealing.half_done = Clock::now() - sealing.begun;
  finish(sealing);
}

void Blending::finish(Sealing& sealing) {
  if (!sealing.manifest_chunk || std::ranges::any_of(sealing.bands, &std::vector<PngBand>::empty)) return;
  const Time now = Clock::now();
  const double took_s = to_seconds(now - sealing.begun);
  // kSealsKept already allows for taking over.
  seal_times_.note(sealing.was_taken_over ? sealing.half_done.value_or(0s) : now - sealing.begun, now);
  std::vector<PngBand> all;
  for (std::vector<PngBand>& chunks : sealing.bands) std::ranges::move(chunks, std::back_inserter(all));
  const View& view = sealing.picture.manifest.request.view;
  std::string png = assemble_png(view.width, view.height, *sealing.manifest_chunk, all);
  spdlog::debug("{}; blended {} bytes in {} bands in {:.0f} ms, half by {:.0f}{}", describe(sealing.picture),
                png.size(), sealing.bands.size(), 1000 * took_s, 1000 * to_seconds(sealing.half_done.value_or(0s)),
                sealing.was_taken_over ? ", one here" : "");
  blended_.add();
  sealing.done(std::move(png));
}

}  // namespace dlvr
