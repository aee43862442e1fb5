// One frame's picture, as the frames of equal requests can have it.
#pragma once

#include "gateway/schedule/frame_handle.h"
#include "image/composite/png.h"

namespace dlvr {

// Requests with equal keys ask for the same picture of the same voxels. The key is all that a manifest says of its
// request but the limit and the shorthand, so it covers every key that requests will ever have.
std::string sharing_key(FrameRequest request);

// About when a frame can be drawn, given its limit and its client's link.
struct DrawingSpan {
  explicit DrawingSpan(const FrameHandle& frame);

  // Whether what a frame draws in this span is about as good as what it would in the other, and in time for that.
  bool stands_in_for(const DrawingSpan& other) const;
  Duration length() const { return end - from; }

  Time from, end;
};

class SharedPicture {
 public:
  // Hands the PNG to its own frame.
  SharedPicture(FrameHandle frame, Picture picture, Png png, std::shared_ptr<const PngParts> parts, Time now);

  const GivenPicture& given() const { return given_; }
  size_t bytes() const { return bytes_; }
  // Events are true only for requests that had arrived when they happened.
  bool is_lasting() const { return given_.picture.manifest.events.empty() && !given_.picture.has_holes; }
  bool is_better_than(const SharedPicture& other, const Planner& planner) const;

  // With that frame's own manifest. Nothing if too few of the events would be true in it. `joined` is since when the
  // picture was drawn for that frame too, if it was.
  std::optional<Png> png_for(const FrameHandle& frame, Time joined);

 private:
  std::optional<std::vector<Event>> events_for(const FrameHandle& frame, Time joined) const;

  const Time arrived_;
  std::shared_ptr<const PngParts> parts_;
  const size_t bytes_;
  GivenPicture given_;
  bool names_its_request_ = true;  // The manifest in `parts_`, until another frame first needs it.
};

}  // namespace dlvr
