#include "image/score/histogram.h"

#include <algorithm>
#include <numeric>

#include "common/base/check.h"

namespace dlvr {
namespace {

constexpr size_t kSampledBlocks = 256;

void sort_apart(std::vector<double>& edges) {
  std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
}

// 0 stands for none.
double lesser_positive(double a, double b) { return a > 0 && b > 0 ? std::min(a, b) : std::max({a, b, 0.0}); }

// The bands of some blocks give edges that are close together where values are common, at any magnitude.
std::vector<double> choose_edges(std::span<const Summary> summaries) {
  std::vector<const Summary*> filled;
  for (const Summary& summary : summaries) {
    if (summary.has_data()) filled.push_back(&summary);
  }
  if (filled.empty()) return {0};
  std::ranges::sort(filled, {}, [](const Summary* summary) { return std::pair(summary->max, summary->min); });
  std::vector<double> edges{std::ranges::min(filled, {}, &Summary::min)->min};
  const size_t samples = std::min(filled.size(), kSampledBlocks);
  for (size_t n = 1; n <= samples; ++n) {
    std::ranges::copy(band_edges(*filled[n * filled.size() / samples - 1]), std::back_inserter(edges));
  }
  if (edges.front() < 0 && filled.back()->max > 0) edges.push_back(0);
  sort_apart(edges);
  return edges;
}

struct Band {
  double voxels, low, high;
};

// Spreads a band's voxels evenly. counts[n] is for the values above edges[n - 1], up to edges[n].
void spread(const Band& band, const std::vector<double>& edges, std::vector<double>& counts) {
  const auto [voxels, low, high] = band;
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
      spread(band, edges, even);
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

}  // namespace

ValueHistogram::ValueHistogram(const Geometry& geometry, std::span<const Summary> summaries)
    : edges_(choose_edges(summaries)), shares_(edges_.size()) {
  DLVR_CHECK(summaries.size() == geometry.block_count());
  std::vector<Band> vague;
  for (BlockId block = 0; block < summaries.size(); ++block) {
    const Summary& summary = summaries[block];
    const int64_t voxels = geometry.voxels_of(IndexBox::of(geometry.block_at(block))).count();
    const int64_t finite = summary.has_data() ? std::max<int64_t>(voxels - summary.no_data, 0) : 0;
    finite_voxels_ += finite;
    no_data_voxels_ += voxels - finite;
    if (finite == 0) continue;
    least_positive_ = lesser_positive(least_positive_, summary.least_positive);
    // Where the probes met no data at all, the bands count alike.
    std::array<double, kBands> weights;
    std::ranges::transform(summary.share, weights.begin(), [](LogByte share) { return from_log_byte(share) + 1e-12; });
    const double per_weight = finite / std::reduce(weights.begin(), weights.end());
    const auto bands = band_edges(summary);
    for (int band = 0; band < kBands; ++band) {
      const Band voxels_in_band{weights[band] * per_weight, bands[band], bands[band + 1]};
      const bool is_vague = is_knee_raised(summary) && bands[band] < summary.knee && bands[band + 1] > -summary.knee;
      is_vague ? vague.push_back(voxels_in_band) : spread(voxels_in_band, edges_, shares_);
    }
  }
  spread_like_the_rest(vague, edges_, shares_);
  std::partial_sum(shares_.begin(), shares_.end(), shares_.begin());
  if (const double total = shares_.back(); total > 0) {
    for (double& share : shares_) share /= total;
  }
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
  const double weight = static_cast<double>(other.finite_voxels_) / finite_voxels_;
  for (const double edge : edges_) {
    const double share = std::lerp(one.share_below(edge), other.share_below(edge), weight);
    shares_.push_back(shares_.empty() ? share : std::max(share, shares_.back()));
  }
}

double ValueHistogram::share_below(double value) const {
  return value < min() ? 0 : interpolate(edges_, shares_, value);
}

double ValueHistogram::quantile(double share) const { return share > 0 ? interpolate(shares_, edges_, share) : min(); }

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
