#pragma once

#include <atomic>
#include <map>

#include "common/net/connection.h"
#include "common/protocol/tile_reads.pb.h"
#include "holder/lending/loan.h"
#include "holder/reducing/block_reducer.h"
#include "holder/reducing/scan_buffers.h"

namespace dlvr {

// One wire::ReduceBlocks on its holder. It is cut into pieces of a few blocks, which threads reduce side by side.
// Thread-safe.
class LocalBatch {
 public:
  // Blocks of one field that the holder lacks, and that the same peers have.
  struct Errand {
    size_t field = 0;
    std::vector<BlockKey> keys;
    std::vector<const wire::Source*> sources;
  };
  // By field and block. The tiles lie in the attachment.
  using Fetched = std::map<std::pair<size_t, BlockId>, std::pair<TileSet, Attachment>>;
  // Blocks until peers have met the need, or throws a Fault.
  using FetchTiles = std::function<Need(std::vector<const wire::Source*>, wire::ReadTiles, Need)>;

  // How far a block that is read in slabs has come. It holds no voxels.
  struct SlabScan {
    size_t piece = 0;
    std::unique_ptr<BlockReducer> reducer;
    std::vector<std::optional<CheckedTiles>> peers_indices;  // By field.
    std::vector<bool> tiles_left;
    bool is_done = false;
  };

  // Throws a Fault if the message is malformed.
  LocalBatch(wire::ReduceBlocks order, Store& store, ScanBuffers& buffers, const Pace& pace, size_t room_bytes);

  size_t pieces() const { return (keys_[0].size() + blocks_per_piece_ - 1) / blocks_per_piece_; }
  size_t block_bytes() const { return block_bytes_; }
  size_t piece_bytes() const { return blocks_per_piece_ * plan_.inputs * block_bytes_ / ((slabs_ + 1) / 2); }
  bool may_fetch() const { return !sources_.empty(); }
  bool needs_peers(size_t piece) const;
  bool is_in_slabs() const { return slabs_ > 1; }
  // Whether finish() is quick enough for the loop.
  bool is_small() const;

  std::vector<Errand> errands(size_t piece) const;
  wire::ReadBlocks request_for(const Errand& errand) const;
  // Throws a Fault unless a peer's answer has some of the blocks, and nothing wrong.
  Fetched check_copies(const Errand& errand, const Parcel<wire::BlockCopies>& copies) const;

  void reduce(size_t piece, const Fetched& fetched);
  // In its place, and with no errands, if it is in slabs. A piece is then one block.
  void reduce_slab(SlabScan& scan, const FetchTiles& fetch);
  Parcel<wire::Reduced> finish();

  static Fault stopped() { return {FaultKind::unavailable, "stopped", "the gateway no longer wants this"}; }
  // Whether its result is so large that it should begin no more pieces.
  bool is_full() const { return is_full_; }
  // Call it on the loop, since it ends the fetches.
  void stop() { stop_.request_stop(); }
  bool is_stopped() const { return stop_.stop_requested(); }
  std::stop_token stop_token() const { return stop_.get_token(); }

 private:
  std::span<const BlockKey> keys_of(size_t field, size_t piece) const;
  std::unique_ptr<BlockReducer> take_reducer();
  void reduce_block(size_t index, const Fetched& fetched, BlockReducer& reducer, ScanBuffers::ByField& buffers);
  void take_result(BlockId block, BlockReducer& reducer);
  // Nothing if the holder is to read its own copy.
  std::optional<std::vector<const wire::Source*>> sources_of(size_t field, const BlockKey& key) const;
  void require_geometry(BlockId block, const TileSet& tiles) const;
  void note_lacking(BlockId block, const Fault& fault);
  // With nothing chosen, it gives the indices.
  std::vector<TileSet> read_slab(SlabScan& scan, const std::vector<bool>& chosen, const FetchTiles& fetch);
  void pace() const;

  const wire::ReduceBlocks order_;
  const ReductionPlan plan_;
  Store& store_;
  ScanBuffers& buffers_;
  const Pace& pace_;
  const size_t block_bytes_, blocks_per_piece_;
  const size_t slabs_;  // In which a block is read. Several, if one of each field would not fit in the room.
  std::vector<std::vector<BlockKey>> keys_;  // By field.
  std::map<std::pair<size_t, BlockId>, const wire::SourcedBlocks*> sources_;
  std::stop_source stop_;
  std::atomic<bool> is_full_ = false;

  std::mutex mutex_;  // Guards the rest.
  std::vector<std::unique_ptr<BlockReducer>> idle_reducers_;
  std::optional<Totals> totals_;
  std::string columns_;
  wire::Reduced reply_;
};

}  // namespace dlvr
