#include "tools/verify/frame_check.h"

#include "common/protocol/frame_json.h"

namespace dlvr {

std::optional<CheckedFrame> check_frame(std::string_view png, const FrameContext& context, const PictureCheck& picture,
                                        Violations& found) {
  const size_t found_before = found.size();
  CheckedFrame frame;
  try {
    frame = {manifest_of(png), decode_png(png)};
  } catch (const Fault& fault) {
    found.push_back({"frame.unreadable", fault.what()});
    return std::nullopt;
  }
  const bool is_rightly_smaller = context.request.allow_smaller && frame.image.size() == frame.manifest.rays();
  if (frame.image.size() != context.request.view.pixels() && !is_rightly_smaller) {
    found.push_back({"picture.size", "the picture does not have a size that was asked for"});
  }
  if (frame.image.alpha.empty() == context.request.view.transparent)
    found.push_back({"picture.alpha", "the picture must have alpha just if it was asked to be transparent"});
  check_echo(frame.manifest, context.request, found);
  check_listing(frame.manifest, picture.tree().leaf_count(), found);
  if (found.size() > found_before) return std::nullopt;
  check_parts(frame.manifest, picture.tree(), found);
  check_bits(frame.manifest, found);
  check_rays(frame.manifest, found);
  check_events(frame.manifest, context.holders, context.age_ms, found);
  frame.excused = check_order_rule(frame.manifest, found, context.holders);
  picture.check(frame.image, frame.manifest, context.checked_pixels, found);
  return frame;
}

}  // namespace dlvr
