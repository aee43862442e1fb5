#include "gateway/repair/absence_recorder.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"

namespace dlvr {
namespace {

// Holders that return together share a transaction.
constexpr Duration kTurn = std::chrono::milliseconds(250);

}  // namespace

AbsenceRecorder::AbsenceRecorder(Context& context) : context_(context) {
  context.node.fleet().on_liveness([this](const FleetMember& holder) { note_liveness(holder); });
  spawn(context.node.loop(), run());
}

void AbsenceRecorder::note_liveness(const FleetMember& holder) {
  if (holder.liveness == Liveness::failed) left_at_.try_emplace(holder.id, holder.since);
  if (holder.liveness != Liveness::live) return;
  const auto left = left_at_.extract(holder.id);
  if (!left || !context_.directs()) return;
  const Duration length = holder.since - left.mapped();
  if (length < shortest_telling_absence(context_.grace_periods())) return;
  unrecorded_[holder.name] = {length, holder.since};
  returned_.notify_all();
}

Async<> AbsenceRecorder::run() {
  while (true) {
    while (unrecorded_.empty()) co_await returned_.wait();
    co_await sleep_for(kTurn);
    try {
      co_await record_some();
    } catch (const Fault& fault) {
      spdlog::info("recording holders' absences: {}", fault.what());
    }
  }
}

// They are not tried again, since a commit that fails may have taken effect. To miss one only delays the learning.
Async<> AbsenceRecorder::record_some() {
  std::map<std::string, Return> returns;
  while (!unrecorded_.empty() && returns.size() < kMaxTxnOperations - 2) {
    returns.insert(unrecorded_.extract(unrecorded_.begin()));
  }
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    if (!context_.directs()) return;
    for (const auto& [name, back] : returns) {
      const auto known = directory.holders.find(name);
      if (known == directory.holders.end() || known->second.draining()) continue;
      record::Holder record = known->second;
      add_absence(record, back.after, unix_ms(back.at));
      txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
    }
  };
  co_await context_.catalog.edit(plan);
}

}  // namespace dlvr
