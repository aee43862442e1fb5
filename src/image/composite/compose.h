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

// Blends well-formed layers, the nearest first, over the view's background, and enlarges its rays to its pixels.
// Returns an 8-bit RGB PNG that carries `manifest_json`, compressed, in its maNF chunk.
std::string compose_png(const View& view, std::span<const Layer> layers, std::string_view manifest_json,
                        const ParallelFor& parallel_for);

}  // namespace dlvr
