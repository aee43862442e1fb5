#include "image/bands/screen_band.h"

#include <algorithm>
#include <bit>

#include "common/base/fault.h"
#include "image/composite/packed_stripe.h"

namespace dlvr {
namespace {

constexpr size_t kMostBandBytes = size_t{128} << 20;
static_assert(sizeof(PartReference) < sizeof(StripeHeader));

std::string_view text_of(const Attachment& attachment) {
  return {reinterpret_cast<const char*>(attachment.bytes().data()), attachment.size()};
}

void require(bool condition) {
  if (!condition) throw Fault(FaultKind::bad_input, "bad_band", "a band of the screen is malformed");
}

}  // namespace

// No stripe is in two results of one task.
PartId part_id(const TaskResult& result) {
  return PartId{result.task} * kStripePeriod + std::countr_zero(result.stripes);
}

std::optional<PartReference> PartReference::from(std::string_view packed) {
  PartReference reference{};
  if (packed.size() != sizeof reference) return std::nullopt;
  std::memcpy(&reference, packed.data(), sizeof reference);
  return reference;
}

std::string PartReference::to_packed() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }

std::vector<std::string> split_by_band(std::string_view packed, const wire::Routes& routes) {
  const auto& end_stripes = routes.end_stripes();
  std::vector<std::string> bands(end_stripes.size());
  for (std::string_view before = packed; const auto stripe = take_stripe(packed); before = packed) {
    const size_t band =
        std::upper_bound(end_stripes.begin(), end_stripes.end(), uint32_t{stripe->header.index}) - end_stripes.begin();
    if (band < bands.size()) bands[band].append(before.substr(0, before.size() - packed.size()));
  }
  return bands;
}

std::vector<PngBand> SealedBand::blend(const ParallelFor& parallel_for) const {
  return compose_bands(view, layers, first_stripe, end_stripe, parallel_for);
}

ScreenBand::ScreenBand(const wire::OpenBand& band) {
  require(band.width() >= 1 && band.width() <= kMaxImageSide && band.height() <= kMaxImageSide);
  const uint32_t all = stripe_count(band.height());
  require(band.background_size() == 3 && band.first_stripe() < band.end_stripe() && band.end_stripe() <= all);
  require(band.first_stripe() % kStripesPerBand == 0 &&
          (band.end_stripe() % kStripesPerBand == 0 || band.end_stripe() == all));
  shape_.view.width = band.width();
  shape_.view.height = band.height();
  std::ranges::copy(band.background(), shape_.view.background.begin());
  shape_.first_stripe = band.first_stripe();
  shape_.end_stripe = band.end_stripe();
}

bool ScreenBand::add(PartId id, Attachment packed) {
  if (bytes_ + packed.size() > kMostBandBytes) return false;
  if (!is_well_formed(text_of(packed), shape_.view.width, shape_.view.height)) return false;
  bytes_ += packed.size();
  parts_.emplace(id, std::move(packed));
  return true;
}

std::optional<SealedBand> ScreenBand::seal(const wire::Seal& list) const {
  require(list.ids_size() == list.stripes_size());
  SealedBand sealed = shape_;
  for (int n = 0; n < list.ids_size(); ++n) {
    const auto part = parts_.find(list.ids(n));
    if (part == parts_.end()) return std::nullopt;
    sealed.layers.push_back({text_of(part->second), list.stripes(n)});
    sealed.owners.push_back(part->second);
  }
  return sealed;
}

Parcel<wire::BlendedBand> to_wire(const std::vector<PngBand>& bands) {
  wire::BlendedBand message;
  std::string chunks;
  for (const PngBand& band : bands) {
    message.add_chunk_bytes(band.chunk.size());
    message.add_adlers(band.adler);
    message.add_filtered_bytes(band.filtered_bytes);
    chunks += band.chunk;
  }
  return {std::move(message), Attachment::of(std::move(chunks))};
}

std::vector<PngBand> from_wire(const Parcel<wire::BlendedBand>& parcel, int width, int rows) {
  const wire::BlendedBand& message = parcel.message;
  require(message.adlers_size() == message.chunk_bytes_size() &&
          message.filtered_bytes_size() == message.adlers_size());
  std::vector<PngBand> bands;
  std::string_view chunks = text_of(parcel.attachment);
  size_t filtered_bytes = 0;
  for (int n = 0; n < message.adlers_size(); ++n) {
    require(message.chunk_bytes(n) <= chunks.size());
    bands.push_back(
        {std::string(chunks.substr(0, message.chunk_bytes(n))), message.adlers(n), message.filtered_bytes(n)});
    chunks.remove_prefix(message.chunk_bytes(n));
    filtered_bytes += message.filtered_bytes(n);
  }
  require(filtered_bytes == size_t{1} * rows * (3 * width + 1));
  return bands;
}

}  // namespace dlvr
