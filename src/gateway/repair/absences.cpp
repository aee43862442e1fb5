#include "gateway/repair/absences.h"

#include "gateway/cluster/context.h"

namespace dlvr {

void Absences::take_over(const record::Repair& report) {
  handed_on_.clear();
  for (const auto& absence : report.absences()) handed_on_[absence.holder()] = absence.since_unix_ms();
}

// A gateway that has met the holder has also seen it leave. What was handed on may be an earlier absence.
std::optional<int64_t> Absences::since_unix_ms(const Roster::Member& holder) const {
  const auto told = handed_on_.find(holder.id());
  if (!holder.was_met && told != handed_on_.end()) return told->second;
  return holder.has_failed() ? std::optional(unix_ms(holder.failure_changed)) : std::nullopt;
}

void Absences::add_to(record::Repair& report, const Roster& roster) const {
  for (const auto& [id, member] : roster.members()) {
    const auto since = since_unix_ms(member);
    if (!since) continue;
    record::Repair::Absence& absence = *report.add_absences();
    absence.set_holder(id);
    absence.set_since_unix_ms(*since);
  }
}

Duration Absences::length(const Roster::Member& holder) const {
  const int64_t now = unix_ms(Clock::now());
  return std::chrono::milliseconds(now - since_unix_ms(holder).value_or(now));
}

}  // namespace dlvr
