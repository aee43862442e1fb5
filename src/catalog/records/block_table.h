#pragma once

#include <boost/container/flat_map.hpp>

#include <memory>
#include <ranges>
#include <vector>

#include "catalog/records/etcd_json.h"
#include "catalog/records/packed_tree.h"
#include "catalog/records/page.h"
#include "catalog/records/paged.h"
#include "common/protocol/tree_wire.h"

namespace dlvr {

// What is saved where in one timestep, by block id. A copy is cheap, stays as it is, and may go to another thread.
// It takes memory only for the pages that have a saved block.
class BlockTable {
 public:
  BlockTable(const TimestepKey& key, const PackedTree& tree, int cluster_edge);
  // Of a refined timestep whose tree is not on record. Nothing of it is saved, and it shows the blocks of tier 0.
  static BlockTable without_tree(const TimestepKey& key, const Geometry& geometry);

  const TimestepKey& key() const { return key_; }
  bool has_tree() const { return has_tree_; }
  const PackedTree& packed_tree() const { return tree_; }
  BlockTree tree() const { return tree_.unpacked(); }
  const Geometry& geometry() const { return tree_.geometry(); }  // Of tier 0.
  BlockId block_count() const { return tree_.leaf_count(); }
  int cluster_edge() const { return cluster_edge_; }

  const Paged<Fingerprint>& fingerprints() const { return *fingerprints_; }
  // Test with is_saved().
  const Paged<Replicas>& replicas() const { return *replicas_; }
  // For frames, and only once it is complete. A vacant place repeats the first holder.
  std::shared_ptr<const std::vector<Replicas>> shared_replicas() const;
  // Their ids, rising. The table must outlive the view.
  auto saved_blocks() const {
    return replicas().blocks() | std::views::filter([this](BlockId block) { return is_saved(replicas()[block]); });
  }
  BlockKey key_of(BlockId block) const { return {key_, block, fingerprints()[block]}; }
  // kNoVoxelHash unless the block is saved with that content.
  VoxelHash hash_of(const BlockKey& key) const {
    return key == key_of(key.block) ? (*hashes_)[key.block] : kNoVoxelHash;
  }

  BlockId saved_count() const { return saved_count_; }
  bool has_vacancies() const { return vacant_count_ > 0; }
  bool lacks_hashes() const { return hashed_count_ < saved_count_; }
  // See ReplicasPage. Users are not told that such a block is saved.
  bool is_unproven(BlockId block) const { return unproven_->contains(block); }
  BlockId proven_count() const { return saved_count_ - static_cast<BlockId>(unproven_->size()); }
  bool is_complete() const { return proven_count() == replicas_->size(); }
  // See content_of(). Only once it is complete.
  Fingerprint content() const { return content_; }
  // Whether it is complete, and its blocks' margins are not their neighbours' voxels.
  bool has_seams(Margins margins) const;
  // Those with blocks that lack their SeamSums, if it is complete. has_seams() is false while there are any.
  std::vector<uint32_t> unsummed_pages() const;
  // Of the newest page.
  Revision revision() const { return revision_; }

  // Ignores a page that is no newer than the one it has, so pages may come from anywhere and in any order.
  void merge(uint32_t page_number, const std::string& bytes, Revision revision);
  // Lets the next merge of each page replace it, whatever its revision.
  void forget_revisions() { page_revisions_ = std::make_shared<PageRevisions>(); }
  bool has_merged() const { return !page_revisions_->empty(); }
  // Whether the pages that were merged since then have every block that `earlier` has as saved, with the same content.
  bool continues(const BlockTable& earlier) const;

 private:
  using PageSeams = boost::container::flat_map<uint32_t, SeamSums>;
  using PageRevisions = boost::container::flat_map<uint32_t, Revision>;

  TimestepKey key_;
  PackedTree tree_;
  bool has_tree_ = true;
  int cluster_edge_;
  std::shared_ptr<Paged<Fingerprint>> fingerprints_;
  std::shared_ptr<Paged<Replicas>> replicas_;
  std::shared_ptr<Paged<VoxelHash>> hashes_;
  std::shared_ptr<std::vector<Replicas>> without_vacancies_;  // While it is complete, and has some.
  std::shared_ptr<PageRevisions> page_revisions_ = std::make_shared<PageRevisions>();
  std::shared_ptr<PageSeams> page_seams_ = std::make_shared<PageSeams>();
  std::shared_ptr<std::set<BlockId>> unproven_ = std::make_shared<std::set<BlockId>>();
  BlockId saved_count_ = 0, vacant_count_ = 0, hashed_count_ = 0;
  Fingerprint content_ = 0;
  Revision revision_ = 0;
};

}  // namespace dlvr
