#include "holder/store/evidence_service.h"

#include "common/base/fault.h"
#include "common/protocol/convert.h"
#include "holder/store/note_file.h"
#include "image/score/summary.h"

namespace dlvr {
namespace {

enum class Work { reads, writes, notes };

// `answer` runs on a worker.
template <class Request, class Answer>
void serve(Node& node, StorageWorkers& workers, Work kind, Answer answer, Lane reply_lane = Lane::control) {
  using Reply = std::invoke_result_t<Answer, const Request&>;
  const auto handler = [&workers, kind, answer](Incoming<Request> call) -> Async<Parcel<Reply>> {
    const auto work = [&] { return Parcel<Reply>{answer(call.message)}; };
    if (kind == Work::reads) co_return co_await workers.read(work);
    const bool changes_nothing = call.message.ByteSizeLong() == 0;
    if (kind == Work::notes || changes_nothing) co_return co_await workers.write_note(work);
    co_return co_await workers.write(work);
  };
  node.router().serve<Request, Reply>(Role::gateway, handler, reply_lane);
}

wire::Geometry geometry_of(const Store& store, DatasetId dataset) {
  for (const BlockKey& key : store.blocks()) {
    if (key.of.dataset != dataset) continue;
    if (const std::optional<Geometry> geometry = store.geometry_of(key)) return to_wire(*geometry);
  }
  throw Fault(FaultKind::not_found, "absent", "the holder has no block of that dataset");
}

wire::BlockSummaries summarize_blocks(StorageWorkers& workers, const wire::SummarizeBlocks& request) {
  const Geometry geometry = from_wire(request.geometry());
  wire::BlockSummaries answer;
  for (const BlockKey& key : from_wire(request.blocks())) {
    if (!workers.store.confirm(key, geometry, Clock::now())) continue;
    BlockLevels levels;
    try {
      for (Level level = 0; level < kLevels; ++level) levels[level] = workers.store.read(key, level);
    } catch (const Fault&) {
      continue;  // The gateway asks another holder.
    }
    const Summary summary = summarize(geometry, key.block, levels);
    answer.add_blocks(key.block);
    answer.add_summaries(&summary, sizeof summary);
    workers.pace();
  }
  return answer;
}

}  // namespace

EvidenceService::EvidenceService(Node& node, StorageWorkers& workers)
    : notes_(workers.store.disk()),
      holders_(workers.store.disk()),
      receipts_(workers.store.disk()),
      marks_(workers.store, from_seconds(node.config().policy.orphan_age_s),
             from_seconds(node.config().policy.set_aside_s)) {
  serve<wire::KeepDatasetNotes>(node, workers, Work::notes, [this](const auto& call) {
    wire::NotedDatasets noted = notes_.keep(call);
    if (call.has_holders()) holders_.keep(call.holders());
    noted.set_holders_digest(holders_.digest());
    receipts_.complete(noted);
    return noted;
  });
  serve<wire::KeepReceipts>(node, workers, Work::notes, [this](const auto& call) {
    receipts_.keep(call);
    return wire::ReceiptsKept();
  });
  serve<wire::ReadReceipts>(
      node, workers, Work::reads, [this](const auto& call) { return receipts_.read(from_wire(call.of())); },
      Lane::bulk);
  serve<wire::ReadHolderList>(node, workers, Work::notes, [this](const auto& /*call*/) { return holders_.read(); });
  serve<wire::ReadDatasetNote>(node, workers, Work::reads, [this](const auto& call) { return notes_.read(call.id()); });
  serve<wire::SetAside>(node, workers, Work::writes,
                        [this](const auto& call) { return marks_.apply(call, std::chrono::system_clock::now()); });
  serve<wire::AskGeometry>(node, workers, Work::reads,
                           [&workers](const auto& call) { return geometry_of(workers.store, call.dataset()); });
  serve<wire::SummarizeBlocks>(node, workers, Work::reads,
                               [&workers](const auto& call) { return summarize_blocks(workers, call); });
}

}  // namespace dlvr
