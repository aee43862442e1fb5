#include "score/ranking.h"

#include <algorithm>
#include <bit>
#include <list>
#include <mutex>

#include "base/check.h"
#include "picture/stripe.h"
#include "score/survey.h"
#include "volume/effort.h"

namespace dlvr {
namespace {

constexpr size_t kKeptTransfers = 4;
constexpr float kRaysForTrust = 48;  // With this many, the survey measures a block better than its centre does.

using Looks = std::vector<Look>;

// Absurd views overflow, and must still give numbers that can be sorted and summed.
float bounded(float value, float least = 0) { return value > least ? std::min(value, 1e20f) : least; }

struct Listed {
  BlockId id;
  Footprint footprint;
};

std::vector<Listed> list_blocks(const IndexBox& grid, const Projection& projection, const Looks& looks) {
  std::vector<Listed> listed;
  const IndexBox& box = projection.blocks();
  for (Index3 at = box.low; at[2] < box.high[2]; ++at[2]) {
    for (at[1] = box.low[1]; at[1] < box.high[1]; ++at[1]) {
      for (at[0] = box.low[0]; at[0] < box.high[0]; ++at[0]) {
        const BlockId id = grid.offset(at);
        if (!looks[id].shows) continue;
        if (const auto footprint = projection.footprint(at)) listed.push_back({id, *footprint});
      }
    }
  }
  return listed;
}

RankedBlock assess(const Listed& listed, const Look& look, const Survey& survey, float steps_per_edge) {
  const Sighting& sighting = survey.sightings[listed.id];
  const bool surveyed = sighting.rays >= kRaysForTrust || listed.footprint.rays == 0;
  const float rays = surveyed ? sighting.rays * survey.pixels_per_ray : listed.footprint.rays;
  const float path = surveyed ? sighting.path * survey.pixels_per_ray : listed.footprint.path;
  const bool met = sighting.seen_path > 0;
  const float seen = met ? sighting.seen_path / sighting.path : 0.5f;
  const Float4 behind = met ? sighting.behind / sighting.seen_path : Float4{};
  const float to_picture = 255 * 255 / 3.0f * path * seen / std::max(survey.foreground_pixels, 1.0f);

  RankedBlock block{.id = listed.id};
  const float shaded = std::min(1.0f, 2 * look.shaded);
  for (Level level = 0; level < kLevels; ++level) {
    const float steps = path * steps_per_edge / (1 << level) + rays;
    block.effort[level] = bounded(rays * kEffortPerRay + steps * (shaded + (1 - shaded) * kEffortPerClearStep), 1);
    if (level > 0)
      block.error[level] = bounded(to_picture * look.errors[level - 1].in_front_of(behind), block.error[level - 1]);
  }
  block.pixels = bounded(rays * look.covered);
  block.first_stripe = static_cast<int>(listed.footprint.rect.top) / kStripeRows;
  block.end_stripe = static_cast<int>(listed.footprint.rect.bottom) / kStripeRows + 1;
  // Blocks that lose nothing by coarsening go by the light that they add, and then by their size.
  const float tie_break = 1e-9f * (to_picture * look.depth + 1e-9f * std::log1p(path));
  block.score = bounded((block.error[1] + tie_break) / std::max(block.effort[0] - block.effort[1], 1.0f));
  return block;
}

Ranking sorted_by_score(const Ranking& blocks) {
  // Scores are not negative, so their bits sort as they do. `blocks` runs by id.
  std::vector<uint64_t> keys(blocks.size());
  for (size_t n = 0; n < keys.size(); ++n) keys[n] = uint64_t{~std::bit_cast<uint32_t>(blocks[n].score)} << 32 | n;
  std::ranges::sort(keys);
  Ranking sorted;
  sorted.reserve(keys.size());
  for (const uint64_t key : keys) sorted.push_back(blocks[static_cast<uint32_t>(key)]);
  return sorted;
}

}  // namespace

struct Ranker::State {
  std::shared_ptr<const Looks> looks_under(const Transfer& transfer);

  const Geometry geometry;
  const std::span<const Summary> summaries;
  std::mutex mutex;
  std::list<std::pair<Transfer, std::shared_ptr<const Looks>>> recent;  // The newest first.
};

std::shared_ptr<const Looks> Ranker::State::looks_under(const Transfer& transfer) {
  {
    const std::scoped_lock lock(mutex);
    const auto found =
        std::ranges::find(recent, transfer, [](const auto& entry) -> const Transfer& { return entry.first; });
    if (found != recent.end()) {
      recent.splice(recent.begin(), recent, found);
      return found->second;
    }
  }
  const Palette palette(transfer, block_length(geometry));
  auto looks = std::make_shared<Looks>();
  looks->reserve(summaries.size());
  for (const Summary& summary : summaries) looks->push_back(look_of(summary, palette));

  const std::scoped_lock lock(mutex);
  recent.emplace_front(transfer, looks);
  if (recent.size() > kKeptTransfers) recent.pop_back();
  return looks;
}

Ranker::Ranker(const Geometry& geometry, std::span<const Summary> summaries) : state_(new State{geometry, summaries}) {
  DLVR_CHECK(summaries.size() == geometry.block_count());
}

Ranker::~Ranker() = default;

Ranking Ranker::rank(const View& view) const {
  const Geometry& geometry = state_->geometry;
  const auto looks = state_->looks_under(view.transfer);
  const Projection projection(geometry, view);
  const std::vector<Listed> listed = list_blocks(geometry.grid(), projection, *looks);
  if (listed.empty()) return {};

  ScreenRect rect;
  for (const Listed& block : listed) rect.include(block.footprint.rect);
  const Survey survey = take_survey(geometry.grid(), projection, rect, *looks, view.background);
  const float steps_per_edge = block_length(geometry) / std::ranges::min(geometry.spacing);
  Ranking blocks;
  blocks.reserve(listed.size());
  for (const Listed& block : listed) blocks.push_back(assess(block, (*looks)[block.id], survey, steps_per_edge));
  return sorted_by_score(blocks);
}

}  // namespace dlvr
