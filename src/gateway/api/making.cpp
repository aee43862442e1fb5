#include "gateway/api/making.h"

#include "common/protocol/dataset_json.h"

namespace dlvr {

Async<std::optional<DatasetState>> find_begun(Call& call) {
  const BlockPath path{.dataset = call.names[0], .dataset_id = call.permit.terms().dataset};
  std::optional<DatasetState> begun;
  if (path.dataset_id) {
    begun = co_await call.api.data.dataset(path);
  } else {
    begun = co_await call.api.data.find_dataset(path.dataset);
  }
  call.permit.require_for_dataset(path.dataset);
  co_return begun;
}

Async<> keep_to(Call& call, DatasetId dataset, bool wants_progress) {
  call.permit.terms().dataset = dataset;
  call.permit.terms().as_of.reset();
  const Json line = {{"status", "running"}, {"done", 0.0}, {"dataset_id", id_text(dataset)}};
  if (wants_progress) co_await call.send_line(dump(line) + '\n');
}

Async<> require_sources_there(Call& call, std::span<const DatasetState> sources) {
  for (const DatasetState& source : sources) {
    const BlockPath path{.dataset = source.description.name, .dataset_id = source.id};
    co_await call.api.data.dataset(path);
  }
}

Async<Answer> answer_made(Call& call) {
  const BlockPath path{.dataset = call.names[0], .dataset_id = call.permit.terms().dataset};
  const DatasetState saved = co_await call.api.data.dataset(path);
  const auto write = [&] { return Answer{200, dump({{"status", "ok"}, {"dataset", to_json(saved)}}) + '\n'}; };
  co_return co_await call.off_loop(write);
}

}  // namespace dlvr
