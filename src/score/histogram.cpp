#include "score/histogram.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace dlvr {
namespace {

constexpr size_t kSampledBlocks = 256;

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
  std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
  return edges;
}

// Spreads voxels evenly over low..high. counts[n] is for the values above edges[n - 1], up to edges[n].
void spread(double voxels, double low, double high, const std::vector<double>& edges, std::vector<double>& counts) {
  size_t n = std::ranges::lower_bound(edges, low) - edges.begin();
  double left = voxels;
  for (double from = low; edges[n] < high; from = edges[n++]) {
    const double part = std::min(left, voxels * (edges[n] - from) / (high - low));
    counts[n] += part;
    left -= part;
  }
  counts[n] += left;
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
  for (BlockId block = 0; block < summaries.size(); ++block) {
    const Summary& summary = summaries[block];
    const int64_t voxels = geometry.voxels_of(IndexBox::of(geometry.block_at(block))).count();
    const int64_t finite = summary.has_data() ? std::max<int64_t>(voxels - summary.no_data, 0) : 0;
    finite_voxels_ += finite;
    no_data_voxels_ += voxels - finite;
    if (finite == 0) continue;
    if (summary.least_positive > 0 && (least_positive_ == 0 || summary.least_positive < least_positive_)) {
      least_positive_ = summary.least_positive;
    }
    // Where the probes met no data at all, the bands count alike.
    std::array<double, kBands> weights;
    std::ranges::transform(summary.share, weights.begin(), [](LogByte share) { return from_log_byte(share) + 1e-12; });
    const double per_weight = finite / std::reduce(weights.begin(), weights.end());
    const auto bands = band_edges(summary);
    for (int band = 0; band < kBands; ++band)
      spread(weights[band] * per_weight, bands[band], bands[band + 1], edges_, shares_);
  }
  std::partial_sum(shares_.begin(), shares_.end(), shares_.begin());
  if (const double total = shares_.back(); total > 0) {
    for (double& share : shares_) share /= total;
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
