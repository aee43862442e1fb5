#include "gateway/reduce/copying.h"

#include <fmt/ranges.h>

#include "catalog/records/recovering.h"
#include "common/protocol/convert.h"
#include "gateway/blocks/bulk_threads.h"

namespace dlvr {
namespace {

class TimestepCopier {
 public:
  TimestepCopier(Context& context, Layouts& layouts, DatasetPtr source, UploadTarget target)
      : context_(context), layouts_(layouts), source_(std::move(source)), target_(std::move(target)) {}

  Async<size_t> run(Tick tick) {
    co_await tick(0);
    const BlockTable from = co_await source_table();
    if (from.saved_count() == 0) co_return 0;
    if (source_->margins_of(target_.timestep) == Margins::exact)
      co_await have_margins_judged_exactly(context_, target_);
    const BlockTable to = co_await context_.block_table(target_.dataset, target_.timestep);
    lost_ = co_await blocks_without_copies(context_, to);
    const auto count_wanted = [&] {
      return std::ranges::count_if(from.saved_blocks(), [&](BlockId block) { return is_wanted(block, from, to); });
    };
    if (const auto wanted = co_await run_on(bulk_threads(), count_wanted); wanted == 0) co_return 0;
    out_of_reach_ = co_await blocks_without_copies(context_, from);
    const std::function<Async<>(CubeId)> copy = std::bind_front(&TimestepCopier::copy_cube, this);
    co_await maker_.for_each_cube(copy, std::move(tick));
    co_return left_out_;
  }

 private:
  Async<BlockTable> source_table() {
    co_await find_same_dataset(context_, source_->description.name, source_->id, target_.timestep);
    co_return co_await context_.block_table(source_, target_.timestep);
  }

  bool is_wanted(BlockId block, const BlockTable& from, const BlockTable& to) const {
    if (!is_saved(from.replicas()[block])) return false;
    if (!is_saved(to.replicas()[block])) return true;
    if (from.fingerprints()[block] == to.fingerprints()[block]) return lost_.contains(block) || to.is_unproven(block);
    throw Fault(FaultKind::conflict, "other_content",
                fmt::format("block {} of timestep {} has been uploaded to the copy with other content", block,
                            target_.timestep));
  }

  Async<> copy_cube(CubeId cube) {
    const BlockTable from = co_await source_table();
    const BlockTable to = co_await context_.block_table(target_.dataset, target_.timestep);
    std::vector<BlockId> blocks = maker_.pieces().blocks_of(cube);
    std::erase_if(blocks, [&](BlockId block) { return !is_wanted(block, from, to); });
    if (blocks.empty()) co_return;

    std::exception_ptr failure;
    try {
      const OtherSources none;
      if (std::ranges::none_of(blocks, [&](BlockId block) { return out_of_reach_.contains(block); }))
        co_return co_await save(cube, blocks, from, to, none);
    } catch (const Fault& fault) {
      if (fault.kind != FaultKind::unavailable || maker_.has_failed()) throw;
      failure = std::current_exception();
    }
    const OtherSources found = co_await find_sources(context_, from, blocks);
    const size_t gone = std::erase_if(blocks, [&](BlockId block) { return !found.contains(block); });
    const auto is_news = [&](const auto& entry) { return has_spare(from, entry.first, entry.second); };
    if (failure && gone == 0 && std::ranges::none_of(found, is_news)) std::rethrow_exception(failure);
    left_out_ += gone;
    if (!blocks.empty()) co_await save(cube, blocks, from, to, found);
  }

  Async<> save(CubeId cube, const std::vector<BlockId>& blocks, const BlockTable& from, const BlockTable& to,
               const OtherSources& others) {
    const std::shared_ptr<const Layout> recorded = co_await layouts_.get(target_.dataset, target_.timestep);
    Layout layout = *recorded;
    if (!layout.lead) layout.lead = from;  // The source's holders need no network.
    wire::CopyBlocks order;
    *order.mutable_to() = to_wire(target_.key());
    *order.mutable_geometry() = to_wire(from.tree());
    *order.mutable_from() = sources_of(context_, from, blocks, others);
    for (const BlockId block : blocks) {
      if (const VoxelHash hash = from.hash_of(from.key_of(block)); hash != kNoVoxelHash)
        (*order.mutable_hashes())[block].assign(hash.data(), hash.size());
    }
    const Replicas places = maker_.places_for(cube, layout, to, lost_);
    co_await maker_.save(cube, blocks, places, std::move(order));
  }

  Context& context_;
  Layouts& layouts_;
  const DatasetPtr source_;
  const UploadTarget target_;
  CubeMaker maker_{context_, target_};
  std::set<BlockId> lost_, out_of_reach_;  // Of the copy's blocks, and of the source's.
  size_t left_out_ = 0;
};

}  // namespace

Async<size_t> copy_timestep(Context& context, Layouts& layouts, DatasetPtr source, UploadTarget target, Tick tick) {
  TimestepCopier copier(context, layouts, std::move(source), std::move(target));
  co_return co_await copier.run(std::move(tick));
}

void require_wholly_known(const Directory& directory, DatasetId source) {
  const DatasetPtr dataset = directory.find(source);
  if (!dataset || !is_sealed(directory, *dataset)) return;
  // Even one may have a block's last copy, if the other two have since been revoked or emptied.
  std::vector<std::string> may_return;
  for (const auto& [name, holder] : directory.holders) {
    if (!holder.revoked() && may_have_forgotten_blocks_of(directory, holder.id())) may_return.push_back(name);
  }
  if (may_return.empty()) return;
  throw Fault(FaultKind::conflict, "not_recovered",
              fmt::format("all that is on record of \"{0}\" is copied, but holders that have not been heard since the "
                          "catalog was lost may have more of it. So keep \"{0}\", and repeat this once they are back, "
                          "or `dlvr keys revoke` has shut them out for good: {1}",
                          dataset->description.name, fmt::join(may_return, ", ")));
}

}  // namespace dlvr
