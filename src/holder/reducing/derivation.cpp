#include "holder/reducing/derivation.h"

#include <deque>

#include "common/protocol/copy.h"
#include "common/tiles/coded_level.h"
#include "common/volume/cut_levels.h"
#include "common/volume/leaf_cut.h"
#include "holder/reducing/evaluator.h"

namespace dlvr {
namespace {

constexpr int kMostEdge = 512;  // In voxels.

// The inputs are in memory for so many planes at a time.
constexpr int kSlabPlanes = 80;
constexpr size_t kFewestPlanes = 32;         // Or most tiles would be decoded twice.
constexpr size_t kLeafStageBytes = 8 << 20;  // Of each input, unless one leaf has more.

std::vector<LevelBox> slabs_of(const LevelBox& box, int planes) {
  std::vector<LevelBox> slabs;
  for (LevelBox slab = box; slab.voxels.low[2] < box.voxels.high[2]; slab.voxels.low[2] += planes) {
    slab.voxels.high[2] = std::min(slab.voxels.low[2] + planes, box.voxels.high[2]);
    slabs.push_back(slab);
  }
  return slabs;
}

// The formula in a box that these leaves fill.
void evaluate_in(const LevelBox& box, std::span<const BlockId> leaves, const wire::Formula& formula,
                 DerivationInputs& inputs, std::vector<std::vector<float>>& scratch, float* values, const Pace& pace) {
  scratch.resize(inputs.count());
  std::vector<const float*> read;
  for (size_t input = 0; input < inputs.count(); ++input) {
    scratch[input].resize(box.voxels.count());
    inputs.read(input, leaves, box.voxels, scratch[input], pace);
    read.push_back(scratch[input].data());
  }
  evaluate(formula, inputs.tree().geometry(box.tier), box, read, values);
  pace();
}

// A cube of a tree with no splits, with one margin around it all.
class CubeDerivation final : public Derivation {
 public:
  CubeDerivation(const wire::DeriveBlocks& order, DerivationInputs& inputs)
      : formula_(order.formula()), inputs_(inputs) {
    require_wire(
        order.corner() < geometry_.block_count() && order.edge() > 0 && order.edge() <= kMostEdge / geometry_.block,
        "cube");
    blocks_ = geometry_.cell_around(geometry_.block_at(order.corner()), order.edge());
    box_.voxels = geometry_.voxels_of(blocks_, 0, kUploadMargin);
    inputs.require(stage_of(box_).leaves);
  }

  size_t memory_bytes() const override { return (2 + inputs_.count()) * box_.bytes(); }

  // One, unless memory is short or a peer would send too much at once.
  std::vector<DerivationStage> stages(size_t room_bytes) const override {
    const size_t planes = box_.voxels.size(2), plane_bytes = memory_bytes() / planes;
    const bool is_too_much = inputs_.largest_cut_bytes(stage_of(box_)) > kMaxBoxBytes;
    const size_t most = is_too_much ? kMaxBoxBytes * planes / box_.bytes() : planes;
    std::vector<DerivationStage> stages;
    for (const LevelBox& slab :
         slabs_of(box_, static_cast<int>(std::min(std::max(room_bytes / plane_bytes, kFewestPlanes), most))))
      stages.push_back(stage_of(slab));
    return stages;
  }

  void work_out(const DerivationStage& stage, const Pace& pace) override {
    values_.resize(box_.voxels.count());
    std::vector<std::vector<float>> scratch;
    for (const LevelBox& slab : slabs_of(stage.box, kSlabPlanes))
      evaluate_in(slab, stage.leaves, formula_, inputs_, scratch, &values_[box_.voxels.offset(slab.voxels.low)], pace);
  }

  void add_blocks_to(BlockBatch& batch, const Pace& pace) override {
    batch.voxels.reserve(ample_coded_bytes(stored_bytes(geometry_, blocks_)));
    for (int64_t n = 0; n < blocks_.count(); ++n) {
      pace();
      const BlockId block = geometry_.block_id(blocks_.at(n));
      BlockLevels levels = cut_levels(inputs_.tree(), block, box_.voxels, values_);
      if (n + 1 == blocks_.count()) values_ = std::vector<float>();
      batch.add(block, std::move(levels));
    }
  }

 private:
  DerivationStage stage_of(const LevelBox& box) const { return {box, leaves_meeting(inputs_.tree(), box)}; }

  const wire::Formula& formula_;
  DerivationInputs& inputs_;
  const Geometry geometry_ = inputs_.tree().geometry();
  IndexBox blocks_;
  LevelBox box_;               // With the margin.
  std::vector<float> values_;  // Of the box.
};

// A run of leaves of any tiers. A margin has means of the formula's values, and not the formula of the inputs' means.
// So every leaf that a margin meets is worked out in its own tier, and then cut to fit.
class LeafDerivation final : public Derivation {
 public:
  LeafDerivation(const wire::DeriveBlocks& order, DerivationInputs& inputs)
      : formula_(order.formula()), inputs_(inputs) {
    require_wire(order.leaves() > 0 && uint64_t{order.corner()} + order.leaves() <= tree_.leaf_count(),
                 "run of leaves");
    for (BlockId leaf = order.corner(); leaf < order.corner() + order.leaves(); ++leaf) {
      const Target& target = targets_.emplace_back(leaf, with_margin(tree_, leaf));
      target_bytes_ += target.box.bytes();
      require_wire(target_bytes_ <= sizeof(float) * kMostEdge * kMostEdge * kMostEdge, "run of leaves");
      const std::vector<BlockId> sources = leaves_meeting(tree_, target.box);
      inputs.require(sources);
      for (const BlockId source : sources) users_[source].push_back(targets_.size() - 1);
    }
  }

  size_t memory_bytes() const override {
    const size_t edge = tree_.geometry().block;
    return 2 * target_bytes_ + (1 + inputs_.count()) * std::max(kLeafStageBytes, sizeof(float) * edge * edge * edge);
  }

  std::vector<DerivationStage> stages(size_t /*room_bytes*/) const override {
    std::map<int, DerivationStage> by_tier;
    for (const auto& [leaf, users] : users_) {
      const int tier = tree_.leaf(leaf).tier;
      const IndexBox needed = needed_of(leaf);
      DerivationStage& all = by_tier.try_emplace(tier, DerivationStage{{0, needed, tier}}).first->second;
      all.box.voxels = enclosing(all.box.voxels, needed);
      all.leaves.push_back(leaf);
    }
    std::vector<DerivationStage> stages;
    for (const auto& [tier, all] : by_tier) {
      size_t bytes = kLeafStageBytes;
      for (const BlockId leaf : all.leaves) {
        const size_t more = all.box.part_in(tree_, leaf).bytes();
        if (bytes + more > kLeafStageBytes) {
          stages.push_back({all.box});
          bytes = 0;
        }
        bytes += more;
        stages.back().leaves.push_back(leaf);
      }
    }
    return stages;
  }

  void work_out(const DerivationStage& stage, const Pace& pace) override {
    std::vector<std::vector<float>> scratch;
    std::vector<float> cuts;
    for (const BlockId leaf : stage.leaves) {
      Voxels own{.box = needed_of(leaf)};
      own.values.resize(own.box.count());
      evaluate_in({0, own.box, stage.box.tier}, {&leaf, 1}, formula_, inputs_, scratch, own.values.data(), pace);
      for (const size_t user : users_.at(leaf)) {
        Target& target = targets_[user];
        if (!target.paste) {
          target.values.resize(target.box.voxels.count());
          target.paste.emplace(tree_, target.box, target.values);
        }
        cuts.clear();
        LeafCut(tree_, leaf, target.box).append(own, cuts);
        std::span<const float> cut = cuts;
        target.paste->add(leaf, cut);
      }
    }
  }

  void add_blocks_to(BlockBatch& batch, const Pace& pace) override {
    for (; !targets_.empty(); targets_.pop_front()) {
      pace();
      Target& target = targets_.front();
      target.paste->finish();
      batch.add(target.leaf, target.box.voxels, target.values);
    }
  }

 private:
  struct Target {
    Target(BlockId leaf, const LevelBox& box) : leaf(leaf), box(box) {}

    BlockId leaf;
    LevelBox box;
    std::vector<float> values;
    std::optional<BoxPaste> paste;
  };

  IndexBox needed_of(BlockId leaf) const {
    std::optional<IndexBox> all;
    for (const size_t user : users_.at(leaf)) {
      const IndexBox source = LeafCut(tree_, leaf, targets_[user].box).source();
      all = enclosing(all.value_or(source), source);
    }
    return *all;
  }

  const wire::Formula& formula_;
  DerivationInputs& inputs_;
  const BlockTree& tree_ = inputs_.tree();
  std::deque<Target> targets_;
  size_t target_bytes_ = 0;
  std::map<BlockId, std::vector<size_t>> users_;  // The targets that meet each leaf.
};

}  // namespace

std::unique_ptr<Derivation> Derivation::of(const wire::DeriveBlocks& order, DerivationInputs& inputs) {
  validate(order.formula(), order.inputs_size());
  if (inputs.tree().is_uniform()) return std::make_unique<CubeDerivation>(order, inputs);
  return std::make_unique<LeafDerivation>(order, inputs);
}

}  // namespace dlvr
