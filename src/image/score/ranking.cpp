#include "image/score/ranking.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <list>
#include <mutex>
#include <numeric>
#include <ranges>

#include "common/base/check.h"
#include "common/view/stripe.h"
#include "common/volume/depth_order.h"
#include "common/volume/effort.h"
#include "common/volume/far_places.h"
#include "image/score/exact_share.h"
#include "image/score/listing.h"
#include "image/score/stopping.h"
#include "image/score/survey.h"

namespace dlvr {
namespace {

// Looks are kept for four transfer functions under which every block shows, or for more that show fewer.
constexpr size_t kMostKeptTransfers = 32, kKeptBytesPerBlock = 4 * Looks::kMostBytesPerBlock;

constexpr float kRaysForTrust = 48;  // With this many, the survey measures a block better than its centre does.

// From a sum over three channels in 0..1 to a mean in 8-bit levels.
constexpr float kErrorScale = 255 * 255 / 3.0f;

// With this many rays, the survey tells as much as it misleads about whether the view meets a block's errors.
constexpr float kRaysToPlaceErrors = 6;

// Some blocks that seem hidden show through a gap, so the share that is seen counts to the power 3/4.
float with_doubt(float seen) { return std::sqrt(seen * std::sqrt(seen)); }

constexpr float kWeightOfLevel1 = 4;   // In the score, so that it counts about as much as level 2.
constexpr float kLeastSaving = 0.05f;  // Of a block's effort, by coarsening. Smaller savings cannot be predicted.

// From this edge on, a block also gets this share of the view's mean error for its weight.
constexpr int kSparselyProbedEdge = 128;
constexpr double kMissedShare = 0.01;

constexpr float kEffortPerDecodedVoxel = 1;

// Scores fall by this share from the lowest id to the highest. That is too slight to matter, but shows in a manifest's
// three digits, so that the blocks of a uniform slab, seen without perspective, do not all score the same.
constexpr float kTilt = 0.03f;

// What coarsening a second field is taken to cost, as a share of leaving the block out. Its summaries are not asked.
constexpr std::array kErrorOfColours{0.0f, 2e-4f, 1e-3f, 4e-3f};

// Absurd views overflow, and must still give numbers that can be sorted and summed.
float bounded(float value, float least = 0) { return value > least ? std::min(value, 1e20f) : least; }

// How one tier's blocks are drawn.
struct TierCosts {
  TierCosts(const BlockTree& tree, int tier, const View& view, const BlockListing& listing, const Looks& looks,
            uint32_t layers)
      : layout(tree.geometry(tier), listing.projection(tier).blocks(),
               std::ranges::count(view.transfer.points, 0.0, &TransferPoint::opacity) > 0, tree.is_uniform()),
        exact(tree.geometry(tier), view, looks.sensitivities, layers),
        effort_of_decoding(tree.is_uniform() ? 0 : kEffortPerDecodedVoxel * std::pow(layout.block_edge, 3.0f)) {
    layout.has_surfaces = view.surfaces.has_value();
    layout.has_opaque_surface = view.surfaces && std::ranges::count(view.surfaces->list, 1.0, &Surface::opacity) > 0;
    layout.effort_of_colour = view.colour_by ? kEffortPerColouredStep : 0;
  }

  SceneLayout layout;
  ExactShares exact;
  // Of a leaf at level 0. Leaves differ widely in their pixels, and the smallest cost more to decode than to draw.
  float effort_of_decoding;
};

uint32_t layers_of(const std::vector<Listed>& listed) {
  std::vector<TreeBox> boxes(listed.size());
  std::ranges::transform(listed, boxes.begin(), &Listed::box);
  return most_layers(boxes);
}

// How much of its block's structure lies in a part, against an even share.
float structure_of(const Listed& listed, const Looks& looks) {
  const int32_t patchiness = looks.clouds[listed.look].patchiness;
  if (!listed.box.is_part() || patchiness == Cloud::kEven) return 1;
  const Patchiness& patchy = looks.patchy[patchiness];
  const TreeBox part{{listed.box.at[0] & 1, listed.box.at[1] & 1, listed.box.at[2] & 1}};
  float sum = 0;
  for (int number = 0; number < 8; ++number) {
    const auto [x, y, z] = part.octant(number).at;
    sum += patchy.error_weight[patchy.map.kind(x + kPatchesPerEdge * (y + kPatchesPerEdge * z))];
  }
  return sum / 8;
}

// What lies around a block, on its rays.
struct Setting {
  float exposure = 0.5f;  // The share of its squared error that reaches the picture.
  Float4 behind{}, heading{};
  float structure = 1;  // Of the part that the view meets, against the whole block's.
};

// The survey's rays meet most leaves of a mesh once or never, and one ray mostly finds a leaf all seen or all hidden.
// So such a leaf borrows up to a ray's worth from those beside it in the list, which lie beside it in space.
class SeenNearby {
 public:
  SeenNearby(std::span<const Listed> listed, const Survey& survey) : before_(1) {
    before_.reserve(listed.size() + 1);
    for (const Listed& block : listed) {
      const SurveySums& own = survey.sums[block.sums];
      Sums sums = before_.back();
      if (own.seen_weight > 0) sums.rays += own.rays, sums.seen += own.rays * (own.seen_weight / own.weight);
      before_.push_back(sums);
    }
  }

  // The share that is seen of the block at this place in the list.
  float at(size_t place) const {
    const Sums own = around(place, 0);
    const double borrowed_rays = std::max(1 - own.rays / kEnoughRays, 0.0);
    Sums near;
    for (size_t reach = kLeastReach; near.rays < kEnoughRays && reach < 4 * before_.size(); reach *= 4)
      near = around(place, reach);
    const double usual = near.rays > 0 ? near.seen / near.rays : 1;
    return static_cast<float>(std::max((own.seen + borrowed_rays * usual) / (own.rays + borrowed_rays), 1e-12));
  }

 private:
  static constexpr size_t kLeastReach = 8;
  static constexpr double kEnoughRays = 8;

  struct Sums {
    double rays = 0, seen = 0;
  };

  Sums around(size_t place, size_t reach) const {
    const Sums &low = before_[place - std::min(place, reach)],
               &high = before_[std::min(place + reach + 1, before_.size() - 1)];
    return {high.rays - low.rays, high.seen - low.seen};
  }

  std::vector<Sums> before_;
};

// The survey must have met the block.
Setting setting_of(const SurveySums& surveyed, float expected_structure) {
  const float trust = surveyed.rays / (surveyed.rays + kRaysToPlaceErrors);
  const float errors_met = expected_structure + trust * (surveyed.weight / surveyed.path - expected_structure);
  return {errors_met * with_doubt(surveyed.seen_weight / surveyed.weight), surveyed.behind / surveyed.seen_weight,
          surveyed.heading / surveyed.path, errors_met};
}

// One order serves all three cuts.
float score_of(const std::array<float, kLevels>& error, const RankedBlock& block, float effort_of_decoding,
               float least_gain = 0) {
  return bounded((error[2] + kWeightOfLevel1 * error[1] + least_gain) /
                 (block.effort[0] - block.effort[2] + kLeastSaving * block.effort[0] + effort_of_decoding));
}

// Probes lie far apart in a large block, and miss its small features. So the blocks that seem to lose nothing, which
// are the first to be coarsened, lose more than they seem to.
void allow_for_missed_features(Ranking& blocks) {
  double weight = 1e-30;
  std::array<double, kLevels> errors{};
  for (const RankedBlock& block : blocks) {
    weight += block.weight;
    for (Level level = 1; level < kLevels; ++level) errors[level] += block.error[level];
  }
  for (RankedBlock& block : blocks) {
    std::array<float, kLevels> missed{};
    for (Level level = 1; level < kLevels; ++level)
      block.error[level] += missed[level] = static_cast<float>(kMissedShare * errors[level] * block.weight / weight);
    block.missing_error += 2 * missed[kCoarsest];
    block.score = bounded(block.score + score_of(missed, block, 0));
  }
}

RankedBlock assess(const Listed& listed, const Setting& setting, const Looks& looks, const Survey& survey,
                   const TierCosts& costs, const Summary& summary) {
  const auto& [layout, exact, effort_of_decoding] = costs;
  const Look& look = looks.shown[listed.look];
  const SurveySums& surveyed = survey.sums[listed.sums];
  Footprint footprint = listed.footprint;
  if (std::max(surveyed.rays, footprint.rays / survey.pixels_per_ray) >= kRaysForTrust || footprint.rays == 0) {
    footprint.rays = surveyed.rays * survey.pixels_per_ray;
    footprint.path = surveyed.path * survey.pixels_per_ray;
  }
  const float to_picture = kErrorScale * footprint.path * setting.exposure / survey.foreground_pixels;

  const Fullness fullness = setting.structure == 1 ? look.fullness : look.fullness.times(setting.structure);
  const Float4 exact_share =
      layout.has_surfaces ? Float4{} : exact.of(listed.box.group(1).at, summary, look.sensitivity, footprint.rays);
  RankedBlock block{.id = looks.ids[listed.look],
                    .effort = predict_effort(footprint, fullness, exact_share, layout),
                    .weight = bounded(to_picture),
                    .seen = bounded(predict_seen(footprint, fullness, layout.block_edge, listed.box.is_part())),
                    .part = part_of(listed.box)};
  const Float4 errors = look.errors.in_front_of(setting.behind, setting.heading);
  for (Level level = 1; level < kLevels; ++level) {
    block.error[level] = bounded(to_picture * errors[level], block.error[level - 1]);
  }
  const float alpha = 1 - std::exp(-looks.clouds[listed.look].depth * footprint.path / std::max(footprint.rays, 1e-9f));
  block.missing_error =
      bounded(kErrorScale * footprint.rays * setting.exposure * alpha * alpha / survey.foreground_pixels,
              2 * block.error[kCoarsest]);
  for (Level level = 1; layout.effort_of_colour > 0 && level < kLevels; ++level)
    block.error[level] += kErrorOfColours[level] * block.missing_error;
  float coarser = 1;
  for (float& effort : std::views::reverse(block.effort)) coarser = effort = bounded(effort, coarser);
  block.pixels =
      bounded(footprint.rays * std::min(looks.clouds[listed.look].covered * std::max(setting.structure, 1.0f), 1.0f));
  block.pitch = std::min(bounded(footprint.pixel_size * layout.block_edge), 1e6f);
  block.thinness = bounded(1 - (look.fullness.of_volume + 1e-20f) / (look.fullness.of_cells[0] + 1e-20f));
  block.first_stripe = footprint.rect.top / kStripeRows;
  block.end_stripe = footprint.rect.bottom / kStripeRows + 1;

  // Blocks that lose nothing by coarsening go by their size.
  block.score = score_of(block.error, block, effort_of_decoding, 1e-18f * std::sqrt(footprint.path));
  return block;
}

// For each level, the last scene that was held against the cut, and whether that touches it.
using CutScenes = std::array<std::pair<std::optional<TreeBox>, bool>, kLevels>;

// A holder cuts every ray of a scene that the cut touches.
void add_effort_of_cut(const BlockTree& tree, const Cut& cut, const Listed& listed, const SceneLayout& layout,
                       float blocks_deep, CutScenes& last, RankedBlock& block) {
  const float outline = listed.footprint.rays > 0 ? listed.footprint.rays : listed.footprint.rect.area();
  float coarser = 1;
  for (Level level = kCoarsest; level >= 0; --level) {
    const TreeBox scene = listed.box.group(scene_edge(tree.geometry().block, level));
    if (last[level].first != scene) last[level] = {scene, cut.touches(tree.bounds_of(scene))};
    const bool is_cut = last[level].second;
    const float rays = is_cut ? outline * std::max<float>(layout.aims_per_block[level], 1 / blocks_deep) : 0;
    coarser = block.effort[level] = bounded(block.effort[level] + float{kEffortPerCutRay} * rays, coarser);
  }
}

// A stable radix sort, which takes a sixth of the time that spreadsort does here.
Ranking sorted_by_score(const Ranking& blocks) {
  constexpr int kDigitBits = 11, kDigits = 1 << kDigitBits;
  // Scores are not negative, so their bits sort as they do.
  std::vector<uint64_t> keys(blocks.size()), dealt(blocks.size());
  for (size_t n = 0; n < keys.size(); ++n) keys[n] = uint64_t{~std::bit_cast<uint32_t>(blocks[n].score)} << 32 | n;
  for (int shift = 32; shift < 64; shift += kDigitBits) {
    std::array<uint32_t, kDigits> places{};
    for (const uint64_t key : keys) ++places[(key >> shift) % kDigits];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const uint64_t key : keys) dealt[places[(key >> shift) % kDigits]++] = key;
    keys.swap(dealt);
  }
  Ranking sorted;
  sorted.reserve(keys.size());
  for (const uint64_t key : keys) sorted.push_back(blocks[static_cast<uint32_t>(key)]);
  return sorted;
}

}  // namespace

struct Ranker::State {
  std::shared_ptr<const Looks> looks_under(const View& view, const std::stop_token& stop);

  const BlockTree tree;
  const std::span<const Summary> summaries;
  std::mutex mutex;
  std::list<std::shared_ptr<const Looks>> recent;  // The newest first.
  std::atomic<size_t> recent_bytes = 0;
};

std::shared_ptr<const Looks> Ranker::State::looks_under(const View& view, const std::stop_token& stop) {
  {
    const std::scoped_lock lock(mutex);
    const auto found = std::ranges::find_if(recent, [&](const auto& looks) { return looks->are_of(view); });
    if (found != recent.end()) {
      recent.splice(recent.begin(), recent, found);
      return *found;
    }
  }
  auto looks = std::make_shared<const Looks>(tree, summaries, view, stop);

  const std::scoped_lock lock(mutex);
  recent.push_front(looks);
  size_t bytes = 0;
  for (const auto& kept : recent) bytes += kept->bytes();
  while (recent.size() > kMostKeptTransfers || bytes > kKeptBytesPerBlock * summaries.size()) {
    bytes -= recent.back()->bytes();
    recent.pop_back();
  }
  recent_bytes = bytes;
  return looks;
}

Ranker::Ranker(const BlockTree& tree, std::span<const Summary> summaries) : state_(new State{tree, summaries}) {
  DLVR_CHECK(summaries.size() == tree.leaf_count());
}

Ranker::~Ranker() = default;

size_t Ranker::kept_bytes() const { return state_->recent_bytes; }

Ranking Ranker::rank(const View& asked, const std::stop_token& stop) const {
  throw_if_stopped(stop);
  const NearZero near(state_->tree.geometry(state_->tree.finest_tier()), asked);
  const BlockTree tree = state_->tree.moved_to(near.geometry().origin);
  const View& view = near.view();
  const auto looks = state_->looks_under(view, stop);
  const BlockListing listing(tree, state_->summaries, *looks, view);
  const std::vector<Listed>& listed = listing.blocks;
  if (listed.empty()) return {};

  PixelRect rect;
  for (const Listed& block : listed) rect.include(block.footprint.rect);
  const Survey survey = take_survey(tree, listing.projection(0), rect, *looks, listing.parted);
  const uint32_t layers = tree.is_uniform() ? 0 : layers_of(listed);
  std::vector<TierCosts> tiers;
  for (int tier = 0; tier <= tree.finest_tier(); ++tier) tiers.emplace_back(tree, tier, view, listing, *looks, layers);
  const float blocks_deep = std::cbrt(static_cast<float>(listed.size()));
  Ranking blocks;
  blocks.reserve(listed.size());
  CutScenes cut_scenes;
  Setting setting;  // A block that the survey missed takes that of the one before it, mostly a neighbour.
  const SeenNearby nearby(tree.is_uniform() ? std::span<Listed>() : std::span(listed), survey);
  for (const Listed& block : listed) {
    throw_if_stopped(stop);
    const TierCosts& costs = tiers[block.box.tier];
    if (const SurveySums& surveyed = survey.sums[block.sums]; surveyed.seen_weight > 0)
      setting = setting_of(surveyed, structure_of(block, *looks));
    if (!tree.is_uniform()) setting.exposure = setting.structure * with_doubt(nearby.at(blocks.size()));
    blocks.push_back(assess(block, setting, *looks, survey, costs, state_->summaries[looks->ids[block.look]]));
    if (!view.cut.empty())
      add_effort_of_cut(tree, view.cut, block, costs.layout, blocks_deep, cut_scenes, blocks.back());
    blocks.back().is_on_edge = listing.projection(block.box.tier).is_on_edge(block.box);
  }
  if (tree.is_uniform() && tree.geometry().block >= kSparselyProbedEdge) allow_for_missed_features(blocks);
  for (size_t n = 0; n < blocks.size(); ++n) blocks[n].score *= 1 - kTilt * (n + 1) / blocks.size();
  return sorted_by_score(blocks);
}

}  // namespace dlvr
