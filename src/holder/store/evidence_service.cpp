#include "holder/store/evidence_service.h"

#include "common/base/fault.h"
#include "common/node/authority_checksum.h"
#include "common/protocol/convert.h"
#include "holder/store/note_file.h"
#include "image/packing/block_packer.h"

namespace dlvr {
namespace {

constexpr Duration kAdmissionPatience = std::chrono::seconds(3), kLookAgain = std::chrono::milliseconds(20);

// A receipt also stays when its copy has been moved.
bool may_have_unreadable_copies(Store& store) {
  return store.usage().damaged_copies > 0 || !store.doubtful().empty() ||
         std::ranges::any_of(store.disk().list(), [](const std::string& name) { return name.ends_with(".damaged"); });
}

wire::Geometry geometry_of(Store& store, const wire::AskGeometry& question) {
  for (const BlockKey& key : store.blocks()) {
    if (key.of.dataset != question.dataset() || (question.has_timestep() && key.of.timestep != question.timestep()))
      continue;
    const TreeKey tree{key.of, question.has_timestep() ? store.tree_of(key) : 0};
    const std::optional<Geometry> geometry = store.geometry_of(key);
    if (!geometry) continue;
    wire::Geometry answer = to_wire(*geometry);
    if (tree.digest == 0) return answer;
    const std::optional<wire::TreeNote> note = store.trees().read(tree);
    if (!note) throw Fault(FaultKind::unavailable, "damaged", "the holder has no good note of that timestep's tree");
    answer.set_splits(note->splits());
    return answer;
  }
  throw Fault(FaultKind::not_found, "absent", "the holder has no block of that dataset");
}

// A note of other times must stay while it is all that tells some block from the catalog's of the same timestep.
std::set<DatasetId> outdated_descriptions(const Store& store, const wire::KeepDatasetNotes& request) {
  std::set<DatasetId> outdated;
  for (const auto& entry : request.other_times_from()) {
    const auto is_of_other_time = [&](const BlockKey& key) {
      return key.of.dataset == entry.first && key.of.timestep >= entry.second;
    };
    if (!store.datasets_with_damage().contains(entry.first) && std::ranges::none_of(store.blocks(), is_of_other_time))
      outdated.insert(entry.first);
  }
  return outdated;
}

wire::BlockSummaries summarize_blocks(StorageWorkers& workers, const wire::SummarizeBlocks& request) {
  const BlockTree tree = tree_from_wire(request.geometry());
  wire::BlockSummaries answer;
  for (const BlockKey& key : from_wire(request.blocks())) {
    if (!workers.store.confirm(key, tree, Clock::now())) continue;
    BlockLevels levels;
    try {
      for (Level level = 0; level < kLevels; ++level) levels[level] = workers.store.read(key, level);
    } catch (const Fault&) {
      continue;  // The gateway asks another holder.
    }
    PackedBlock packed = describe_block(tree, key.block, levels);
    packed.fingerprint = key.fingerprint;
    *answer.add_blocks() = to_wire(packed);
    workers.pace();
  }
  return answer;
}

}  // namespace

Async<> require_admitted(const FolderNote& folder) {
  for (const Time deadline = Clock::now() + kAdmissionPatience; !folder.is_admitted();) {
    if (Clock::now() >= deadline) throw Fault(FaultKind::unavailable, "not_joined", "the holder has not joined yet");
    co_await sleep_for(kLookAgain);
  }
}

template <class Request, class Answer>
void EvidenceService::serve(Node& node, StorageWorkers& workers, Work kind, Answer answer, Lane reply_lane) {
  using Reply = std::invoke_result_t<Answer, const Request&>;
  const auto handler = [this, &workers, kind, answer](Incoming<Request> call) -> Async<Parcel<Reply>> {
    co_await require_admitted(folder_);
    const auto work = [&] { return Parcel<Reply>{answer(call.message)}; };
    if (kind == Work::reads) co_return co_await workers.read(work);
    const bool changes_nothing = call.message.ByteSizeLong() == 0;
    if (kind == Work::notes || changes_nothing) co_return co_await workers.write_note(work);
    co_return co_await workers.write(work);
  };
  node.router().serve<Request, Reply>(Role::gateway, handler, reply_lane);
}

EvidenceService::EvidenceService(Node& node, StorageWorkers& workers)
    : folder_(workers.store.disk(), authority_checksum(node)),
      notes_(workers.store.disk()),
      holders_(workers.store.disk()),
      receipts_(workers.store.disk()),
      marks_(workers.store, from_seconds(node.config().policy.orphan_age_s),
             from_seconds(node.config().policy.set_aside_s)) {
  serve<wire::KeepDatasetNotes>(node, workers, Work::notes, [this, &store = workers.store](const auto& call) {
    wire::NotedDatasets noted = notes_.keep(call, outdated_descriptions(store, call));
    if (call.has_holders()) holders_.keep(call.holders(), call.holders_since());
    noted.set_holders_digest(holders_.digest());
    receipts_.complete(noted);
    if (call.closes_gaps()) folder_.set_gaps(false);
    if (notes_.take_damage()) folder_.set_gaps(true);
    if (call.is_refilled()) folder_.note_refilled();
    noted.set_has_gaps(folder_.has_gaps());
    noted.set_is_refilling(folder_.is_refilling());
    return noted;
  });
  serve<wire::KeepReceipts>(node, workers, Work::notes, [this](const auto& call) {
    receipts_.keep(call);
    return wire::ReceiptsKept();
  });
  serve<wire::ReadReceipts>(
      node, workers, Work::reads, [this](const auto& call) { return receipts_.read(from_wire(call.of())); },
      Lane::bulk);
  serve<wire::ListUnreadable>(
      node, workers, Work::reads,
      [this, &store = workers.store](const auto& /*call*/) {
        if (!may_have_unreadable_copies(store)) return wire::ReceiptsKept();
        return receipts_.read_if([&](const BlockKey& key) { return !store.has(key); });
      },
      Lane::bulk);
  serve<wire::ReadHolderList>(node, workers, Work::notes,
                              [this](const auto& call) { return holders_.read(call.unless_names()); });
  serve<wire::ReadDatasetNote>(node, workers, Work::reads, [this](const auto& call) { return notes_.read(call.id()); });
  serve<wire::SetAside>(node, workers, Work::writes,
                        [this](const auto& call) { return marks_.apply(call, std::chrono::system_clock::now()); });
  serve<wire::AskGeometry>(node, workers, Work::reads,
                           [&workers](const auto& call) { return geometry_of(workers.store, call); });
  serve<wire::SummarizeBlocks>(node, workers, Work::reads,
                               [&workers](const auto& call) { return summarize_blocks(workers, call); });
}

}  // namespace dlvr
