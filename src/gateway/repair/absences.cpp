#include "gateway/repair/absences.h"

#include "gateway/cluster/context.h"

namespace dlvr {

void Absences::take_over(const record::Repair& report) {
  since_unix_ms_.clear();
  for (const auto& absence : report.absences()) since_unix_ms_[absence.holder()] = absence.since_unix_ms();
}

void Absences::update(const Roster& roster) {
  for (const auto& [id, member] : roster.members()) {
    if (member.has_failed()) {
      since_unix_ms_.try_emplace(id, unix_ms(member.failure_changed));
    } else if (!member.link->is_being_dialled()) {
      since_unix_ms_.erase(id);
    }
  }
}

void Absences::add_to(record::Repair& report) const {
  for (const auto& [holder, since] : since_unix_ms_) {
    record::Repair::Absence& absence = *report.add_absences();
    absence.set_holder(holder);
    absence.set_since_unix_ms(since);
  }
}

Duration Absences::length(HolderId holder) const {
  const auto found = since_unix_ms_.find(holder);
  return found == since_unix_ms_.end() ? Duration() : std::chrono::milliseconds(unix_ms(Clock::now()) - found->second);
}

}  // namespace dlvr
