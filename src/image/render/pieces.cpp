#include "image/render/pieces.h"

#include <algorithm>
#include <limits>

#include "image/rounding/sensitivity.h"

namespace dlvr {
namespace {

constexpr float kLargest = std::numeric_limits<float>::max();
constexpr float kInfinity = std::numeric_limits<float>::infinity();

float next_up(float value) { return std::nextafter(value, kInfinity); }
float next_down(float value) { return std::nextafter(value, -kInfinity); }

float round_up(double value) {
  const float nearest = to_float(value);
  return nearest < value && nearest < kLargest ? next_up(nearest) : nearest;
}

bool has_pieces(const Curve& curve, size_t next) {
  return !curve.is_clear(next) && fits_floats(curve.point_before(next), curve.point_after(next), curve.scale);
}

// Where pieces meet: at the first float from each point on, and within wide logarithmic slopes.
std::vector<float> find_cuts(const Curve& curve, double centre) {
  std::vector<float> cuts{-kLargest, kLargest};
  for (size_t next = 0; next < curve.points.size(); ++next) {
    const double low = curve.point_before(next).value, high = curve.points[next].value;
    cuts.push_back(round_up(high - centre));
    if (curve.scale != Scale::log || !has_pieces(curve, next)) continue;
    const double width = log_ratio(low, high), parts = std::ceil(width / std::log(kMaxPieceRatio));
    for (int n = 1; n < parts; ++n) cuts.push_back(round_up(low * std::exp(width * n / parts) - centre));
  }
  std::ranges::sort(cuts);
  cuts.erase(std::unique(cuts.begin(), cuts.end()), cuts.end());
  return cuts;
}

OpticsPiece make_piece(const Curve& curve, double centre, float start, float end) {
  const size_t next = curve.next_point(centre + start), count = curve.points.size();
  TransferPoint near = curve.on_slope(next, centre + start), far = curve.on_slope(next, centre + end);
  const bool is_anchored_at_end = far.opacity < near.opacity || next == 0;
  if (is_anchored_at_end) std::swap(near, far);
  const bool sloped = next > 0 && next < count && (near.opacity != far.opacity || near.colour != far.colour);
  OpticsPiece piece{.start = start,
                    .end = end,
                    .anchor = is_anchored_at_end ? end : start,
                    .logarithmic = sloped && curve.scale == Scale::log};
  if (sloped) piece.scale = to_float(piece.logarithmic ? near.value : 1 / (far.value - near.value));
  const double far_x = piece.logarithmic ? log_ratio(near.value, far.value) : 1;
  piece.opacity = near.opacity;
  piece.most_opacity = far.opacity;
  piece.opacity_slope = to_float((far.opacity - near.opacity) / far_x);
  for (int c = 0; c < 3; ++c) {
    piece.colour[c] = near.colour[c];
    piece.colour_slope[c] = to_float((far.colour[c] - near.colour[c]) / far_x);
  }
  return piece;
}

// Past the anchor a piece goes on while it stays on its slope and keeps half its opacity.
ValueRange covered_by(const OpticsPiece& piece, const Curve& curve, double centre) {
  ValueRange covered = piece.tinted;
  if (!piece.logarithmic) return covered;
  const size_t next = curve.next_point(centre + piece.start);
  const bool downward = piece.anchor == piece.start;
  const double room = std::abs(log_ratio(centre + piece.anchor, curve.points[next - downward].value));
  const double x =
      std::min({room, std::log(kMaxPieceRatio), std::abs(double{piece.opacity} / piece.opacity_slope)}) / 2;
  if (x > 0.1) (downward ? covered.low : covered.high) = to_float(piece.scale * std::exp(downward ? -x : x) - centre);
  return covered;
}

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

}  // namespace

std::vector<OpticsPiece> cut_into_pieces(const Curve& curve, double centre) {
  const std::vector<float> cuts = find_cuts(curve, centre);
  std::vector<OpticsPiece> pieces;
  for (size_t n = 1; n < cuts.size(); ++n) {
    if (!has_pieces(curve, curve.next_point(centre + cuts[n - 1]))) continue;
    OpticsPiece piece = make_piece(curve, centre, cuts[n - 1], cuts[n]);
    if (piece.most_opacity <= 0) continue;
    // Empty space often holds exactly the value at which opacity starts to rise.
    const bool starts_clear = piece.anchor == piece.start && piece.opacity == 0;
    if (piece.end == kLargest) piece.end = kInfinity;
    piece.tinted = {starts_clear ? next_up(piece.start) : piece.start, next_down(piece.end)};
    piece.covered = covered_by(piece, curve, centre);
    pieces.push_back(piece);
  }
  return pieces;
}

std::optional<Shell> as_shell(const OpticsPiece& first, const OpticsPiece& second) {
  if (first.end != second.start || first.colour != second.colour) return {};
  if (first.anchor != first.start || second.anchor != second.end) return {};
  // The cubes of other widths might not fit a float.
  const auto fits = [](const OpticsPiece& piece) {
    return piece.end - piece.start > 1e-6f && piece.end - piece.start < 1e6f;
  };
  if (!fits(first) || !fits(second)) return {};
  // Near zero a step can be so narrow that its width times an opacity underflows.
  if (first.start < 1e-6f && second.end > -1e-6f) return {};
  const auto rising = as_flank(first), falling = as_flank(second);
  if (!rising || !falling) return {};
  return Shell{{first.tinted.low, second.tinted.high},
               first.end,
               std::max(first.most_opacity, second.most_opacity),
               *rising,
               *falling,
               first.colour};
}

}  // namespace dlvr
