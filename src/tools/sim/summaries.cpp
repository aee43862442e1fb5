#include "tools/sim/summaries.h"

#include <map>
#include <mutex>

#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

// The more voxels the same supernova has, the less its coarse levels lose, and the fewer cells hold a given value.
struct Roughness {
  std::array<double, 3> coarsening;  // At levels 1 to 3.
  std::array<double, 2> straddling;
};

// By the edge of a block, summed over 40 blocks of a grid of 32. The row for 128 is interpolated.
const std::map<int, Roughness> kRoughness{{16, {{2.22, 5.07, 8.28}, {224, 541}}},
                                          {32, {{1.09, 2.95, 5.56}, {141, 540}}},
                                          {64, {{0.443, 1.42, 3.18}, {83.6, 350}}},
                                          {128, {{0.199, 0.629, 1.47}, {50.7, 226}}},
                                          {256, {{0.0891, 0.278, 0.683}, {30.8, 146}}}};

void scale(LogByte& byte, double factor) { byte = to_log_byte(factor * from_log_byte(byte)); }

void correct(Summary& summary, const Roughness& sampled, const Roughness& wanted) {
  const auto coarsening = [&](int n) { return wanted.coarsening[n] / sampled.coarsening[n]; };
  for (int n = 0; n < 2; ++n) {
    for (LogByte& rms : summary.coarsening[n].rms) scale(rms, coarsening(n));
    for (LogByte& share : summary.straddling[n]) scale(share, wanted.straddling[n] / sampled.straddling[n]);
  }
  scale(summary.growth_to_level_3, std::pow(coarsening(2) / coarsening(1), 2));
}

const std::vector<Summary>& sampled_summaries(int grid, int block) {
  static std::mutex mutex;
  static std::map<std::pair<int, int>, std::vector<Summary>> made;
  const std::scoped_lock lock(mutex);
  std::vector<Summary>& summaries = made[{grid, block}];
  if (!summaries.empty()) return summaries;
  const Geometry geometry{{grid * block, grid * block, grid * block}, block};
  const Nova nova(geometry.shape, 0, 1);
  summaries.resize(geometry.block_count());
  for_each_in_parallel(summaries.size(), usable_cores(),
                       [&](size_t id) { summaries[id] = summarize(geometry, id, read_levels(nova, geometry, id)); });
  return summaries;
}

}  // namespace

std::vector<Summary> supernova_summaries(int grid, int block, int sample_block) {
  std::vector<Summary> summaries = sampled_summaries(grid, sample_block);
  for (Summary& summary : summaries) correct(summary, kRoughness.at(sample_block), kRoughness.at(block));
  return summaries;
}

}  // namespace dlvr
