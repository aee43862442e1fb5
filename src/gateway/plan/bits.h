// How many bits of each voxel a pass is drawn from. Fewer take less reading and decoding, and add an error.
#pragma once

#include <optional>

#include "common/protocol/frame.h"
#include "gateway/plan/cuts.h"
#include "image/score/bit_errors.h"

namespace dlvr {

// The numbers of bits that are worth trying for one view.
class BitOptions {
 public:
  struct Option {
    int bits = kEveryBit;
    double error = 0;  // What they add to the picture's mean squared error.
  };

  // Just these.
  explicit BitOptions(int bits = kEveryBit) : options_{{bits}} {}
  // From the fewest that are allowed to the first whose error cannot be seen, and then every bit.
  explicit BitOptions(const BitErrors& errors);

  // The fewest bits first.
  const std::vector<Option>& all() const { return options_; }
  int most() const { return options_.back().bits; }
  double error_of(int bits) const;

  // The fewest that hardly show in a picture which has this error anyway.
  int for_sketch(double error) const;
  // The next fewer, if a pass that is too late loses less by them than it is likely to by coarser levels.
  std::optional<int> to_save_time(const CutChoice& late) const;

  // As choose_cuts, but with the best of the bits up to terms.most_bits.
  CutChoice choose(const RankedView& ranked_view, const Rates& rates, const CutTerms& terms) const;

 private:
  std::vector<Option> options_;
};

// For all of a request's pictures, since any may be its last. `fixed` bits are a baseline for experiments.
BitOptions bit_options_for(const FrameRequest& request, const RankedView& ranked_view, std::optional<int> fixed = {});

}  // namespace dlvr
