#include "holder/reducing/derivation_inputs.h"

#include "common/net/parallel.h"
#include "common/protocol/copy.h"

namespace dlvr {

DerivationInputs::DerivationInputs(const wire::DeriveBlocks& order, Store& store, std::set<BlockKey>& unreadable)
    : order_(order), store_(store), unreadable_(unreadable), tree_(tree_from_wire(order.geometry())) {
  for (const wire::DerivationInput& input : order.inputs()) {
    std::map<BlockId, Place>& places = places_.emplace_back();
    for (const wire::SourcedBlocks& set : input.blocks()) {
      for (const BlockKey& key : from_wire(set.blocks()))
        places[key.block] = {key, store.has(key) && !unreadable.contains(key) ? nullptr : &set};
    }
  }
}

void DerivationInputs::require(std::span<const BlockId> leaves) const {
  for (const std::map<BlockId, Place>& places : places_)
    require_wire(std::ranges::all_of(leaves, [&](BlockId leaf) { return places.contains(leaf); }), "list of blocks");
}

std::vector<std::pair<size_t, PeerCut>> DerivationInputs::cuts_for(const DerivationStage& stage) const {
  std::vector<std::pair<size_t, PeerCut>> cuts;
  std::map<const wire::SourcedBlocks*, size_t> numbers;
  for (size_t input = 0; input < count(); ++input) {
    for (const BlockId leaf : stage.leaves) {
      const Place& place = places_[input].at(leaf);
      if (place.peers == nullptr) continue;
      if (numbers.try_emplace(place.peers, cuts.size()).second) {
        const auto& sources = place.peers->sources();
        const std::string& grant = order_.inputs(static_cast<int>(input)).grant();
        cuts.emplace_back(input, PeerCut{tree_, stage.box, {}, {sources.begin(), sources.end()}, grant});
      }
      cuts[numbers.at(place.peers)].second.blocks.push_back(place.key);
    }
  }
  return cuts;
}

size_t DerivationInputs::largest_cut_bytes(const DerivationStage& stage) const {
  size_t largest = 0;
  for (const auto& [input, cut] : cuts_for(stage)) largest = std::max(largest, cut.bytes());
  return largest;
}

Async<> DerivationInputs::fetch(Endpoint& endpoint, const DerivationStage& stage, std::stop_token stop) {
  constexpr size_t kPeersAtOnce = 16;
  const std::vector<std::pair<size_t, PeerCut>> cuts = cuts_for(stage);
  fetched_.resize(cuts.size());
  const std::function fetch_one = [&](size_t n) -> Async<> {
    const auto& [input, cut] = cuts[n];
    fetched_[n] = co_await cut_from_peers(endpoint, cut, stop);
    std::span rest(reinterpret_cast<const float*>(fetched_[n].bytes().data()), fetched_[n].size() / sizeof(float));
    for (const BlockKey& key : cut.blocks) {
      Place& place = places_[input].at(key.block);
      place.fetched_box = stage.box.part_in(tree_, key.block).voxels;
      place.fetched = std::exchange(rest, rest.subspan(place.fetched_box.count()));
    }
  };
  co_await for_each_index(cuts.size(), kPeersAtOnce, fetch_one);
}

void DerivationInputs::read(size_t input, std::span<const BlockId> leaves, const IndexBox& box, std::span<float> values,
                            const Pace& pace) {
  for (const BlockId leaf : leaves) {
    const Place& place = places_[input].at(leaf);
    const IndexBox part = overlap(tree_.voxels_of(tree_.leaf(leaf)), box);
    if (place.peers != nullptr) copy_overlap(place.fetched_box, place.fetched, box, values);
    if (place.peers != nullptr || is_empty(part) || unreadable_.contains(place.key)) continue;
    try {
      const Voxels stored = store_.read(place.key, 0, part);
      require_wire(stored.box.contains(part), "geometry");
      copy_overlap(stored.box, stored.values, box, values);
    } catch (const Fault&) {
      unreadable_.insert(place.key);
    }
    pace();
  }
}

void DerivationInputs::drop_fetched() { fetched_.clear(); }

}  // namespace dlvr
