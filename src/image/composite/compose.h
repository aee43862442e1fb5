// Partial images in depth order to a PNG.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/view/stripe.h"
#include "common/view/view.h"
#include "image/composite/png.h"

namespace dlvr {

// Calls job(0) to job(count - 1), perhaps on several threads, and returns when all are done.
using ParallelFor = std::function<void(int count, const std::function<void(int)>& job)>;

// Some stripes of one partial image. Packed stripes outside the mask are ignored.
struct Layer {
  std::string_view packed;
  StripeMask stripes = 0;
};

// Whether `packed` is a run of whole packed stripes that lie inside the image. Quick: it does not unpack pixels.
bool is_well_formed(std::string_view packed, int width, int height);

struct Composite {
  PngParts png;
  double ray_error = 0;   // See RayImage::error_between_rays. It is 0 unless the view has `fewer_rays`.
  double encoding_s = 0;  // What the PNG's bands took on all threads, if timings are on.
};

// Blends well-formed layers, the nearest first, over the view's background, and enlarges its rays to its pixels.
// `manifest_json` is called beside that work.
Composite composite(const View& view, std::span<const Layer> layers, const std::function<std::string()>& manifest_json,
                    const ParallelFor& parallel_for);

inline std::string compose_png(const View& view, std::span<const Layer> layers, std::string_view manifest_json,
                               const ParallelFor& parallel_for) {
  return composite(view, layers, [&] { return std::string(manifest_json); }, parallel_for).png.assemble();
}

}  // namespace dlvr
