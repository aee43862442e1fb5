#include "gateway/cluster/testimonies.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr int kWitnesses = 2;

}  // namespace

void Testimonies::add(HolderId holder, const PackedBlock& block) {
  std::vector<Claim>& claims = claims_[block.block];
  // Summaries are left out, since processors may round them differently.
  const auto same = std::ranges::find_if(claims, [&](const Claim& claim) {
    return claim.block.fingerprint == block.fingerprint && claim.block.hash == block.hash &&
           claim.block.seams == block.seams;
  });
  (same == claims.end() ? claims.emplace_back(Claim{block}) : *same).holders.insert(holder);
}

const Testimonies::Claim* Testimonies::best_claim(BlockId block) const {
  const auto found = claims_.find(block);
  if (found == claims_.end()) return nullptr;
  return &*std::ranges::max_element(found->second, {}, [](const Claim& claim) { return claim.holders.size(); });
}

int Testimonies::witnesses_wanted(BlockId block) const {
  const Claim* best = best_claim(block);
  return std::max(0, kWitnesses - (best ? static_cast<int>(best->holders.size()) : 0));
}

bool Testimonies::is_disputed(BlockId block) const {
  return claims_.contains(block) && claims_.at(block).size() > 1 && witnesses_wanted(block) > 0;
}

std::optional<PackedBlock> Testimonies::verdict(BlockId block) const {
  const Claim* best = best_claim(block);
  if (!best || is_disputed(block)) return std::nullopt;
  PackedBlock packed = best->block;
  if (witnesses_wanted(block) > 0) packed.hash = kNoVoxelHash;
  return packed;
}

}  // namespace dlvr
