#include "gateway/sharing/shared_frames.h"

#include <algorithm>

namespace dlvr {

void SharedFrames::ranked(FrameId id, std::string key, std::shared_ptr<const RankedView> ranked_view, Time now) {
  const std::optional<FrameHandle> frame = FrameHandle::of(scheduler_, id);
  if (!is_on_ || !frame || frame->is_outdated()) return scheduler_.ranked(id, std::move(ranked_view), now);
  std::shared_ptr<SharedPicture> recent = recent_.take(key);
  const auto found = audiences_
                         .try_emplace(std::move(key), scheduler_, std::move(ranked_view), frame->timestep(),
                                      std::move(recent), served_)
                         .first;
  found->second.join(id, now);
}

void SharedFrames::note_composing(FrameId frame, const Picture& picture) {
  if (Audience* audience = audience_of(frame)) audience->note_composing(frame, picture);
}

void SharedFrames::composed(FrameId frame, Png png, std::shared_ptr<const PngParts> parts, Time now) {
  Audience* audience = audience_of(frame);
  if (!audience) return scheduler_.composed(frame, std::move(png), now);
  audience->composed(frame, std::move(png), std::move(parts), now);
}

void SharedFrames::tick(Time now) {
  for (auto next = audiences_.begin(); next != audiences_.end();) {
    const auto entry = next++;
    entry->second.tick(now);
    if (!entry->second.is_empty()) continue;
    auto ended = audiences_.extract(entry);
    // The sketches of a drag would push out the pictures that are worth keeping.
    const std::shared_ptr<SharedPicture>& best = ended.mapped().best();
    if (best && !best->given().source.is_sketch) recent_.put(std::move(ended.key()), best, now);
  }
  recent_.drop_old(now);
}

Audience* SharedFrames::audience_of(FrameId frame) {
  const auto found = std::ranges::find_if(audiences_, [&](const auto& entry) { return entry.second.has(frame); });
  return found == audiences_.end() || scheduler_.has_ended(frame) ? nullptr : &found->second;
}

}  // namespace dlvr
