#include "gateway/reduce/deriving.h"

#include "common/protocol/combining.h"
#include "common/protocol/convert.h"
#include "common/volume/leaf_cut.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/saving_trees.h"
#include "gateway/reduce/cube_maker.h"
#include "gateway/reduce/fan_out.h"

namespace dlvr {
namespace {

using Found = std::vector<OtherSources>;  // By input.

std::vector<DatasetPtr> inputs_of(const Directory& directory, const Dataset& derived) {
  std::vector<DatasetPtr> inputs;
  for (const DatasetId id : derived.inputs) {
    if (inputs.emplace_back(directory.find(id))) continue;
    throw Fault(FaultKind::not_found, "no_such_dataset", "an input has been deleted in the meantime");
  }
  return inputs;
}

// A derived timestep has its inputs' tree.
Async<BlockTree> take_inputs_tree(Context& context, Recovery& recovery, UploadTarget target) {
  const std::vector<DatasetPtr> inputs = inputs_of(context.catalog.directory(), target.dataset->description);
  if (std::ranges::none_of(inputs, [](const DatasetPtr& input) { return input->description.refined; }))
    co_return BlockTree(target.geometry());
  const BlockTable first = co_await saved_timestep(context, inputs[0], target.timestep);
  for (const DatasetPtr& input : inputs) {
    const BlockTable table = co_await saved_timestep(context, input, target.timestep);
    require_same_leaves(inputs[0]->description, first.tree(), input->description, table.tree(), target.timestep);
  }
  co_await save_tree(context, recovery, target, first.tree());
  co_return first.tree();
}

class Deriver {
 public:
  Deriver(Context& context, Layouts& layouts, UploadTarget target, BlockTree tree, const wire::Formula& formula)
      : context_(context), layouts_(layouts), target_(std::move(target)), tree_(std::move(tree)), formula_(formula) {}

  Async<> run(Tick tick) {
    co_await tick(0);
    const BlockTable table = co_await context_.block_table(target_.dataset, target_.timestep);
    lost_ = co_await blocks_without_copies(context_, table);
    if (lost_.empty() && table.is_complete()) co_return;
    for (const DatasetPtr& input : inputs_) {
      BlockTable places = co_await saved_timestep(context_, input, target_.timestep);
      first_places_.push_back(std::move(places));
    }
    const std::function<Async<>(CubeId)> make_one = std::bind_front(&Deriver::make_from_any_copies, this);
    co_await maker_.for_each_cube(make_one, std::move(tick));
  }

 private:
  Async<> make_from_any_copies(CubeId cube) {
    std::exception_ptr failure;
    try {
      const Found on_record(inputs_.size());
      co_return co_await make(cube, on_record);
    } catch (const Fault& fault) {
      if (fault.kind != FaultKind::unavailable || maker_.has_failed()) throw;
      failure = std::current_exception();
    }
    const Found spares = co_await find_spare_inputs(maker_.pieces().blocks_of(cube));
    if (maker_.has_failed() || std::ranges::all_of(spares, &OtherSources::empty)) std::rethrow_exception(failure);
    co_await make(cube, spares);
  }

  // Of the blocks that a holder has which was not on record at the start.
  Async<Found> find_spare_inputs(std::vector<BlockId> cube) {
    const std::vector<BlockId> blocks = co_await input_blocks(cube);
    Found spares;
    for (const BlockTable& table : first_places_) {
      spares.push_back(co_await find_sources(context_, table, blocks));
      std::erase_if(spares.back(), [&](const auto& found) { return !has_spare(table, found.first, found.second); });
    }
    co_return spares;
  }

  Async<> make(CubeId cube, const Found& found) {
    const std::vector<BlockId> blocks = maker_.pieces().blocks_of(cube);
    const std::shared_ptr<const Layout> layout = co_await layouts_.get(target_.dataset, target_.timestep);
    const BlockTable table = co_await context_.block_table(target_.dataset, target_.timestep);
    const auto is_done = [&](BlockId block) {
      return is_saved(table.replicas()[block]) && !table.is_unproven(block) && !lost_.contains(block);
    };
    if (std::ranges::all_of(blocks, is_done)) co_return;
    wire::DeriveBlocks order = co_await order_for(blocks, found);
    const Replicas places = maker_.places_for(cube, *layout, table, lost_);
    try {
      co_await maker_.save(cube, blocks, places, std::move(order));
    } catch (const Fault& fault) {
      if (fault.reason != "other_content") throw;
      throw Fault(fault.kind, fault.reason,
                  "its blocks now come out with other bits than were saved, as logarithms and powers do that 0.4.0 or "
                  "earlier derived. Derive it under a new name, or delete it first.");
    }
  }

  // A cube's, and those that its margin reaches into.
  Async<std::vector<BlockId>> input_blocks(const std::vector<BlockId>& cube) const {
    const auto find = [&] {
      std::set<BlockId> met;
      for (const BlockId block : cube)
        std::ranges::copy(leaves_meeting(tree_, with_margin(tree_, block)), std::inserter(met, met.end()));
      return std::vector(met.begin(), met.end());
    };
    if (tree_.is_uniform()) co_return find();
    co_return co_await run_on(bulk_threads(), find);  // A margin may hold a whole deep mesh.
  }

  Async<wire::DeriveBlocks> order_for(const std::vector<BlockId>& cube, const Found& found) {
    const std::vector<BlockId> blocks = co_await input_blocks(cube);
    wire::DeriveBlocks order;
    *order.mutable_of() = to_wire(target_.key());
    *order.mutable_geometry() = to_wire(tree_);
    *order.mutable_formula() = formula_;
    order.set_corner(cube.front());
    order.set_leaves(cube.size());
    order.set_edge(maker_.pieces().edge());
    for (size_t input = 0; input < inputs_.size(); ++input) {
      const BlockTable table = co_await saved_timestep(context_, inputs_[input], target_.timestep);
      *order.add_inputs() = sources_of(context_, table, blocks, found[input]);
    }
    co_return order;
  }

  Context& context_;
  Layouts& layouts_;
  const UploadTarget target_;
  const BlockTree tree_;
  const wire::Formula& formula_;
  CubeMaker maker_{context_, target_};
  const std::vector<DatasetPtr> inputs_ = inputs_of(context_.catalog.directory(), target_.dataset->description);
  std::vector<BlockTable> first_places_;  // By input.
  std::set<BlockId> lost_;
};

}  // namespace

Async<> derive_timestep(Context& context, Recovery& recovery, Layouts& layouts, UploadTarget target,
                        const wire::Formula& formula, std::function<Async<>(double)> tick) {
  const BlockTree tree = co_await take_inputs_tree(context, recovery, target);
  const auto all = std::views::iota(BlockId{0}, tree.leaf_count());
  std::vector<BlockId> blocks(all.begin(), all.end());
  co_await require_not_forgotten(context, recovery, target, std::move(blocks));
  Deriver deriver(context, layouts, std::move(target), tree, formula);
  co_await deriver.run(std::move(tick));
}

}  // namespace dlvr
