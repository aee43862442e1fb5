// A gateway's part in keeping data: datasets, blocks, members, tokens and repair.
//
// Everything here runs on the gateway's event loop, and throws a Fault whose kind is the HTTP status to answer with.
// Before it answers that something is absent or not ready, it catches up with the catalog, so what one gateway has
// acknowledged holds on all of them. While the catalog is down, whatever only reads answers from memory, for
// as long as the holders vouch that nothing has been revoked (gateway/access/lease.h).
#pragma once

#include <boost/asio/thread_pool.hpp>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/net/async.h"
#include "common/protocol/admin.h"
#include "common/protocol/append_request.h"
#include "common/volume/block_tree.h"
#include "common/volume/level_box.h"
#include "gateway/access/permit.h"
#include "image/score/timestep.h"

namespace dlvr {

class Node;
struct RecoveryChoices;
struct RecoveryReport;
struct SiteList;
struct ReductionHooks;
struct ReductionRequest;
namespace wire {
class Formula;
}  // namespace wire

// Names a block, or with its first fields a dataset or a timestep.
struct BlockPath {
  std::string dataset;
  uint32_t timestep = 0;
  BlockId block = 0;
  std::optional<BlockId> last;          // An upload may cover the blocks from `block` up to this one.
  std::optional<DatasetId> dataset_id;  // If set, no other dataset of that name will do.
};

// What may lack the latest changes, if the catalog could not be asked. Whoever passes it on must say so.
template <class Value>
struct Listing {
  Value value;
  Freshness freshness;
  bool is_recovering = false;  // It may lack what the catalog has forgotten.
};

struct SavedBlocks {
  std::vector<BlockId> saved;
  std::vector<BlockId> lacking_copies, unchecked;  // Of those, if asked for.
};

struct FrameLimit {
  Time after(Duration patience) const { return std::min(arrived + patience, due); }

  Time arrived;  // Here, once its token and its text had been read.
  int limit_ms = 0;
  Time due;  // Its last_wait().
};

// Until when a frame that reached the gateway at `arrived` may wait, for whatever it is, and still be answered in time.
Time last_wait(Time arrived, int limit_ms);

// For FrameSink::refused_from_memory.
Fault places_from_memory();

struct AwaitedSummaries {
  size_t bytes = 0;
  Duration time{};  // Going by earlier reads. Zero if none was like it.
};

class DataService {
 public:
  // Starts following the catalog, feeds the node's Fleet with its holders, and answers holders' joins. The loop
  // must have stopped before the DataService goes.
  DataService(Node& node, boost::asio::thread_pool& workers, std::function<double()> link_bytes_per_s);
  ~DataService();

  // These two do no I/O when warm.
  Async<Permit> authenticate(std::string token, CallKind kind, FindDeadline deadline);
  // Without a timestep, the first that is ready. For a frame, it throws NoTime rather than wait for a silent catalog.
  Async<ReadyTimestep> ready_timestep(std::string dataset, std::optional<uint32_t> timestep,
                                      std::optional<FrameLimit> frame = std::nullopt);
  // After that. Throws if its margins differ, or cannot be compared in time, as those of 0.4.0 or earlier may need to
  // be.
  Async<void> require_compared_margins(TimestepKey key, FrameLimit frame);
  // A frame gives the catalog only a small share of its limit for this.
  Async<Freshness> try_catch_up(std::optional<FrameLimit> frame);
  // From memory. See common/protocol/combining.h.
  void require_combinable(const TimestepFacts& one, const TimestepFacts& other) const;
  // What is still to come from the catalog of that timestep's summaries. It sends for them.
  AwaitedSummaries fetch_summaries(const std::string& dataset, std::optional<uint32_t> timestep);

  Async<DatasetState> create_dataset(Dataset description, Permit permit);
  enum class Filler { uploads, derivation };
  // Also gives the number of the first of the timesteps.
  Async<std::pair<DatasetState, uint32_t>> append(std::string name, AppendRequest request, Filler filler,
                                                  Permit permit);
  // Never from memory.
  Async<DatasetState> dataset(BlockPath path);
  // The same, for a name that is about to be created if it is free.
  Async<std::optional<DatasetState>> find_dataset(std::string name);
  Async<Listing<DatasetState>> describe(BlockPath path);
  Async<Listing<std::vector<DatasetState>>> datasets();
  // As dataset(), for a caller that takes `ready` for all that was saved.
  Async<DatasetState> whole_dataset(BlockPath path);
  Async<void> delete_dataset(std::string name, Permit permit);
  // See gateway/access/deleting.h.
  Async<Listing<std::vector<HiddenDataset>>> hidden_datasets();
  Async<void> delete_hidden(DatasetId id, Permit permit);
  Async<std::string> keep_hidden(DatasetId id, Permit permit);

  // The digits of BlockTree::split().
  Async<void> save_tree(BlockPath path, std::string split, Permit permit);
  // Throws a not_found Fault if a refined timestep has none yet. Ties the path to the dataset that has its name now.
  Async<BlockTree> tree(BlockPath& path);
  Async<Listing<SavedBlocks>> saved_blocks(BlockPath path, bool check_copies);

  // The size of this block with its margin. Ties the path to the dataset that has its name now.
  Async<size_t> transfer_bytes(BlockPath& path);
  // How long an upload's body must be. What is not recovered yet is a 503, since a 409 tells a loader that other bytes
  // are saved.
  Async<size_t> expected_upload_bytes(BlockPath& path);
  Async<void> save_block(BlockPath path, std::string upload, Permit permit);
  // After transfer_bytes(), which has caught up with the catalog.
  Async<std::string> read_block(BlockPath path);
  Async<Listing<std::vector<BlockHolder>>> block_holders(BlockPath path);

  // For reading a tier's voxels. Also ties the path to the dataset that has its name now.
  Async<BlockTree> tree_to_read(BlockPath& path, int tier);
  // After geometry(). See gateway/blocks/box_reading.h.
  Async<std::string> read_box(BlockPath path, LevelBox box, std::function<void()> still_wanted);
  // See gateway/reduce/reducing.h.
  Async<std::string> reduce(const ReductionRequest& request, const ReductionHooks& hooks);
  // See gateway/reduce/deriving.h.
  Async<void> derive(BlockPath path, const wire::Formula& formula, Permit permit, std::function<Async<>(double)> tick);
  // See gateway/reduce/copying.h.
  Async<size_t> copy(BlockPath from, BlockPath to, Permit permit, std::function<Async<>(double)> tick);
  void require_wholly_known(DatasetId source) const;

  // The bodies and answers are the messages of common/protocol/ingest.proto.
  Async<std::string> plan_ingest(std::string body, Permit permit);
  Async<std::string> commit_ingest(std::string body, Permit permit);

  // Returns the token, which is not kept. A user has one token, so a name in use is a conflict.
  Async<std::string> create_token(User user, Permit permit);
  Async<void> revoke_token(std::string user, Permit permit);
  Async<Listing<std::vector<User>>> users();

  // Throws if the token has been revoked, or if this gateway might not know of that. Never asks the catalog.
  Async<void> confirm(Permit permit, Time due = Time::max()) const;

  // The public URLs, from memory.
  std::vector<std::string> gateways() const;

  // Whether this gateway has read the catalog since it started, and has not been retired.
  bool started() const;
  // Returns if it may answer from memory, and otherwise throws the kCutOff Fault.
  Async<void> require_lease() const;

  Async<ClusterStatus> status();

  // Starts rebuilding the catalog from the holders, unless that is under way here.
  void start_recovery(Permit permit, RecoveryChoices choices);
  Async<void> take_site_list(SiteList site, Permit permit);
  const RecoveryReport& recovery() const;
  // See write_off_holders().
  Async<void> write_off_holders(std::vector<std::string> names, bool is_power_cut, Permit permit);

  // Starts moving every copy off the holder, or calls that off.
  Async<void> drain(std::string holder, bool draining, Permit permit);
  // Revokes the holder once it can be spared, and says `done` once that would outlast the catalog.
  Async<DrainProgress> check_drain(std::string holder, Permit permit);
  // Makes every gateway shut the holder out, for good. Its copies are made again from the others. Gives
  // whether it has ever joined.
  Async<bool> revoke_holder(std::string holder, Permit permit);
  // Stops naming the gateway to clients, and waiting for it. If it runs, it serves nobody until it is restarted.
  Async<void> retire_gateway(std::string gateway, Permit permit);
  // See write_off_sessions().
  Async<void> write_off_gateway(std::string gateway, Permit permit);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace dlvr
