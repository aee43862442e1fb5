// One frame whose finer parts go to the owners of bands of its screen. The scheduler hears of a result once every owner
// has its share, so whatever it puts into a picture can be sealed. The gateway takes over a band whose owner fails it.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/net/fleet.h"
#include "gateway/schedule/picture.h"
#include "image/bands/screen_band.h"

namespace dlvr {

class BlendedFrame {
 public:
  using Results = std::vector<std::pair<HolderId, TaskResult>>;

  // The bands share the view's expected bytes evenly. Parts are kept for `keep`.
  BlendedFrame(Fleet& fleet, FrameId frame, const View& view, const Ranking& ranking, std::span<const HolderId> owners,
               double expected_bytes, Duration keep);
  ~BlendedFrame();
  BlendedFrame(const BlendedFrame&) = delete;

  uint64_t key() const { return routes_.key(); }
  size_t band_count() const { return bands_.size(); }
  // None for the gateway itself.
  std::optional<HolderId> owner(size_t band) const { return bands_[band].owner; }
  int rows(size_t band) const;

  // Call it before the order is sent.
  void route(HolderId holder, const Order& order);

  // Each gives the results that the scheduler may now have.
  Results take_result(HolderId holder, TaskResult result);
  Results take_receipts(HolderId blender, const wire::BandReceipts& receipts);
  Results take_part(const wire::BandPart& part, Attachment packed);

  // Asks the holders for the band's parts again.
  void take_over(size_t band);

  // Gives the band's list for this picture, and sends its owner the parts that only the gateway has.
  wire::Seal list_for(const Picture& picture, size_t band);
  // Of a band that has been taken over, once all of its parts have come.
  std::optional<SealedBand> seal_here(size_t band, const wire::Seal& list) const;

 private:
  struct Band {
    std::optional<HolderId> owner;
    wire::OpenBand description;
    ScreenBand here;                  // The parts that came to the gateway.
    std::set<PartId> arrived;         // At any owner that it has had.
    std::set<PartId> passed_on;       // To its first owner, by the gateway.
    std::set<HolderId> contributors;  // Those with tasks that reach into it.
  };

  // A part that came straight to the gateway.
  struct OwnPart {
    PartId id = 0;
    std::vector<Attachment> by_band;
  };

  void send(HolderId holder, const Protobuf& message, Attachment attachment = {}) const;
  bool has_arrived(const TaskResult& result) const;
  void release(TaskId task, Results& results);
  const OwnPart& own_part(const PackedPart& part);

  Fleet& fleet_;
  wire::Routes routes_;
  std::vector<Band> bands_;
  std::vector<HolderId> first_owners_;
  std::map<TaskId, std::deque<std::pair<HolderId, TaskResult>>> waiting_;  // In the order that they came.
  std::map<std::shared_ptr<const std::string>, OwnPart> own_parts_;
};

}  // namespace dlvr
