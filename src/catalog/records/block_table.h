#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "catalog/records/etcd_json.h"
#include "catalog/records/page.h"

namespace dlvr {

// What is saved where in one timestep, by block id. A copy is cheap, stays as it is, and may go to another thread.
class BlockTable {
 public:
  BlockTable(const TimestepKey& key, const Geometry& geometry, int cluster_edge);

  const TimestepKey& key() const { return key_; }
  const Geometry& geometry() const { return geometry_; }
  int cluster_edge() const { return cluster_edge_; }

  const std::vector<Fingerprint>& fingerprints() const { return *fingerprints_; }
  // Test with is_saved().
  const std::vector<Replicas>& replicas() const { return *replicas_; }
  std::shared_ptr<const std::vector<Replicas>> shared_replicas() const { return replicas_; }
  BlockKey key_of(BlockId block) const { return {key_, block, fingerprints()[block]}; }

  BlockId saved_count() const { return saved_count_; }
  bool is_complete() const { return saved_count_ == replicas_->size(); }
  // See content_of(). Only once it is complete.
  Fingerprint content() const { return content_; }
  // Of the newest page.
  Revision revision() const { return revision_; }

  // Ignores a page that is no newer than the one it has, so pages may come from anywhere and in any order.
  void merge(uint32_t page_number, const std::string& bytes, Revision revision);
  // Lets the next merge of each page replace it, whatever its revision.
  void forget_revisions() { std::ranges::fill(page_revisions_, 0); }

 private:
  TimestepKey key_;
  Geometry geometry_;
  int cluster_edge_;
  std::shared_ptr<std::vector<Fingerprint>> fingerprints_;
  std::shared_ptr<std::vector<Replicas>> replicas_;
  std::vector<Revision> page_revisions_;
  BlockId saved_count_ = 0;
  Fingerprint content_ = 0;
  Revision revision_ = 0;
};

}  // namespace dlvr
