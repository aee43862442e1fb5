#include "gateway/reduce/deriving.h"

#include "common/protocol/convert.h"
#include "common/volume/level_box.h"
#include "gateway/reduce/cube_maker.h"
#include "gateway/reduce/fan_out.h"

namespace dlvr {
namespace {

using Found = std::vector<OtherSources>;  // By input.

class Deriver {
 public:
  Deriver(Context& context, Layouts& layouts, UploadTarget target, const wire::Formula& formula)
      : context_(context), layouts_(layouts), target_(std::move(target)), formula_(formula) {
    for (const DatasetId id : target_.dataset->description.inputs) {
      if (inputs_.emplace_back(context.catalog.directory().find(id))) continue;
      throw Fault(FaultKind::not_found, "no_such_dataset", "an input has been deleted in the meantime");
    }
  }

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
    const Found spares = co_await find_spare_inputs(maker_.cubes().blocks_of(cube).front());
    if (maker_.has_failed() || std::ranges::all_of(spares, &OtherSources::empty)) std::rethrow_exception(failure);
    co_await make(cube, spares);
  }

  // Of the blocks that a holder has which was not on record at the start.
  Async<Found> find_spare_inputs(BlockId corner) {
    const std::vector<BlockId> blocks = input_blocks(corner);
    Found spares;
    for (const BlockTable& table : first_places_) {
      spares.push_back(co_await find_sources(context_, table, blocks));
      std::erase_if(spares.back(), [&](const auto& found) { return !has_spare(table, found.first, found.second); });
    }
    co_return spares;
  }

  Async<> make(CubeId cube, const Found& found) {
    const std::vector<BlockId> blocks = maker_.cubes().blocks_of(cube);
    const std::shared_ptr<const Layout> layout = co_await layouts_.get(target_.dataset, target_.timestep);
    const BlockTable table = co_await context_.block_table(target_.dataset, target_.timestep);
    const auto is_done = [&](BlockId block) {
      return is_saved(table.replicas()[block]) && !table.is_unproven(block) && !lost_.contains(block);
    };
    if (std::ranges::all_of(blocks, is_done)) co_return;
    wire::DeriveBlocks order = co_await order_for(blocks.front(), found);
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
  std::vector<BlockId> input_blocks(BlockId corner) const {
    const Geometry& geometry = target_.geometry();
    const IndexBox cube = geometry.cell_around(geometry.block_at(corner), maker_.edge());
    const IndexBox box = LevelBox{0, geometry.voxels_of(cube, 0, kUploadMargin)}.blocks(geometry);
    std::vector<BlockId> blocks(box.count());
    for (int64_t n = 0; n < box.count(); ++n) blocks[n] = geometry.block_id(box.at(n));
    return blocks;
  }

  Async<wire::DeriveBlocks> order_for(BlockId corner, const Found& found) {
    wire::DeriveBlocks order;
    *order.mutable_of() = to_wire(target_.key());
    *order.mutable_geometry() = to_wire(target_.geometry());
    *order.mutable_formula() = formula_;
    order.set_corner(corner);
    order.set_edge(maker_.edge());
    for (size_t input = 0; input < inputs_.size(); ++input) {
      const BlockTable table = co_await saved_timestep(context_, inputs_[input], target_.timestep);
      *order.add_inputs() = sources_of(context_, table, input_blocks(corner), found[input]);
    }
    co_return order;
  }

  Context& context_;
  Layouts& layouts_;
  const UploadTarget target_;
  const wire::Formula& formula_;
  CubeMaker maker_{context_, target_};
  std::vector<DatasetPtr> inputs_;
  std::vector<BlockTable> first_places_;  // By input.
  std::set<BlockId> lost_;
};

}  // namespace

Async<> derive_timestep(Context& context, Layouts& layouts, UploadTarget target, const wire::Formula& formula,
                        std::function<Async<>(double)> tick) {
  Deriver deriver(context, layouts, std::move(target), formula);
  co_await deriver.run(std::move(tick));
}

}  // namespace dlvr
