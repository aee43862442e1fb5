#include "holder/reducing/derive_service.h"

#include "common/base/machine.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/convert.h"
#include "holder/reducing/derivation.h"
#include "holder/store/answers.h"

namespace dlvr {
namespace {

constexpr unsigned kMostThreads = 8;

// `give_way` does not throw, so a write that has begun is finished.
wire::MadeBlocks save(Derivation& derivation, BlockBatch batch, Store& store, const Pace& pace, const Pace& give_way) {
  derivation.add_blocks_to(batch, pace);
  wire::MadeBlocks made;
  for (const PackedBlock& block : batch.blocks) *made.add_blocks() = to_wire(block);
  put_blocks(store, batch.put, std::as_bytes(std::span(batch.voxels)), give_way);
  made.set_room_bytes(store.room_bytes());
  return made;
}

}  // namespace

DeriveService::DeriveService(Node& node, Store& store, NewBlockRoom& memory, Pace pace, std::function<double()> cores)
    : node_(node), store_(store), memory_(memory), pace_(std::move(pace)), cores_(std::move(cores)) {
  node.router().serve<wire::DeriveBlocks, wire::MadeBlocks>(Role::gateway,
                                                            std::bind_front(&DeriveService::derive, this));
}

Async<Parcel<wire::MadeBlocks>> DeriveService::derive(Incoming<wire::DeriveBlocks> call) {
  if (!threads_) threads_.emplace(std::min(usable_cores(), kMostThreads));
  const Pace pace = [&] {
    pace_();
    require_not_stopped(call.stop);
  };
  std::set<BlockKey> unreadable;
  while (true) {
    DerivationInputs inputs(call.message, store_, unreadable);
    const std::unique_ptr<Derivation> derivation = Derivation::of(call.message, inputs);
    // One fetches while another is worked out. If all began at once, they would crowd out reads and repair, and none
    // would end before the gateway took the holder for stuck.
    const auto at_once = static_cast<size_t>(std::max(std::ceil(2 * cores_()), 1.0));
    const std::shared_ptr<void> turn = co_await turns_.take(derivation->memory_bytes(), at_once);
    const std::shared_ptr<void> room = co_await memory_.take(derivation->memory_bytes());
    const size_t unreadable_before = unreadable.size();
    for (const DerivationStage& stage : derivation->stages(working_bytes(node_.config()))) {
      co_await inputs.fetch(node_.endpoint(), stage, call.stop);
      const std::shared_ptr<void> excess = co_await memory_.take_excess(derivation->memory_bytes());
      const auto work_out = [&] {
        pace();
        derivation->work_out(stage, pace);
        inputs.drop_fetched();
      };
      co_await run_on(*threads_, work_out);
    }
    if (unreadable.size() > unreadable_before) continue;
    const std::shared_ptr<void> excess = co_await memory_.take_excess(derivation->memory_bytes());
    const auto finish = [&] {
      return Parcel<wire::MadeBlocks>{
          save(*derivation, {from_wire(call.message.of()), inputs.tree()}, store_, pace, pace_)};
    };
    co_return co_await run_on(*threads_, finish);
  }
}

}  // namespace dlvr
