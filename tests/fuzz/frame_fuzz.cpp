// A saved frame, or its manifest's text, gives a Fault or a manifest with a score and a level for each block.
#include "common/base/check.h"
#include "common/protocol/frame_json.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  try {
    const Manifest manifest = bytes.starts_with('{') ? manifest_from_json(parse_json(bytes, "it")) : manifest_of(bytes);
    DLVR_CHECK(manifest.levels.size() == manifest.ids.size() && manifest.scores.size() == manifest.ids.size());
  } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }
  return 0;
}
