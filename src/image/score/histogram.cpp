#include "image/score/histogram.h"

#include <algorithm>
#include <numeric>

#include "common/base/check.h"
#include "image/score/outliers.h"

namespace dlvr {
namespace {

constexpr size_t kSampledBlocks = 256;
// Leaves that together fill less of the volume are left out of the shares by volume.
constexpr double kNegligibleVolume = 1e-4;

void sort_apart(std::vector<double>& edges) {
  std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
}

// 0 stands for none.
double lesser_positive(double a, double b) { return a > 0 && b > 0 ? std::min(a, b) : std::max({a, b, 0.0}); }

struct Band {
  double voxels, low, high;
  float knee = 0;  // Its block's, if it is vast.
};

// All that is known of a vast band's voxels is their median magnitude. The larger half are taken to fill their decades
// alike.
std::vector<Band> parts_of(const Band& vast) {
  const auto inside = [&](double value) { return std::clamp(value, vast.low, vast.high); };
  const double reach = std::max(-vast.low, vast.high), knee = std::min<double>(vast.knee, reach);
  if (!(knee > 0)) return {vast};
  const double growth = std::pow(reach / knee, 1.0 / kBands);
  std::vector<Band> parts;
  double near = knee;
  for (int n = 0; n < kBands; ++n, near *= growth) {
    if (near < vast.high) parts.push_back({0, inside(near), inside(near * growth)});
    if (-near > vast.low) parts.push_back({0, inside(-near * growth), inside(-near)});
  }
  for (Band& part : parts) part.voxels = vast.voxels / 2 / static_cast<double>(parts.size());
  parts.push_back({parts.empty() ? vast.voxels : vast.voxels / 2, inside(-knee), inside(knee)});
  return parts;
}

// The bands of some blocks give edges that are close together where values are common, at any magnitude.
std::vector<double> choose_edges(std::span<const Summary> summaries) {
  struct Filled {
    UsualRange usual;
    const Summary* summary;
  };
  std::vector<Filled> filled;
  std::vector<double> edges{INFINITY, INFINITY, -INFINITY};  // The least value, the least usual one, and the greatest.
  for (const Summary& summary : summaries) {
    if (!summary.has_data()) continue;
    const UsualRange usual = filled.emplace_back(Filled{usual_range_of(summary), &summary}).usual;
    edges = {std::min<double>(edges[0], summary.min), std::min(edges[1], usual.low),
             std::max<double>(edges[2], summary.max)};
  }
  if (filled.empty()) return {0};
  if (edges[0] < 0 && edges[2] > 0) edges.push_back(0);
  std::ranges::sort(filled, {}, [](const Filled& block) { return std::pair(block.usual.high, block.usual.low); });
  const size_t samples = std::min(filled.size(), kSampledBlocks);
  for (size_t n = 1; n <= samples; ++n) {
    const auto& [usual, summary] = filled[n * filled.size() / samples - 1];
    std::ranges::copy(band_edges(*summary), std::back_inserter(edges));
    edges.insert(edges.end(), {usual.low, usual.high});
    if (!is_knee_raised(*summary)) continue;
    for (const Band& part : parts_of({0, usual.low, usual.high, summary->knee})) edges.push_back(part.high);
  }
  sort_apart(edges);
  return edges;
}

// Probes sample between voxels, so they miss the extremes of rough data. But a cell that straddles an edge has a voxel
// on either side, and that gives each side a least share: what scattered voxels would need, to reach so many cells.
std::array<double, kBands> weights_of(const Summary& summary) {
  constexpr double kVoxelsInCell = (kVoxelsPerCell + 1) * (kVoxelsPerCell + 1) * (kVoxelsPerCell + 1);
  static const auto kLeastShares = [] {
    std::array<double, 256> shares{};
    std::ranges::transform(kLogByteValues, shares.begin(),
                           [](double cells) { return -std::log1p(-std::min(cells, 0.97)) / kVoxelsInCell; });
    return shares;
  }();
  const auto least_beyond = [&](int edge) { return kLeastShares[static_cast<uint8_t>(summary.straddling[0][edge])]; };
  std::array<double, kBands> weights{};
  // Where the probes met no data at all, the bands count alike.
  std::ranges::transform(summary.share, weights.begin(), [](LogByte share) { return from_log_byte(share) + 1e-12; });
  const double total = std::reduce(weights.begin(), weights.end());
  double below = 0, above = 0;
  for (int low = 0, high = kBands - 1; high > 0; ++low, --high) {
    below += weights[low] = std::max(weights[low], total * least_beyond(low + 1) - below);
    above += weights[high] = std::max(weights[high], total * least_beyond(high) - above);
  }
  return weights;
}

// A block's bands, cut at the ends of its usual range. Those beyond it get no more voxels than are there, the
// outermost first: probes smear an outlier towards the rest.
void cut_into_bands(const Summary& summary, double voxels, std::vector<Band>& bands) {
  const auto [low, high, share_outside] = usual_range_of(summary);
  const auto edges = band_edges(summary);
  const auto is_outside = [&](int band) { return edges[band] > high || edges[band + 1] < low; };
  const auto weights = weights_of(summary);
  double inside = 0, under = 0, over = 0;
  for (int band = 0; band < kBands; ++band) {
    (!is_outside(band) ? inside : edges[band] < low ? under : over) += weights[band];
  }
  const double total = inside + under + over, share_far = std::min((under + over) / total, share_outside);
  bands.clear();
  for (int band = 0; band < kBands; ++band) {
    if (is_outside(band)) continue;
    bands.push_back({voxels * (1 - share_outside) * weights[band] / inside, std::max(edges[band], low),
                     std::min(edges[band + 1], high)});
  }
  const auto fill_inwards = [&](int band, int step, double side) {
    for (double left = side > 0 ? share_far * side / (under + over) : 0; left > 0 && is_outside(band); band += step) {
      const double share = std::min(left, weights[band] / total);
      bands.push_back({voxels * share, edges[band], edges[band + 1]});
      left -= share;
    }
  };
  fill_inwards(0, 1, under);
  fill_inwards(kBands - 1, -1, over);
  // The other outliers lie in the bands that were cut, or else the probes have missed them.
  const double near = voxels * (share_outside - share_far),
               next = high == summary.max ? high : *std::ranges::upper_bound(edges, high);
  const double previous = low == summary.min ? low : std::ranges::lower_bound(edges, low)[-1];
  const double above = low == summary.min ? 1 : high == summary.max ? 0 : 0.5;
  if (near > 0) bands.insert(bands.end(), {{near * (1 - above), previous, low}, {near * above, high, next}});
}

// Spreads a band's voxels evenly. counts[n] is for the values above edges[n - 1], up to edges[n].
void spread(const Band& band, const std::vector<double>& edges, std::vector<double>& counts) {
  const auto [voxels, low, high, _] = band;
  size_t n = std::ranges::lower_bound(edges, low) - edges.begin();
  double left = voxels;
  for (double from = low; edges[n] < high; from = edges[n++]) {
    const double part = std::min(left, voxels * (edges[n] - from) / (high - low));
    counts[n] += part;
    left -= part;
  }
  counts[n] += left;
}

// A block with a few enormous values has all its usual ones in one vast band. They are taken to lie as the other
// blocks' values do, if those have more voxels in that band.
void spread_like_the_rest(std::span<const Band> bands, const std::vector<double>& edges, std::vector<double>& counts) {
  std::vector<double> below(counts.size() + 1), growth(counts.size() + 1), even(counts.size());
  std::partial_sum(counts.begin(), counts.end(), below.begin() + 1);
  for (const Band& band : bands) {
    const size_t first = std::ranges::lower_bound(edges, band.low) - edges.begin();
    const size_t end = std::ranges::upper_bound(edges, band.high) - edges.begin();
    if (const double others = below[end] - below[first]; others > band.voxels) {
      growth[first] += band.voxels / others;
      growth[end] -= band.voxels / others;
    } else {
      for (const Band& part : parts_of(band)) spread(part, edges, even);
    }
  }
  std::partial_sum(growth.begin(), growth.end(), growth.begin());
  for (size_t n = 0; n < counts.size(); ++n) counts[n] += counts[n] * std::max(growth[n], 0.0) + even[n];
}

// Reads the rising line through the points (xs, ys) at x, holding its ends.
double interpolate(const std::vector<double>& xs, const std::vector<double>& ys, double x) {
  const size_t n = std::ranges::upper_bound(xs, x) - xs.begin();
  if (n == 0) return ys.front();
  if (n == xs.size()) return ys.back();
  return std::lerp(ys[n - 1], ys[n], (x - xs[n - 1]) / (xs[n] - xs[n - 1]));
}

void make_cumulative_shares(std::vector<double>& counts) {
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  if (const double total = counts.empty() ? 0 : counts.back(); total > 0) {
    for (double& count : counts) count /= total;
  }
}

}  // namespace

ValueHistogram::ValueHistogram(const BlockTree& tree, std::span<const Summary> summaries)
    : edges_(choose_edges(summaries)), shares_(edges_.size()), volume_shares_(tree.is_uniform() ? 0 : edges_.size()) {
  DLVR_CHECK(summaries.size() == tree.leaf_count());
  const Index3& shape = tree.geometry().shape;
  const auto refined_axes = static_cast<int>(3 - std::ranges::count(shape, 1));
  const double least_volume = kNegligibleVolume * static_cast<double>(IndexBox{{}, shape}.count()) / tree.leaf_count();
  std::vector<Band> bands, vague;
  for (BlockId block = 0; block < summaries.size(); ++block) {
    const Summary& summary = summaries[block];
    const int64_t voxels = tree.voxels_of(tree.leaf(block)).count();
    const int64_t finite = summary.has_data() ? std::max<int64_t>(voxels - summary.no_data, 0) : 0;
    finite_voxels_ += finite;
    no_data_voxels_ += voxels - finite;
    if (finite == 0) continue;
    least_positive_ = lesser_positive(least_positive_, summary.least_positive);
    cut_into_bands(summary, static_cast<double>(finite), bands);
    const double knee = knee_of(summary);
    for (const Band& band : bands) {
      const bool is_vague = is_knee_raised(summary) && band.low < knee && band.high > -knee;
      is_vague ? vague.push_back({band.voxels, band.low, band.high, summary.knee}) : spread(band, edges_, shares_);
    }
    const double voxel = std::ldexp(1, -refined_axes * tree.leaf(block).tier);
    if (!is_refined() || voxel * static_cast<double>(voxels) < least_volume) continue;
    for (const Band& band : bands) spread({voxel * band.voxels, band.low, band.high}, edges_, volume_shares_);
  }
  spread_like_the_rest(vague, edges_, shares_);
  make_cumulative_shares(shares_);
  make_cumulative_shares(volume_shares_);
}

ValueHistogram::ValueHistogram(const ValueHistogram& one, const ValueHistogram& other)
    : ValueHistogram(one.finite_voxels_ > 0 ? one : other) {
  no_data_voxels_ = one.no_data_voxels_ + other.no_data_voxels_;
  if (one.finite_voxels_ == 0 || other.finite_voxels_ == 0) return;
  finite_voxels_ += other.finite_voxels_;
  least_positive_ = lesser_positive(least_positive_, other.least_positive_);
  // Many voxels can lie exactly at a minimum, and must not spread below it.
  if (one.min() != other.min()) edges_.push_back(std::nextafter(std::max(one.min(), other.min()), -INFINITY));
  edges_.insert(edges_.end(), other.edges_.begin(), other.edges_.end());
  sort_apart(edges_);
  shares_.clear();
  volume_shares_.clear();
  const double weight = static_cast<double>(other.finite_voxels_) / finite_voxels_;
  for (const double edge : edges_) {
    const double share = std::lerp(one.share_below(edge), other.share_below(edge), weight);
    shares_.push_back(shares_.empty() ? share : std::max(share, shares_.back()));
    if (!one.is_refined() && !other.is_refined()) continue;
    const double by_volume = std::lerp(one.share_of_volume_below(edge), other.share_of_volume_below(edge), weight);
    volume_shares_.push_back(is_refined() ? std::max(by_volume, volume_shares_.back()) : by_volume);
  }
}

double ValueHistogram::share_below(double value) const {
  return value < min() ? 0 : interpolate(edges_, shares_, value);
}

double ValueHistogram::quantile(double share) const { return share > 0 ? interpolate(shares_, edges_, share) : min(); }

double ValueHistogram::share_of_volume_below(double value) const {
  return value < min() ? 0 : interpolate(edges_, is_refined() ? volume_shares_ : shares_, value);
}

double ValueHistogram::quantile_by_volume(double share) const {
  return share > 0 ? interpolate(is_refined() ? volume_shares_ : shares_, edges_, share) : min();
}

std::vector<double> ValueHistogram::bins(double low, double high, int count, Scale scale) const {
  std::vector<double> voxels(count);
  double before = share_below(std::nextafter(low, -INFINITY));
  for (int bin = 0; bin < count; ++bin) {
    const double part = (bin + 1.0) / count;
    const double edge = scale == Scale::log ? low * std::pow(high / low, part) : std::lerp(low, high, part);
    const double share = share_below(bin + 1 == count ? high : edge);
    voxels[bin] = (share - before) * finite_voxels_;
    before = share;
  }
  return voxels;
}

}  // namespace dlvr
