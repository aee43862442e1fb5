// A gateway's copy of the catalog's live records, as plain data.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/ledger.h"
#include "protocol/admin.h"
#include "protocol/dataset.h"

namespace dlvr {

struct DatasetEntry {
  std::string encode() const;

  Dataset description;
  DatasetId id = 0;
  int cluster_edge = 1;
  Revision revision = 0;
};

using DatasetPtr = std::shared_ptr<const DatasetEntry>;

// The small records, all as of one revision.
struct Directory {
  void apply(const KeyValue& change);
  DatasetPtr find(DatasetId id) const;
  bool was_deleted(DatasetId id) const;

  std::map<std::string, DatasetPtr> datasets;
  std::set<std::string> deleted;                  // Their keys.
  std::map<std::string, record::Holder> holders;  // Never removed, so the next id is their number.
  std::map<std::string, User> users;              // By their token's hash.
  std::map<std::string, std::string> gateway_urls;
  std::map<std::string, record::Recall> recalls;  // Those not yet settled, by "SUBJECT/ID".
  Revision edition = 0;

  record::Fence fence;
  Revision fence_revision = 0;
  std::string director;
  Revision director_revision = 0;
  record::Repair repair;
  Revision repair_revision = 0;
};

class Replica {
 public:
  const Directory& directory() const { return directory_; }
  // Only timesteps that are known to have a saved block. One may lack pages until it is loaded.
  const std::map<TimestepKey, Ledger>& ledgers() const { return ledgers_; }
  std::vector<Ledger> all_ledgers() const;
  const Ledger* find(const TimestepKey& key) const;
  // In order. Some may be lacking until the dataset is loaded.
  std::vector<uint32_t> ready_timesteps(DatasetId dataset) const;
  // An empty one if there is none.
  Ledger ledger(const DatasetEntry& dataset, uint32_t timestep) const;

  // Every change up to here has been applied to the directory, and to the loaded ledgers.
  Revision revision() const { return revision_; }

  // Starts again from a reading of the directory. Ledgers stay, but count as not loaded.
  void reset(const std::vector<KeyValue>& directory, Revision revision);
  // Changes in order, with none left out after revision(). Earlier ones are skipped.
  void follow(const std::vector<KeyValue>& changes);
  // A page of homes from any revision.
  void merge_page(const KeyValue& page);

  // Takes the dataset or token out of the directory ahead of the change that does so, and keeps it out.
  void learn(const record::Recall& recall);

  // Loaded means that all its pages have been read since the last reset().
  bool is_loaded(DatasetId dataset) const { return !unloaded_.contains(dataset); }
  bool is_loaded(const TimestepKey& key) const { return is_loaded(key.dataset) || loaded_early_.contains(key); }
  const std::set<DatasetId>& unloaded() const { return unloaded_; }
  void mark_loaded(DatasetId dataset) { unloaded_.erase(dataset); }
  void mark_loaded(const TimestepKey& key) { loaded_early_.insert(key); }

 private:
  void forget_recalled();
  void forget_deleted();

  Directory directory_;
  std::map<TimestepKey, Ledger> ledgers_;
  std::vector<record::Recall> recalled_;
  std::set<DatasetId> unloaded_;
  std::set<TimestepKey> loaded_early_;
  Revision revision_ = 0;
};

}  // namespace dlvr
