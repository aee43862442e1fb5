// Any text gives a Fault, or a request that reads back as the same view once it is written out in full.
#include "common/base/check.h"
#include "common/protocol/frame_json.h"
#include "gateway/look/shorthand.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  const Geometry geometry{{64, 32, 16}, 16};
  const Quantile quantiles[] = {[](double share) { return share; }, [](double) { return 0; },
                                [](double share) { return std::sinh(170 * (share - 0.5)); }};
  Expansion expansion;
  try {
    const std::string_view text(reinterpret_cast<const char*>(data), size);
    expansion = expand(parse_json(text, "it"), geometry, quantiles[size % std::size(quantiles)]);
  } catch (const Fault&) {
    return 0;
  }
  const Json in_full = parse_json(dump(to_json(expansion.request)), "it");
  DLVR_CHECK(expand(in_full, {}, {}).request.view == expansion.request.view);
  return 0;
}
