#include "gateway/blending/blended_frame.h"

#include <algorithm>
#include <numeric>

#include "common/base/secret.h"

namespace dlvr {
namespace {

constexpr PartId kFirstOwnPart = PartId{1} << 40;

// Where each band ends, in stripes, if they are to have the same number of tinted pixels.
std::vector<int> even_ends(const Ranking& ranking, int height, size_t most_bands) {
  const int stripes = stripe_count(height);
  std::vector<double> pixels(stripes + 1);
  for (const RankedBlock& block : ranking) {
    const int first = std::min<int>(block.first_stripe, stripes), end = std::min<int>(block.end_stripe, stripes);
    if (first >= end) continue;
    pixels[first] += block.pixels / (end - first);
    pixels[end] -= block.pixels / (end - first);
  }
  std::partial_sum(pixels.begin(), pixels.end(), pixels.begin());
  std::partial_sum(pixels.begin(), pixels.end(), pixels.begin());
  std::vector<int> ends;
  for (int end = kStripesPerBand; end < stripes && ends.size() + 1 < most_bands; end += kStripesPerBand) {
    const double middle = pixels[std::min(end + kStripesPerBand / 2, stripes) - 1];
    if (middle >= pixels.back() * (ends.size() + 1) / most_bands) ends.push_back(end);
  }
  ends.push_back(stripes);
  return ends;
}

}  // namespace

BlendedFrame::BlendedFrame(Fleet& fleet, FrameId frame, const View& view, const Ranking& ranking,
                           std::span<const HolderId> owners, double expected_bytes, Duration keep)
    : fleet_(fleet) {
  routes_.set_frame(frame);
  routes_.set_key(random_id());
  routes_.set_keep_ms(keep / std::chrono::milliseconds(1));
  wire::OpenBand band;
  band.set_key(key());
  band.set_width(view.width);
  band.set_height(view.height);
  band.mutable_background()->Add(view.background.begin(), view.background.end());
  band.set_expected_bytes(expected_bytes / owners.size());
  band.set_keep_ms(routes_.keep_ms());
  for (const int end : even_ends(ranking, view.height, owners.size())) {
    const HolderId owner = owners[bands_.size()];
    band.set_first_stripe(band.end_stripe());
    band.set_end_stripe(end);
    bands_.push_back({owner, band, ScreenBand(band)});
    routes_.add_owners(fleet.find(owner)->name);
    routes_.add_end_stripes(end);
    first_owners_.push_back(owner);
    send(owner, band);
  }
}

BlendedFrame::~BlendedFrame() {
  wire::CloseBand message;
  message.set_key(key());
  for (const HolderId owner : first_owners_) send(owner, message);
}

// On the lane of orders, so that none overtakes its routes.
void BlendedFrame::send(HolderId holder, const Protobuf& message, Attachment attachment) const {
  const FleetMember* member = fleet_.find(holder);
  if (member && member->connection) member->connection->send(message, Lane::frame, std::move(attachment));
}

int BlendedFrame::rows(size_t band) const {
  const wire::OpenBand& shape = bands_[band].description;
  return std::min(shape.end_stripe() * kStripeRows, shape.height()) - shape.first_stripe() * kStripeRows;
}

void BlendedFrame::route(HolderId holder, const Order& order) {
  for (const Task& task : order.tasks) {
    if (!is_blendable(task.priority)) continue;
    routes_.add_tasks(task.id);
    for (Band& band : bands_) {
      const int first = band.description.first_stripe(), end = band.description.end_stripe();
      if (task.first_stripe < end && task.end_stripe > first) band.contributors.insert(holder);
    }
  }
  if (!routes_.tasks().empty()) send(holder, routes_);
  routes_.clear_tasks();
}

bool BlendedFrame::has_arrived(const TaskResult& result) const {
  const std::optional<PartReference> reference = PartReference::from(result.packed);
  for (size_t band = 0; reference && band < bands_.size(); ++band) {
    if (reference->bands >> band & 1 && !bands_[band].arrived.contains(reference->id)) return false;
  }
  return true;
}

void BlendedFrame::release(TaskId task, Results& results) {
  const auto found = waiting_.find(task);
  if (found == waiting_.end()) return;
  auto& queue = found->second;
  for (; !queue.empty() && has_arrived(queue.front().second); queue.pop_front()) {
    results.push_back(std::move(queue.front()));
  }
  if (queue.empty()) waiting_.erase(found);
}

BlendedFrame::Results BlendedFrame::take_result(HolderId holder, TaskResult result) {
  if (const auto reference = PartReference::from(result.packed)) result.bytes_elsewhere = reference->bytes;
  const TaskId task = result.task;
  waiting_[task].emplace_back(holder, std::move(result));
  Results results;
  release(task, results);
  return results;
}

BlendedFrame::Results BlendedFrame::take_receipts(HolderId blender, const wire::BandReceipts& receipts) {
  Results results;
  const auto band = std::ranges::find(bands_, blender, &Band::owner);
  if (band == bands_.end()) return results;
  for (const PartId id : receipts.ids()) {
    band->arrived.insert(id);
    if (id < kFirstOwnPart) release(id / kStripePeriod, results);
  }
  return results;
}

BlendedFrame::Results BlendedFrame::take_part(const wire::BandPart& part, Attachment packed) {
  Results results;
  if (part.band() >= bands_.size() || part.id() >= kFirstOwnPart) return results;
  Band& band = bands_[part.band()];
  if (!band.here.add(part.id(), std::move(packed))) return results;
  band.arrived.insert(part.id());
  release(part.id() / kStripePeriod, results);
  return results;
}

void BlendedFrame::take_over(size_t band) {
  bands_[band].owner.reset();
  routes_.set_owners(band, "");
  for (const HolderId holder : bands_[band].contributors) send(holder, routes_);
}

const BlendedFrame::OwnPart& BlendedFrame::own_part(const PackedPart& part) {
  const auto [entry, is_new] = own_parts_.try_emplace(part.packed, OwnPart{kFirstOwnPart + own_parts_.size()});
  OwnPart& own = entry->second;
  if (!is_new) return own;
  for (std::string& packed : split_by_band(*part.packed, routes_)) {
    own.by_band.push_back(Attachment::of(std::move(packed)));
    if (!own.by_band.back().empty()) bands_[own.by_band.size() - 1].here.add(own.id, own.by_band.back());
  }
  return own;
}

wire::Seal BlendedFrame::list_for(const Picture& picture, size_t index) {
  Band& band = bands_[index];
  wire::Seal list;
  list.set_key(key());
  for (const PackedPart& part : picture.parts) {
    if (const std::optional<PartReference> reference = PartReference::from(*part.packed)) {
      if (!(reference->bands >> index & 1)) continue;
      list.add_ids(reference->id);
    } else {
      const OwnPart& own = own_part(part);
      if (own.by_band[index].empty()) continue;
      list.add_ids(own.id);
      if (band.owner && band.passed_on.insert(own.id).second) {
        wire::BandPart message;
        message.set_key(key());
        message.set_id(own.id);
        send(*band.owner, message, own.by_band[index]);
      }
    }
    list.add_stripes(part.stripes);
  }
  return list;
}

std::optional<SealedBand> BlendedFrame::seal_here(size_t band, const wire::Seal& list) const {
  return bands_[band].here.seal(list);
}

}  // namespace dlvr
