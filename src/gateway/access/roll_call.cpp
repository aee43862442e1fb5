#include "gateway/access/roll_call.h"

#include <algorithm>

namespace dlvr {
namespace {

size_t count_in(const Witnesses& witnesses, const std::set<HolderId>& holders) {
  return std::ranges::count_if(holders, [&](HolderId holder) { return witnesses.contains(holder); });
}

}  // namespace

bool is_half_of(const Witnesses& witnesses, const std::set<HolderId>& holders) {
  return !witnesses.empty() && 2 * holders.size() >= witnesses.size() &&
         2 * count_in(witnesses, holders) >= witnesses.size();
}

bool is_majority_of(const Witnesses& witnesses, const std::set<HolderId>& holders) {
  return 2 * count_in(witnesses, holders) > witnesses.size();
}

Witnesses witnesses_of(const record::Session& session) {
  return {session.witnesses().begin(), session.witnesses().end()};
}

void RollCall::follow(const Directory& directory, const Witnesses& present, Time now) {
  const bool has_changed = present_ != present;
  for (const auto& [id, session] : directory.sessions) {
    if (!has_changed && !awaited_.contains(id)) continue;
    const Awaited fresh{witnesses_of(session), now + kDelay};
    Awaited& awaited = awaited_.try_emplace(id, fresh).first->second;
    const bool was_in_step = has_changed && present_ == fresh.listed;
    if (was_in_step || awaited.listed != fresh.listed) awaited = fresh;
  }
  if (has_changed) present_ = present;
}

bool RollCall::only_lacks_holders(const Witnesses& listed) const {
  return present_ && listed != *present_ && std::ranges::includes(*present_, listed);
}

Witnesses RollCall::holders_to_ask() const {
  Witnesses holders;
  for (const auto& [id, awaited] : awaited_) {
    if (only_lacks_holders(awaited.listed)) holders.insert(awaited.listed.begin(), awaited.listed.end());
  }
  return holders;
}

void RollCall::note_alive(const std::string& session, const Witnesses& fillable, Time now) {
  const auto found = awaited_.find(session);
  if (found == awaited_.end()) return;
  Awaited& awaited = found->second;
  if (only_lacks_holders(awaited.listed) && std::ranges::includes(awaited.listed, fillable)) awaited.due = now + kDelay;
}

bool RollCall::is_due(Time now) const {
  return std::ranges::any_of(awaited_, [&](const auto& entry) { return entry.second.due <= now; });
}

bool RollCall::is_due(const std::string& session, Time now) const {
  const auto found = awaited_.find(session);
  return found != awaited_.end() && found->second.due <= now;
}

void RollCall::note_held(Time began) {
  std::erase_if(awaited_, [&](const auto& entry) { return entry.second.due <= began; });
}

}  // namespace dlvr
