// One band of a frame's screen, at the node that owns it: the parts that have come, and the blending of a sealed list.
#pragma once

#include <optional>
#include <unordered_map>

#include "common/net/connection.h"
#include "common/protocol/blend.pb.h"
#include "common/protocol/work.h"
#include "image/composite/compose.h"

namespace dlvr {

constexpr int kMostBands = 16;

// Names one result of a frame.
using PartId = uint64_t;
PartId part_id(const TaskResult& result);

// What a holder reports to the gateway in place of stripes that it has sent to bands' owners. It is shorter than any
// packed stripe.
struct [[gnu::packed]] PartReference {
  uint64_t id : 40;
  uint64_t bands : kMostBands;  // A bit for each that has some of it.
  uint32_t bytes;

  static std::optional<PartReference> from(std::string_view packed);
  std::string to_packed() const;
};

// For each band, those of the stripes that lie in it.
std::vector<std::string> split_by_band(std::string_view packed, const wire::Routes& routes);

// All that a band's pixels are made from. It can be blended on any thread.
struct SealedBand {
  View view;  // Only its size and background.
  int first_stripe = 0, end_stripe = 0;
  std::vector<Layer> layers;
  std::vector<Attachment> owners;  // Of the layers' bytes.

  std::vector<PngBand> blend(const ParallelFor& parallel_for) const;
};

class ScreenBand {
 public:
  // Throws a Fault unless the band is whole bands of a PNG that a request can ask for.
  explicit ScreenBand(const wire::OpenBand& description);

  // Gives false, and keeps nothing, if the part is malformed or the band is full.
  bool add(PartId id, Attachment packed);
  size_t part_count() const { return parts_.size(); }
  // Nothing while any listed part has not come.
  std::optional<SealedBand> seal(const wire::Seal& list) const;

 private:
  SealedBand shape_;
  std::unordered_map<PartId, Attachment> parts_;
  size_t bytes_ = 0;
};

Parcel<wire::BlendedBand> to_wire(const std::vector<PngBand>& bands);
// Throws a Fault unless they are the given rows of a PNG of this width.
std::vector<PngBand> from_wire(const Parcel<wire::BlendedBand>& parcel, int width, int rows);

}  // namespace dlvr
