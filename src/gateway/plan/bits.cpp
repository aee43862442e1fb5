#include "gateway/plan/bits.h"

#include <algorithm>

namespace dlvr {
namespace {

// A picture with a mean squared error of 1 has 48 dB.
constexpr double kNegligibleError = 0.15, kSlightError = 1.5;
constexpr double kShareOfSketchError = 0.05, kShareOfLateError = 0.25;

}  // namespace

BitOptions::BitOptions(const BitErrors& errors) {
  for (int n = 0; n + 1 < kSections && (options_.empty() || options_.back().error > kNegligibleError); ++n) {
    if (std::isfinite(errors[n])) options_.push_back({kSectionBits[n], errors[n]});
  }
  options_.emplace_back();
}

double BitOptions::error_of(int bits) const {
  const auto found = std::ranges::find(options_, bits, &Option::bits);
  return found == options_.end() ? 0 : found->error;
}

int BitOptions::for_sketch(double error) const {
  const auto shows = [&](const Option& option) { return option.error > kSlightError + kShareOfSketchError * error; };
  return std::ranges::find_if_not(options_, shows)->bits;
}

std::optional<int> BitOptions::to_save_time(const CutChoice& late) const {
  const auto tried = std::ranges::find(options_, late.cuts.bits, &Option::bits);
  if (tried == options_.begin() || tried[-1].error - tried->error > kSlightError + kShareOfLateError * late.error)
    return std::nullopt;
  return tried[-1].bits;
}

CutChoice BitOptions::choose(const RankedView& ranked_view, const Rates& rates, const CutTerms& terms) const {
  if (options_.front().bits == kEveryBit) return choose_cuts(ranked_view, rates, terms);
  CutChoice best{.loss = HUGE_VAL};
  CutTerms own = terms;
  // Bits that cannot be seen are never worth paying for, even if they seem to cost nothing: holders that have been
  // reading from the system's cache know nothing of their disks.
  const bool pays = std::ranges::max(terms.tariff.price) > 0;
  // From the most bits down, so that all are taken where they cost nothing, and large errors are never looked at.
  for (size_t n = options_.size(); n-- > 0;) {
    const auto [bits, error] = options_[n];
    if (terms.tariff.harm(error) > best.loss) break;
    if (n > 0 && (bits > terms.most_bits || (pays && options_[n - 1].error <= kNegligibleError))) continue;
    if (bits < kEveryBit) own.reads = terms.rounded_reads.at(n);
    for (RayGrid grid = 0; grid < kRayGrids; ++grid) own.risk[grid] = terms.risk[grid] + error;
    CutChoice other = choose_cuts(ranked_view, rates, own);
    other.cuts.bits = bits;
    if (other.loss < best.loss) best = other;
  }
  return best;
}

BitOptions bit_options_for(const FrameRequest& request, const RankedView& ranked_view, std::optional<int> fixed) {
  if (!request.may_round() || ranked_view.ranking().empty()) return BitOptions();
  return fixed ? BitOptions(std::max(*fixed, fewest_bits(request.view))) : BitOptions(ranked_view.bit_errors());
}

}  // namespace dlvr
