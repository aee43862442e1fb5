#include "gateway/reduce/projection.h"

#include <openssl/evp.h>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

// Parts are aligned, so along an axis no block lies in two.
IndexBox parts_of(const wire::Reduction& whole) {
  IndexBox parts = picture_of(whole);
  for (int axis = 0; axis < 3; ++axis) {
    parts.low[axis] /= kPartSide;
    parts.high[axis] = (parts.high[axis] + kPartSide - 1) / kPartSide;
  }
  return parts;
}

// For the picture's rows, and for its columns.
template <class Get>
Json by_side(const wire::Reduction& reduction, Get get) {
  const int along = reduction.columns().has_plane() ? 2 : reduction.columns().along();
  return Json::array({get(along == 2 ? 1 : 2), get(along == 0 ? 1 : 0)});
}

Json shape_of(const wire::Reduction& reduction) {
  return by_side(reduction, [&](int axis) { return picture_of(reduction).size(axis); });
}

Json plane_json(const wire::PicturePlane& plane) {
  const auto list = [](const auto& numbers) { return std::vector(numbers.begin(), numbers.end()); };
  return {{"centre", list(plane.centre())},
          {"axis", list(plane.normal())},
          {"right", list(plane.sides(0).direction())},
          {"up", list(plane.sides(1).direction())},
          {"width", {plane.sides(0).length(), plane.sides(1).length()}}};
}

}  // namespace

size_t part_count(const wire::Reduction& whole) { return parts_of(whole).count(); }

wire::Reduction part_of(const wire::Reduction& whole, size_t number) {
  const Index3 at = parts_of(whole).at(static_cast<int64_t>(number));
  const IndexBox picture = picture_of(whole);
  wire::Reduction part = whole;
  for (int axis = 0; axis < (whole.columns().has_plane() ? 2 : 3); ++axis) {
    const int32_t low = std::max(picture.low[axis], at[axis] * kPartSide),
                  high = std::min(picture.high[axis], (at[axis] + 1) * kPartSide);
    if (whole.columns().has_plane()) {
      wire::PicturePlane::Side& side = *part.mutable_columns()->mutable_plane()->mutable_sides(axis);
      side.set_low(low);
      side.set_high(high);
    } else if (axis != whole.columns().along()) {
      frame_columns(part, axis, low, high);
    }
  }
  return part;
}

std::string part_line(const wire::Reduction& whole, const wire::Reduction& part, const ColumnTotals& totals,
                      uint32_t timestep, bool is_binary) {
  Json head = {
      {"status", "part"},
      {"timestep", timestep},
      {"shape", shape_of(whole)},
      {"first", by_side(whole, [&](int axis) { return picture_of(part).low[axis] - picture_of(whole).low[axis]; })},
      {"size", shape_of(part)}};
  const std::vector<double> values = totals.values();
  const size_t bytes = sizeof(double) * values.size();
  if (is_binary) {
    head["bytes"] = bytes;
    return std::move((dump(head) + '\n').append(reinterpret_cast<const char*>(values.data()), bytes));
  }
  std::string line = dump(head);
  line.replace(line.size() - 1, 1, R"(,"values":")");
  const size_t start = line.size();
  line.reserve(start + bytes / 3 * 4 + 8);
  line.resize(start + (bytes + 2) / 3 * 4);
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(&line[start]), reinterpret_cast<const unsigned char*>(values.data()),
                  static_cast<int>(bytes));
  line += "\"}\n";
  return line;
}

Json projection_json(const wire::Reduction& whole) {
  const int tier = whole.columns().tier();
  Box bounds = bounds_of(whole);
  for (int axis = 0; axis < 3 && !whole.columns().has_plane(); ++axis) {
    if (axis != whole.columns().along())
      bounds.max[axis] = box_of(whole, tier).bounds(geometry_of(whole, tier)).max[axis];
  }
  Json json = {{"level", whole.level()},
               {"tier", tier},
               {"shape", shape_of(whole)},
               {"min", to_json(bounds.min)},
               {"max", to_json(bounds.max)}};
  if (whole.columns().has_plane()) json["plane"] = plane_json(whole.columns().plane());
  return json;
}

}  // namespace dlvr
