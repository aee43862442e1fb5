// What a picture loses if its voxels are rounded to fewer bits. Scores do not depend on it.
#pragma once

#include "common/volume/sections.h"
#include "image/score/ranking.h"

namespace dlvr {

// For each of kSectionBits: what rounding to it is expected to add to the picture's mean squared error. It never rises
// along the array. It is infinite for bits that the view may not be drawn with, and 0 for every bit.
using BitErrors = std::array<double, kSections>;

// For a view that is never to be rounded.
BitErrors only_every_bit();

// `ranking` is the view's, and `summaries` has one for each block.
BitErrors estimate_bit_errors(const BlockTree& tree, std::span<const Summary> summaries, const View& view,
                              const Ranking& ranking);

}  // namespace dlvr
