#include "gateway/cluster/noted_times.h"

#include "common/protocol/evidence.pb.h"

namespace dlvr {

Async<std::optional<uint32_t>> first_other_time(Roster& roster, HolderId holder, DatasetPtr dataset) {
  constexpr Duration kCallTimeout = std::chrono::seconds(30);
  if (!dataset || dataset->description.times.empty()) co_return std::nullopt;
  wire::ReadDatasetNote question;
  question.set_id(dataset->id);
  record::Dataset noted;
  try {
    const auto note = co_await roster.call<wire::DatasetNote>(holder, question, Lane::bulk, kCallTimeout);
    parse_record(note.message.record(), noted);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::not_found) throw;
  }
  const std::vector<double>& times = dataset->description.times;
  const auto [ours, theirs] = std::ranges::mismatch(times, noted.times());
  if (ours == times.end() || theirs == noted.times().end()) co_return std::nullopt;
  co_return static_cast<uint32_t>(ours - times.begin());
}

}  // namespace dlvr
