#include "gateway/placement/returns.h"

#include <algorithm>

#include "gateway/placement/census.h"
#include "gateway/placement/fills.h"
#include "gateway/placement/together.h"

namespace dlvr {
namespace {

// The blocks of one cube that have the same replicas.
using Bundle = std::pair<CubeId, Replicas>;

class Reinstater {
 public:
  Reinstater(const RepairView& view, std::set<HolderId>& keeping)
      : view_(view), fills_(UINT16_MAX + 1), keeping_(keeping) {
    for (const auto& [id, fill] : measure_fills(view)) {
      if (view.holder(id).presence == HolderView::live) fills_[id] = fill;
    }
  }

  std::vector<Reinstatement> plan() && {
    for (const BlockTable& block_table : view_.block_tables) survey(block_table);
    return std::move(planned_);
  }

 private:
  bool is_staying(HolderId id) const { return fills_[id].share > 0; }

  void survey(const BlockTable& block_table) {
    const std::vector<Copy> spare_copies = view_.findings.spare.of(block_table.key());
    if (spare_copies.empty()) return;
    const Cubes cubes(block_table.tree(), block_table.cluster_edge());
    const uint64_t bytes_each = block_bytes(block_table.tree());
    const BlockTable* lead = families_.lead_of(block_table.key());
    std::map<Bundle, std::map<HolderId, size_t>> spares;  // How many of its blocks each holder has.
    for (const Copy& copy : spare_copies) {
      const Replicas& replicas = block_table.replicas()[copy.block];
      if (!is_saved(replicas) || is_home(replicas, copy.holder) || !is_staying(copy.holder)) continue;
      if (!std::ranges::all_of(replicas, [&](HolderId home) { return is_staying(home); })) continue;
      ++spares[{cubes.of(copy.block), replicas}][copy.holder];
    }
    for (const auto& [bundle, counts] : spares) {
      std::vector<BlockId> blocks = cubes.blocks_of(bundle.first);
      std::erase_if(blocks, [&](BlockId block) { return block_table.replicas()[block] != bundle.second; });
      const double bytes = families_.with_followers(block_table.key(), blocks.size() * bytes_each);
      Replicas replicas = bundle.second;
      for (const auto& [holder, count] : counts) {
        if (count != blocks.size() || (!lead && !families_.leaves_room(block_table, view_.holder(holder)))) continue;
        const std::optional<int> place = lead ? place_to_follow(view_, replicas, lead->replicas()[blocks[0]], holder)
                                              : choose_place(replicas, holder, bytes);
        if (!place) continue;
        if (replicas == bundle.second) planned_.push_back({&block_table, bundle.first, blocks, *place, holder});
        keeping_.insert(holder);
        fills_.at(holder).bytes += bytes;
        fills_.at(std::exchange(replicas[*place], holder)).bytes -= bytes;
      }
    }
  }

  std::optional<int> choose_place(const Replicas& replicas, HolderId holder, double bytes) const {
    const Fill& taker = fills_.at(holder);
    if (taker.bytes >= taker.share) return std::nullopt;
    std::optional<int> best;
    double best_fullness = (taker.bytes + bytes) / taker.share;
    for (int place = 0; place < kCopies; ++place) {
      const Fill& giver = fills_.at(replicas[place]);
      const double fullness = (giver.bytes - bytes) / giver.share;
      if (fullness >= best_fullness && fits_place(view_, replicas, place, holder)) {
        std::tie(best, best_fullness) = std::pair(place, fullness);
      }
    }
    return best;
  }

  const RepairView& view_;
  const FamilyTables families_{view_};
  std::vector<Fill> fills_;  // By id, as they will be. Zero unless it is live and staying.
  std::set<HolderId>& keeping_;
  std::vector<Reinstatement> planned_;
};

}  // namespace

std::vector<Reinstatement> plan_reinstatements(const RepairView& view, std::set<HolderId>& keeping) {
  if (view.findings.spare.size() == 0) return {};
  return Reinstater(view, keeping).plan();
}

}  // namespace dlvr
