// Lets equal requests share their pictures. It stands between a scheduler and its host, which passes rankings and PNGs
// through it. It does no I/O and reads no clock. See docs/internals/caches.md.
#pragma once

#include "gateway/sharing/audience.h"
#include "gateway/sharing/recent_pictures.h"

namespace dlvr {

class SharedFrames {
 public:
  // With no bytes for recent pictures, nothing is shared at all.
  SharedFrames(Scheduler& scheduler, size_t recent_bytes)
      : scheduler_(scheduler), is_on_(recent_bytes > 0), recent_(recent_bytes) {}

  // In place of the scheduler's own. `key` is the request's sharing_key.
  void ranked(FrameId frame, std::string key, std::shared_ptr<const RankedView> ranked_view, Time now);
  void composed(FrameId frame, Png png, std::shared_ptr<const PngParts> parts, Time now);

  // The scheduler has asked for this PNG.
  void note_composing(FrameId frame, const Picture& picture);
  // After the scheduler's.
  void tick(Time now);

  // How many frames have taken another's picture.
  size_t served() const { return served_; }
  size_t recent_bytes() const { return recent_.bytes(); }

 private:
  // Null for a frame that has ended, or shares nothing.
  Audience* audience_of(FrameId frame);

  Scheduler& scheduler_;
  const bool is_on_;
  RecentPictures recent_;  // A view's picture is here only while it has no audience.
  std::unordered_map<std::string, Audience> audiences_;
  size_t served_ = 0;
};

}  // namespace dlvr
