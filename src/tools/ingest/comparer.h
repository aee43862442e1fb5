#pragma once

#include <functional>
#include <map>

#include "tools/ingest/gateway_calls.h"
#include "tools/ingest/sender.h"

namespace dlvr {

// Holds a source against the blocks that are saved, so that two arrays never mix in one timestep. Each method throws a
// conflict if one differs. No block is compared twice.
class Comparer {
 public:
  // Of the share's blocks that have been found alike. From any thread, but one at a time.
  using OnProgress = std::function<void(uint32_t timestep, size_t alike)>;

  // `own` are the blocks of the share, rising. All its timesteps have this tree.
  Comparer(GatewayCalls& gateway, BlockTree tree, JobShare share, std::vector<BlockId> own, WriterLimits limits,
           OnProgress on_progress)
      : gateway_(gateway),
        tree_(std::move(tree)),
        share_(share),
        own_(std::move(own)),
        limits_(limits),
        on_progress_(std::move(on_progress)) {}

  const BlockTree& tree() const { return tree_; }
  const std::vector<BlockId>& own() const { return own_; }

  // The saved blocks of the share, and some of other shares. Once the others have saved all but their last blocks, all
  // of theirs are compared: so one of the writers checks the whole timestep before it can become ready. `open` is
  // called only if there is something to compare.
  void compare_saved(uint32_t timestep, const std::function<const VolumeSource&()>& open);

  // The same without the share's own.
  void compare_others(uint32_t timestep, const VolumeSource& source);

  // The plan's saved blocks.
  void compare(uint32_t timestep, const VolumeSource& source, const wire::IngestPlan& plan);

  // Reads the share again, and throws a bad_input Fault if one no longer has its fingerprint. `meanwhile` is called
  // now and then, on the caller's thread.
  void require_unchanged(uint32_t timestep, const VolumeSource& source, const std::map<BlockId, Fingerprint>& as_read,
                         const std::function<void()>& meanwhile) const;

  static Fault changed(uint32_t timestep);
  Fault differs(uint32_t timestep, BlockId block) const;

 private:
  bool is_own(BlockId block) const { return std::ranges::binary_search(own_, block); }
  std::vector<BlockId> to_compare_of_others(std::vector<BlockId> saved, const VolumeSource& source) const;
  void compare(uint32_t timestep, const VolumeSource& source, std::vector<BlockId> blocks);
  std::vector<bool>& alike(uint32_t timestep);

  GatewayCalls& gateway_;
  const BlockTree tree_;
  const JobShare share_;
  const std::vector<BlockId> own_;
  const WriterLimits limits_;
  const OnProgress on_progress_;
  std::map<uint32_t, std::vector<bool>> alike_;  // By timestep and block.
};

}  // namespace dlvr
