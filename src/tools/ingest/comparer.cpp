#include "tools/ingest/comparer.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/parallel.h"
#include "common/protocol/convert.h"
#include "tools/ingest/packing.h"

namespace dlvr {
namespace {

constexpr size_t kMostBlocksPerPlan = 65536;
constexpr size_t kClumpsForEachThread = 8;

// A sample of other shares has as many blocks as the writer's own, and at least this many voxels.
constexpr size_t kLeastSampledVoxels = size_t{1} << 28;

// Most of comparing is reading, and that takes a call for each row. So rows are long, as far as the memory allows.
constexpr uint64_t kMostClumpsInARow = 4;

struct Reading {
  unsigned threads;
  int length;  // As clump() takes it.
};

Reading reading_for(const Geometry& geometry, const WriterLimits& limits) {
  const uint64_t side = geometry.block + 2 * kUploadMargin;
  const uint64_t copies = limits.memory_bytes / (sizeof(float) * side * side * side);
  // A thread holds its row as read, perhaps as turned too, and one block's levels.
  const uint64_t length = std::clamp<uint64_t>(copies / 3, 1, kMostClumpsInARow);
  return {static_cast<unsigned>(std::clamp<uint64_t>(copies / (2 * length + 1), 1, limits.threads)),
          static_cast<int>(length)};
}

}  // namespace

std::vector<bool>& Comparer::alike(uint32_t timestep) {
  return alike_.try_emplace(timestep, tree_.leaf_count()).first->second;
}

void Comparer::compare_saved(uint32_t timestep, const std::function<const VolumeSource&()>& open) {
  const std::vector<BlockId> saved = gateway_.saved_blocks(timestep);
  if (saved.empty()) return;
  const VolumeSource& source = open();
  std::vector<BlockId> blocks = to_compare_of_others(saved, source);
  std::ranges::set_intersection(saved, own_, std::back_inserter(blocks));
  compare(timestep, source, std::move(blocks));
}

void Comparer::compare_others(uint32_t timestep, const VolumeSource& source) {
  compare(timestep, source, to_compare_of_others(gateway_.saved_blocks(timestep), source));
}

std::vector<BlockId> Comparer::to_compare_of_others(std::vector<BlockId> saved, const VolumeSource& source) const {
  std::erase_if(saved, [this](BlockId block) { return is_own(block); });
  const bool is_last_writer = std::cmp_less(tree_.leaf_count() - own_.size() - saved.size(), share_.count);
  const size_t edge = tree_.geometry().block, count = std::max(own_.size(), kLeastSampledVoxels / (edge * edge * edge));
  if (saved.size() <= count || (is_last_writer && !source.is_formula())) return saved;
  std::vector<BlockId> sample(count);
  for (size_t n = 0; n < count; ++n) sample[n] = saved[n * saved.size() / count];
  return sample;
}

void Comparer::compare(uint32_t timestep, const VolumeSource& source, std::vector<BlockId> blocks) {
  std::erase_if(blocks, [&known = alike(timestep)](BlockId block) { return known.at(block); });
  for (size_t done = 0; done < blocks.size(); done += kMostBlocksPerPlan) {
    const auto some = std::span(blocks).subspan(done, std::min(kMostBlocksPerPlan, blocks.size() - done));
    compare(timestep, source, gateway_.fingerprints(timestep, some));
  }
}

void Comparer::compare(uint32_t timestep, const VolumeSource& source, const wire::IngestPlan& plan) {
  std::vector<bool>& known = alike(timestep);
  std::map<BlockId, Fingerprint> saved;
  std::vector<BlockId> blocks;
  for (const wire::BlockPlacement& placement : plan.blocks()) {
    require_wire(placement.block() < known.size(), "plan");
    if (!placement.saved() || known[placement.block()]) continue;
    saved[placement.block()] = placement.fingerprint();
    blocks.push_back(placement.block());
  }
  size_t own_alike = std::ranges::count_if(own_, [&](BlockId block) { return known[block]; });
  const Reading reading = reading_for(tree_.geometry(), limits_);
  const std::vector<Clump> clumps = clump(tree_, blocks, reading.length);
  std::mutex reporting;
  for_each_in_parallel(clumps.size(), reading.threads, [&](size_t index) {
    const Clump& members = clumps[index];
    const std::vector<Fingerprint> found = fingerprints_of(source, tree_, members);
    const std::scoped_lock lock(reporting);
    for (size_t n = 0; n < members.size(); ++n) {
      if (found[n] != saved.at(members[n])) throw differs(timestep, members[n]);
      known[members[n]] = true;
      own_alike += is_own(members[n]) ? 1 : 0;
    }
    on_progress_(timestep, own_alike);
  });
}

void Comparer::require_unchanged(uint32_t timestep, const VolumeSource& source,
                                 const std::map<BlockId, Fingerprint>& as_read,
                                 const std::function<void()>& meanwhile) const {
  const auto [threads, length] = reading_for(tree_.geometry(), limits_);
  const std::vector<Clump> clumps = clump(tree_, own_, length);
  const size_t at_once = kClumpsForEachThread * threads / length;
  for (size_t done = 0; done < clumps.size(); done += at_once) {
    for_each_in_parallel(std::min(at_once, clumps.size() - done), threads, [&](size_t index) {
      const Clump& members = clumps[done + index];
      const auto before = [&](BlockId block) { return as_read.at(block); };
      if (!std::ranges::equal(members, fingerprints_of(source, tree_, members), {}, before)) throw changed(timestep);
    });
    meanwhile();
  }
}

Fault Comparer::changed(uint32_t timestep) {
  return {FaultKind::bad_input, "bad_file",
          fmt::format("the file of timestep {} has changed since the upload began. Load a copy that stays as it is.",
                      timestep)};
}

Fault Comparer::differs(uint32_t timestep, BlockId block) const {
  return {FaultKind::conflict, "other_content",
          fmt::format("timestep {} of '{}' is already saved with other values (block {} differs). Saved blocks never "
                      "change: choose another name, or delete the dataset first.",
                      timestep, gateway_.dataset().name, block)};
}

}  // namespace dlvr
