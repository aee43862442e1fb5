#include "gateway/repair/noted_times.h"

namespace dlvr {

Async<bool> knows_by_another_time(Context& context, HolderId holder, TimestepKey timestep) {
  constexpr Duration kCallTimeout = std::chrono::seconds(30);
  const DatasetPtr dataset = context.catalog.directory().find(timestep.dataset);
  if (!dataset || dataset->description.times.empty()) co_return false;
  wire::ReadDatasetNote question;
  question.set_id(timestep.dataset);
  record::Dataset noted;
  try {
    const auto note = co_await context.roster.call<wire::DatasetNote>(holder, question, Lane::bulk, kCallTimeout);
    parse_record(note.message.record(), noted);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::not_found) throw;
  }
  const std::vector<double>& times = dataset->description.times;
  const auto [ours, theirs] = std::ranges::mismatch(times, noted.times());
  co_return ours != times.end() && theirs != noted.times().end() &&
      std::cmp_less_equal(ours - times.begin(), timestep.timestep);
}

}  // namespace dlvr
