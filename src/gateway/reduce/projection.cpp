#include "gateway/reduce/projection.h"

#include <openssl/evp.h>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

// In voxels. Parts are aligned, so no block lies in two.
constexpr int kPartSide = 1024;

IndexBox parts_of(const wire::Reduction& whole) {
  IndexBox parts = face_of(box_of(whole).voxels, whole.columns().along());
  for (int axis = 0; axis < 3; ++axis) {
    parts.low[axis] /= kPartSide;
    parts.high[axis] = (parts.high[axis] + kPartSide - 1) / kPartSide;
  }
  return parts;
}

// For the picture's rows, and for its columns.
template <class Get>
Json by_side(const wire::Reduction& reduction, Get get) {
  const int along = reduction.columns().along();
  return Json::array({get(along == 2 ? 1 : 2), get(along == 0 ? 1 : 0)});
}

Json shape_of(const wire::Reduction& reduction) {
  return by_side(reduction, [&](int axis) { return reduction.high(axis) - reduction.low(axis); });
}

}  // namespace

size_t part_count(const wire::Reduction& whole) { return parts_of(whole).count(); }

wire::Reduction part_of(const wire::Reduction& whole, size_t number) {
  const Index3 at = parts_of(whole).at(static_cast<int64_t>(number));
  wire::Reduction part = whole;
  for (int axis = 0; axis < 3; ++axis) {
    if (axis == whole.columns().along()) continue;
    part.set_low(axis, std::max(whole.low(axis), at[axis] * kPartSide));
    part.set_high(axis, std::min(whole.high(axis), (at[axis] + 1) * kPartSide));
  }
  return part;
}

std::string part_line(const wire::Reduction& whole, const wire::Reduction& part, const ColumnTotals& totals,
                      uint32_t timestep) {
  const Json head = {{"status", "part"},
                     {"timestep", timestep},
                     {"shape", shape_of(whole)},
                     {"first", by_side(whole, [&](int axis) { return part.low(axis) - whole.low(axis); })},
                     {"size", shape_of(part)}};
  std::string line = dump(head);
  line.replace(line.size() - 1, 1, R"(,"values":")");
  const std::vector<double> values = totals.values();
  const size_t start = line.size(), bytes = sizeof(double) * values.size();
  line.reserve(start + bytes / 3 * 4 + 8);
  line.resize(start + (bytes + 2) / 3 * 4);
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(&line[start]), reinterpret_cast<const unsigned char*>(values.data()),
                  static_cast<int>(bytes));
  line += "\"}\n";
  return line;
}

Json projection_json(const wire::Reduction& whole) {
  const Box bounds = box_of(whole).bounds(from_wire(whole.geometry()));
  return {
      {"level", whole.level()}, {"shape", shape_of(whole)}, {"min", to_json(bounds.min)}, {"max", to_json(bounds.max)}};
}

}  // namespace dlvr
