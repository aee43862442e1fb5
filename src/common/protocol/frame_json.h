// Requests, manifests and refusals, as the public API spells them.
#pragma once

#include "common/base/fault.h"
#include "common/protocol/frame.h"
#include "common/protocol/json.h"

namespace dlvr {

constexpr int kDefaultLimitMs = 2000;

// Reads and validates a request that is written out in full, as in a manifest. The gateway expands shorthand first.
FrameRequest request_from_json(const Json& json);
Json to_json(const FrameRequest& request);

Camera read_camera(const JsonField& field);
std::vector<TransferPoint> read_points(const JsonField& field);
Json to_json(const Camera& camera);
Json to_json(const Transfer& transfer);

// The inverse of to_json_text(Manifest).
Manifest manifest_from_json(const Json& json);

// The JSON in a frame's maNF chunk. Throws a bad_input Fault unless `png` is a whole frame.
std::string manifest_text_of(std::string_view png);
Manifest manifest_of(std::string_view png);

// {"status": "refused", "reason": ..., "message": ...}
Json refusal_json(const Fault& fault);

// The refusal of a frame that cannot be drawn in time.
struct NoTime : Fault {
  explicit NoTime(int retry_limit_ms);
  int retry_limit_ms;
};

}  // namespace dlvr
