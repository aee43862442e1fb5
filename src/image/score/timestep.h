#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "common/volume/keys.h"
#include "image/score/ranking.h"

namespace dlvr {

// What never changes about a wholly saved timestep. Vectors run by block id.
struct TimestepFacts {
  TimestepFacts(TimestepKey key, const BlockTree& tree, std::vector<Fingerprint> fingerprints,
                std::vector<Summary> summaries)
      : key(key),
        tree(tree),
        geometry(tree.geometry()),
        fingerprints(std::move(fingerprints)),
        content(content_of(this->fingerprints)),
        summaries(std::move(summaries)),
        ranker(tree, this->summaries) {}

  RegionKey region(Level finest, BlockId corner) const { return {key, finest, corner, content}; }

  const TimestepKey key;
  const BlockTree tree;
  const Geometry geometry;  // Of tier 0. For ids and for where a block lies, ask the tree.
  const std::vector<Fingerprint> fingerprints;
  const Fingerprint content;
  const std::vector<Summary> summaries;
  const Ranker ranker;
};

// A block's three holders on record, which lie in three groups.
using Replicas = std::array<HolderId, kCopies>;

// All that a frame needs from the catalog. Repair replaces `replicas`, and never changes it in place.
struct ReadyTimestep {
  using Homes = std::shared_ptr<const std::vector<Replicas>>;

  std::shared_ptr<const TimestepFacts> facts;
  Homes replicas;
  // What is on record now, or null. Only for the gateway's loop.
  std::function<Homes()> newest_replicas = [] { return nullptr; };
  // Whether the catalog is out of reach, so that copies may have moved unseen. Likewise.
  std::function<bool()> is_from_memory = [] { return false; };
  // The holders that have lately said that they have a block, whatever is on record. Likewise.
  std::function<std::vector<HolderId>(BlockId)> spares_of = [](BlockId) { return std::vector<HolderId>(); };
  // Has them asked, unless they just were. Tells whether their answers are still to come. Likewise.
  std::function<bool(BlockId)> seek_spares = [](BlockId) { return false; };
  std::shared_ptr<const ReadyTimestep> colours;  // The field that the frame is coloured by, or null.
};

}  // namespace dlvr
