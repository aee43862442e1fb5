#include "render/optics.h"

#include <algorithm>
#include <limits>
#include <span>

#include "render/caster.h"

namespace dlvr {
namespace {

constexpr float kLargest = std::numeric_limits<float>::max();
constexpr float kInfinity = std::numeric_limits<float>::infinity();
// Any more is as opaque, and could overflow.
constexpr double kMaxOpacity = 1e18;

using Points = std::span<const TransferPoint>;

float to_float(double value) { return static_cast<float>(std::clamp<double>(value, -kLargest, kLargest)); }
float next_up(float value) { return std::nextafter(value, kInfinity); }
float next_down(float value) { return std::nextafter(value, -kInfinity); }

float round_up(double value) {
  const float nearest = to_float(value);
  return nearest < value && nearest < kLargest ? next_up(nearest) : nearest;
}

// Calls visit(low, high) for each pair of neighbouring points with an opacity between them.
template <class Visit>
void for_each_slope(Points points, Visit visit) {
  for (size_t n = 1; n < points.size(); ++n) {
    if (points[n - 1].opacity > 0 || points[n].opacity > 0) visit(points[n - 1].value, points[n].value);
  }
}

// Zero, unless measuring values from the thinnest slope resolves the whole function much better.
float choose_centre(Points points) {
  const auto coarseness = [&](double centre, double* worst_at) {
    double worst = 0;
    for_each_slope(points, [&](double low, double high) {
      const double here = std::abs(low - centre) / (high - low);
      if (here > worst) worst = here, *worst_at = low;
    });
    return worst;
  };
  double thinnest = 0, unused = 0;
  const double plain = coarseness(0, &thinnest);
  return plain > 100 && coarseness(thinnest, &unused) < plain / 4 ? to_float(thinnest) : 0;
}

// 1, unless all opacities are larger or all are smaller: then the nearest, so that they fit a float.
double choose_opacity_unit(Points points) {
  double least = std::numeric_limits<double>::infinity(), most = 0;
  for (const TransferPoint& point : points) {
    if (point.opacity > 0) least = std::min(least, point.opacity), most = std::max(most, point.opacity);
  }
  return most > 0 ? std::clamp(1.0, least, most) : 1;
}

// The transfer function in double precision, over values that are measured from the centre.
class Curve {
 public:
  Curve(const Transfer& transfer, double centre, double opacity_unit)
      : points_(transfer.points), logarithmic_(transfer.scale == Scale::log), centre_(centre) {
    for (TransferPoint& point : points_) {
      point.value -= centre;
      point.opacity = std::min(point.opacity / opacity_unit, kMaxOpacity);
    }
  }

  // Where pieces meet: at the first float from each point on, and within wide logarithmic slopes. A point of a slope
  // that is only a few floats wide also gets the float before it.
  std::vector<float> cuts() const {
    std::vector<float> cuts{-kLargest, kLargest};
    for (const TransferPoint& point : points_) cuts.push_back(round_up(point.value));
    for_each_slope(points_, [&](double low, double high) {
      if (high - low < 1e-4 * std::abs(low) || high - low < 1e-40) {
        cuts.insert(cuts.end(), {-round_up(-low), -round_up(-high)});
      }
      if (!logarithmic_) return;
      const double width = log_ratio(low, high), parts = std::ceil(width / std::log(kMaxPieceRatio));
      for (int n = 1; n < parts; ++n) {
        cuts.push_back(round_up(std::exp(std::log(low + centre_) + width * n / parts) - centre_));
      }
    });
    std::ranges::sort(cuts);
    cuts.erase(std::unique(cuts.begin(), cuts.end()), cuts.end());
    return cuts;
  }

  OpticsPiece piece(float start, float end) const {
    const size_t next = next_point(start);
    if (next_up(start) == end && next < points_.size() && points_[next].value < end) return sliver(start, end);
    TransferPoint near = on_slope(next, start), far = on_slope(next, end);
    const bool inner = next > 0 && next < points_.size();
    if (far.opacity < near.opacity || next == 0) std::swap(near, far);
    OpticsPiece piece{.start = start, .end = end, .anchor = static_cast<float>(near.value)};
    piece.logarithmic = logarithmic_ && inner && near.value + centre_ > 0 && far.value + centre_ > 0;
    double far_x = 1;
    if (piece.logarithmic) {
      piece.scale = to_float(near.value + centre_);
      far_x = log_ratio(near.value, far.value);
    } else if (inner) {
      piece.scale = to_float(1 / (far.value - near.value));
    }
    piece.opacity = near.opacity;
    piece.most_opacity = std::max(near.opacity, far.opacity);
    piece.opacity_slope = to_float((far.opacity - near.opacity) / far_x);
    for (int c = 0; c < 3; ++c) {
      piece.colour[c] = near.colour[c];
      piece.colour_slope[c] = to_float((far.colour[c] - near.colour[c]) / far_x);
    }
    return piece;
  }

 private:
  size_t next_point(double value) const {
    return std::ranges::upper_bound(points_, value, {}, &TransferPoint::value) - points_.begin();
  }

  double log_ratio(double from, double to) const {
    const double growth = (to - from) / (from + centre_);
    return std::abs(growth) < 0.5 ? std::log1p(growth) : std::log(to + centre_) - std::log(from + centre_);
  }

  // The slope that ends at point `next`, carried on to `value`.
  TransferPoint on_slope(size_t next, double value) const {
    const TransferPoint &a = points_[std::max<size_t>(next, 1) - 1], &b = points_[std::min(next, points_.size() - 1)];
    TransferPoint point = a;
    point.value = value;
    if (a.value == b.value) return point;
    const double t = logarithmic_ ? log_ratio(a.value, value) / log_ratio(a.value, b.value)
                                  : (value / 2 - a.value / 2) / (b.value / 2 - a.value / 2);
    point.opacity = a.opacity * (1 - t) + b.opacity * t;
    for (int c = 0; c < 3; ++c) point.colour[c] += t * (b.colour[c] - a.colour[c]);
    return point;
  }

  // The gap between two neighbouring floats, with points in it. A step either rests at its start (x = 0) or crosses
  // all of it (x = 1/2 on average), so one slope can be right for both.
  OpticsPiece sliver(float start, float end) const {
    double opacity = 0;
    Rgb light{};
    for (double from = start, to = 0; from < end; from = to) {
      const size_t next = next_point(from);
      to = next < points_.size() ? std::min<double>(points_[next].value, end) : end;
      for (const double node : {0.21132486540518713, 0.7886751345948129}) {  // Gauss's two-point rule.
        const TransferPoint point = on_slope(next, from + node * (to - from));
        const double share = point.opacity * (to - from) / (2.0 * (end - start));
        opacity += share;
        for (int c = 0; c < 3; ++c) light[c] += share * point.colour[c];
      }
    }
    OpticsPiece piece{.start = start, .end = end, .anchor = start, .scale = to_float(1.0 / (end - start))};
    piece.opacity = on_slope(next_point(start), start).opacity;
    piece.opacity_slope = 2 * (opacity - piece.opacity);
    piece.most_opacity = std::max<float>(opacity, piece.opacity);
    for (int c = 0; c < 3 && opacity > 0; ++c) piece.colour[c] = light[c] / opacity;
    return piece;
  }

  std::vector<TransferPoint> points_;
  bool logarithmic_;
  double centre_;
};

// Up to this ratio between a flank's ends, a cubic follows the logarithm to within 0.03%.
constexpr double kMaxFlankRatio = 1.45;

std::optional<Shell::Flank> as_flank(const OpticsPiece& piece) {
  if (piece.colour_slope != std::array<float, 3>{}) return {};
  Shell::Flank flank{piece.anchor, {piece.opacity}};
  if (!piece.logarithmic) {
    flank.terms[1] = piece.opacity_slope * piece.scale;
    return flank;
  }
  const double unit = 1.0 / piece.scale;
  const double growth = ((piece.anchor == piece.start ? piece.end : piece.start) - double{piece.anchor}) * unit;
  if (std::abs(std::log1p(growth)) > std::log(kMaxFlankRatio)) return {};
  // Newton's parabola through ln(1 + g) / g at Chebyshev's nodes.
  const std::array<double, 3> g{0.067 * growth, 0.5 * growth, 0.933 * growth};
  const auto at = [&](int n) { return std::log1p(g[n]) / g[n]; };
  const double slope = (at(1) - at(0)) / (g[1] - g[0]),
               bend = ((at(2) - at(1)) / (g[2] - g[1]) - slope) / (g[2] - g[0]);
  flank.terms[1] = piece.opacity_slope * unit * (at(0) - slope * g[0] + bend * g[0] * g[1]);
  flank.terms[2] = piece.opacity_slope * unit * unit * (slope - bend * (g[0] + g[1]));
  flank.terms[3] = piece.opacity_slope * unit * unit * unit * bend;
  return flank;
}

std::optional<Shell> as_shell(const OpticsPiece& first, const OpticsPiece& second) {
  if (first.end != second.start || first.colour != second.colour) return {};
  if (first.anchor != first.start || second.anchor != second.end) return {};
  // The cubes of other widths might not fit a float.
  const auto fits = [](const OpticsPiece& piece) {
    return piece.end - piece.start > 1e-6f && piece.end - piece.start < 1e6f;
  };
  if (!fits(first) || !fits(second)) return {};
  const auto rising = as_flank(first), falling = as_flank(second);
  if (!rising || !falling) return {};
  return Shell{{first.tinted.low, second.tinted.high},
               first.end,
               std::max(first.most_opacity, second.most_opacity),
               *rising,
               *falling,
               first.colour};
}

template <class Part>
std::span<const Part> parts_within(const std::vector<Part>& parts, const ValueRange& values, float& most_opacity) {
  const auto first =
      std::ranges::partition_point(parts, [&](const Part& part) { return part.tinted.high < values.low; });
  auto end = first;
  for (; end != parts.end() && end->tinted.low <= values.high; ++end)
    most_opacity = std::max(most_opacity, end->most_opacity);
  return {first, end};
}

}  // namespace

Optics::Optics(const Transfer& transfer) : centre(choose_centre(transfer.points)) {
  const double opacity_unit = choose_opacity_unit(transfer.points);
  depth_per_length = opacity_unit / transfer.unit_length;
  const Curve curve(transfer, centre, opacity_unit);
  const std::vector<float> cuts = curve.cuts();
  for (size_t n = 1; n < cuts.size(); ++n) {
    OpticsPiece piece = curve.piece(cuts[n - 1], cuts[n]);
    if (piece.opacity == 0 && piece.opacity_slope == 0) continue;
    // Empty space often holds exactly the value at which opacity starts to rise.
    const bool starts_clear = piece.anchor == piece.start && piece.opacity == 0;
    if (piece.end == kLargest) piece.end = kInfinity;
    piece.tinted = {starts_clear ? next_up(piece.start) : piece.start, next_down(piece.end)};
    add(piece);
  }
}

void Optics::add(const OpticsPiece& piece) {
  if (!tinted.empty() && next_up(tinted.back().high) == piece.start) {
    tinted.back().high = piece.tinted.high;
  } else {
    tinted.push_back(piece.tinted);
  }
  if (const auto shell = pieces_.empty() ? std::nullopt : as_shell(pieces_.back(), piece)) {
    pieces_.pop_back();
    shells_.push_back(*shell);
  } else {
    pieces_.push_back(piece);
  }
}

Palette Optics::palette(const ValueRange& voxels) const {
  const ValueRange values{voxels.low - centre, voxels.high - centre};
  Palette palette;
  palette.pieces = parts_within(pieces_, values, palette.most_opacity);
  palette.shells = parts_within(shells_, values, palette.most_opacity);
  return palette;
}

bool Optics::tints(const ValueRange& voxels) const {
  const ValueRange values{voxels.low - centre, voxels.high - centre};
  return std::ranges::any_of(tinted, [&](const ValueRange& range) { return range.meets(values); });
}

std::shared_ptr<const Optics> make_optics(const Transfer& transfer) { return std::make_shared<Optics>(transfer); }

}  // namespace dlvr
