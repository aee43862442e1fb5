// The catalog records blocks in pages of consecutive ids. This is a page's content, and the rules for changing it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/fault.h"
#include "common/protocol/catalog.pb.h"
#include "common/protocol/seams.h"
#include "common/protocol/voxel_hash.h"
#include "image/score/timestep.h"

namespace dlvr {

constexpr BlockId kPageBlocks = 128;

constexpr uint32_t page_count(BlockId blocks) { return (blocks + kPageBlocks - 1) / kPageBlocks; }
constexpr BlockId page_size(BlockId blocks, uint32_t page) {
  return std::min(kPageBlocks, blocks - page * kPageBlocks);
}

// In a place that a recovery has found no copy for, until repair fills it. The first place is never vacant.
constexpr HolderId kNoHolder = UINT16_MAX;

constexpr bool has_vacancy(const Replicas& replicas) { return replicas[1] == kNoHolder || replicas[2] == kNoHolder; }
constexpr bool is_saved(const Replicas& replicas) { return replicas[0] != replicas[1]; }
constexpr bool is_home(const Replicas& replicas, HolderId holder) {
  return is_saved(replicas) && (replicas[0] == holder || replicas[1] == holder || replicas[2] == holder);
}

struct ReplicasPage {
  // The empty string is a page with nothing saved. Throws a Fault on a record of another size.
  static ReplicasPage decode(const std::string& bytes, BlockId size);
  std::string encode() const;
  bool operator==(const ReplicasPage&) const = default;

  std::vector<Fingerprint> fingerprints;
  std::vector<Replicas> replicas;
  std::vector<VoxelHash> hashes;  // Empty if no block has one.
  SeamSums seams;
  // The places in this page of blocks that a recovery found with neither a receipt nor three copies, though no loss was
  // known. Their uploads were probably never confirmed, so their timestep is not ready until repair has made three.
  std::set<uint32_t> unproven;
};

// Saves a block, or moves a saved one.
struct BlockChange {
  BlockId block = 0;
  Fingerprint fingerprint = 0;
  Replicas replicas{};
  uint64_t fence_round = 0;        // From before the new replicas confirmed their copies.
  std::optional<Summary> summary;  // To save it.
  Replicas from{};                 // To move it: its replicas until now.
  bool is_upload = false;          // It then saves nothing in a dataset that is closed: see recovering.h.
  bool is_joint = false;           // It is made only if all that are written with it are.
  VoxelHash hash{};                // To save it.
  SeamSums seams;                  // Likewise.
  bool sums_page = false;          // It only gives the block's page `seams`, which are over all the page's blocks.
  bool adds_hash = false;          // It only gives `hash` to the saved block, if that has none.
  bool is_unproven = false;        // To save it. See ReplicasPage.
};

enum class ChangeOutcome {
  done,      // Or it had been done before.
  conflict,  // It is saved with other content, or it has moved meanwhile.
  fenced,    // The new replicas must confirm their copies again.
  closed,    // The catalog may have forgotten that it is saved.
  skipped,   // It is joint, and another has a conflict.
};

bool is_fenced(const BlockChange& change, const record::Fence& fence);

// `summaries` is the page of the same number, and is not touched by a move.
ChangeOutcome apply(const BlockChange& change, const record::Fence& fence, bool is_closed, ReplicasPage& page,
                    std::string& summaries);

// Throws damaged_record() unless it parses.
void parse_record(const std::string& bytes, google::protobuf::Message& record);
Fault damaged_record(const std::string& what);

}  // namespace dlvr
