// A gateway's copy of the catalog's live records, as plain data.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/records/block_table.h"
#include "common/protocol/admin.h"
#include "common/protocol/dataset.h"

namespace dlvr {

struct DatasetEntry {
  std::string encode() const;
  // Whether this later reading of its key is still of this dataset, which may have grown.
  bool is_continued_by(const KeyValue& entry) const;
  Margins margins_of(uint32_t timestep) const {
    const bool is_old = timestep < description.rounded_timesteps && !exact_timesteps.contains(timestep);
    return is_old ? Margins::rounded : Margins::exact;
  }

  Dataset description;
  DatasetId id = 0;
  int cluster_edge = 1;
  std::string record;                  // As the catalog has it.
  uint32_t appended = 0;               // How many of its timesteps were added after its creation.
  Revision created = 0;                // Under its present name.
  DatasetId family = 0;                // See families.h. 0 if it was put beside none.
  uint64_t edits = 0;                  // Of its record, which each change counts up.
  uint64_t epoch = 0;                  // In which it was created.
  std::set<uint32_t> exact_timesteps;  // Those of `rounded_timesteps` that got their first block from a later release.
};

using DatasetPtr = std::shared_ptr<const DatasetEntry>;

// The small records, all as of one revision.
struct Directory {
  void apply(const KeyValue& change);
  DatasetPtr find(DatasetId id) const;
  bool has_overruled(const record::Deletion& deletion) const;
  // Of a dataset, holder, token or gateway, present or not. It may be too high. A dataset's growth need not count.
  Revision last_change_of(const std::string& key) const;

  std::map<std::string, DatasetPtr> datasets;             // The hidden ones too.
  std::map<DatasetId, record::Deletion> deleted, hidden;  // See deletions.h.
  std::map<DatasetId, std::set<uint64_t>> kept;           // The ids of the deletions that an admin has overruled.
  std::map<std::string, record::Holder> holders;          // Never removed, so the next id is their number.
  std::map<std::string, User> users;                      // By their token's hash.
  std::map<std::string, User> void_users;                 // Those older than keys::kTokensVoid, which count as lost.
  std::map<std::string, std::string> gateway_urls;
  std::map<std::string, record::Session> sessions;
  std::map<std::string, std::string> admin_tokens;        // Their hashes, by gateway. Never removed.
  std::set<std::string> lost_tokens;                      // The hashes of those revoked or replaced. Never removed.
  std::set<std::string> former_users;                     // Whose those were.
  std::map<std::string, std::string> unconfirmed;         // See keys::kUnconfirmed.
  std::map<std::string, record::Revocation> revocations;  // Those not yet settled, by "SUBJECT/ID".
  std::map<std::string, std::string> damaged_members;     // Their ids, by address.
  Revision edition = 0;
  std::map<std::string, Revision> changed;  // By key, for last_change_of().
  Revision last_removal = 0;                // No key of those has been removed since.
  Revision read_at = 0;                     // Its edition when it was read whole.
  std::map<std::string, Revision> freed;    // The keys of the datasets that have gone since then.
  int format = 1;                           // See keys::kFormat.
  Revision format_since = 0;                // When it first stated one.

  record::Fence fence;
  Revision fence_revision = 0;
  std::string director;
  Revision director_revision = 0;
  record::Repair repair;
  Revision repair_revision = 0;
  std::optional<record::Recovering> recovering;  // See catalog/records/recovering.h.
  Revision recovering_revision = 0, recovered_revision = 0;
  bool is_lost = false, has_names_in_doubt = false, is_unadopted = false;
  uint64_t generation = 0, epoch = 0;
  std::map<uint64_t, Revision> generations;  // When each began.
  std::set<uint64_t> epochs;
  std::set<DatasetId> sealed;                        // See keys::kSealed.
  std::optional<std::set<std::string>> holder_list;  // See keys::kHolderList.
  std::set<std::string> adopted;
  std::set<uint64_t> authorities;
  record::WriteOffs write_offs;
  std::map<std::string, bool> former_marks;  // By key: whether it tells of a loss.
  std::string identity, origin;
  Revision tokens_void_revision = 0;
};

// Of one timestep of a refined dataset. It never changes.
struct RecordedTree {
  static RecordedTree decode(const Geometry& geometry, const std::string& bytes);
  std::string encode() const;

  PackedTree tree;
  int cluster_edge = 1;
};

class Replica {
 public:
  const Directory& directory() const { return directory_; }
  // Only timesteps that are known to have a saved block. One may lack pages until it is loaded.
  const std::map<TimestepKey, BlockTable>& block_tables() const { return block_tables_; }
  std::vector<BlockTable> all_block_tables() const;
  const BlockTable* find(const TimestepKey& key) const;
  // In order. Some may be lacking until the dataset is loaded.
  std::vector<uint32_t> ready_timesteps(DatasetId dataset) const;
  // An empty one if there is none.
  BlockTable block_table(const DatasetEntry& dataset, uint32_t timestep) const;
  // Some may be lacking until their timesteps are loaded.
  const std::map<TimestepKey, RecordedTree>& trees() const { return trees_; }
  uint64_t digest_of(const TimestepKey& key) const;  // Of its tree. 0 if it has none, or no splits.

  // Every change up to here has been applied to the directory, and to the loaded block tables.
  Revision revision() const { return revision_; }

  // Starts again from a reading of the directory and the beacon. Block tables stay, but count as not loaded.
  void reset(const std::vector<KeyValue>& records, Revision revision);
  // Changes in order. Those up to revision() are skipped. Gives false, and applies none, if they leave out a write or
  // come from another history.
  bool follow(const std::vector<KeyValue>& changes);
  // Of the last write up to revision().
  const KeyValue& beacon() const { return beacon_; }
  // Whether a later reading of the directory is no older, keeps every holder's id, every deletion and every
  // revocation, and accounts for every dataset and token. One that does not is of a catalog that has gone back.
  bool is_continued_by(const std::vector<KeyValue>& records) const;
  // A page of replicas, or a tree, from any revision.
  void merge_page(const KeyValue& page);

  // Takes the dataset or token out of the directory, or hides it, ahead of the change that does so.
  void learn(const record::Revocation& revocation);

  // Loaded means that all its pages have been read since the last reset().
  bool is_loaded(DatasetId dataset) const { return !unloaded_.contains(dataset); }
  bool is_loaded(const TimestepKey& key) const { return is_loaded(key.dataset) || loaded_early_.contains(key); }
  const std::set<DatasetId>& unloaded() const { return unloaded_; }
  // These give false, and mark nothing, if the catalog lacks a block or a tree that it had before a reset().
  [[nodiscard]] bool mark_loaded(DatasetId dataset);
  [[nodiscard]] bool mark_loaded(const TimestepKey& key);

 private:
  bool has_gap(const std::vector<KeyValue>& changes) const;
  bool confirm_remembered(const TimestepKey& first, const TimestepKey& last);
  void merge_tree(const TimestepKey& key, const std::string& bytes);
  void forget_revoked();
  void forget_deleted();

  Directory directory_;
  KeyValue beacon_;
  std::map<TimestepKey, BlockTable> block_tables_;
  std::multimap<TimestepKey, BlockTable> remembered_;  // As they were at each reset(), until they are loaded again.
  std::map<TimestepKey, RecordedTree> trees_;
  std::set<TimestepKey> remembered_trees_;  // Likewise.
  // The watch can bring a page while its tree is still being loaded.
  std::multimap<TimestepKey, KeyValue> early_pages_;
  std::vector<record::Revocation> revoked_;
  std::set<DatasetId> unloaded_;
  std::set<TimestepKey> loaded_early_;
  Revision revision_ = 0;
};

}  // namespace dlvr
