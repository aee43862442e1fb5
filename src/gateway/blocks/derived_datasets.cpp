#include "gateway/blocks/derived_datasets.h"

namespace dlvr {

void require_not_derived(const Dataset& dataset) {
  if (dataset.expression.empty()) return;
  throw Fault(FaultKind::conflict, "dataset_exists",
              "expression: the dataset was derived as " + dataset.expression +
                  ", and takes no uploads. Derive it again, or upload to a copy that `dlvr dataset copy` makes.");
}

Async<> require_uploadable(Context& context, UploadTarget target, std::vector<BlockId> blocks) {
  const Dataset& dataset = target.dataset->description;
  if (dataset.expression.empty()) co_return;
  const BlockTable table = co_await context.block_table(target.dataset, target.timestep);
  const auto is_on_record = [&](BlockId block) { return is_saved(table.replicas()[block]); };
  if (dataset.arithmetic != 0 || !std::ranges::all_of(blocks, is_on_record)) require_not_derived(dataset);
}

}  // namespace dlvr
