#include "holder/store/set_aside.h"

#include "common/base/fault.h"
#include "common/protocol/convert.h"
#include "holder/store/note_file.h"

namespace dlvr {
namespace {

constexpr const char* kFileName = "set-aside";

}  // namespace

SetAsideMarks::SetAsideMarks(Store& store, Duration orphan_age, Duration keep)
    : store_(store), orphan_age_(orphan_age), keep_(keep) {
  wire::SupersededCopies file;
  if (!read_note(store.disk(), kFileName, file)) return;
  on_disk_ = file.SerializeAsString();
  for (const wire::SupersededCopies::Mark& mark : file.marks()) {
    const BlockKey key{from_wire(mark.of()), mark.block(), mark.fingerprint()};
    marks_[key] = {Date(std::chrono::seconds(mark.since_unix_s())), !mark.withdrawn(), mark.refused(),
                   mark.withdrawn()};
    if (mark.withdrawn()) withdrawn_.insert(key);
  }
}

wire::CopiesSetAside SetAsideMarks::apply(const wire::SetAside& request, Date now) {
  const std::lock_guard lock(applying_);
  store_.drop(change(request, now));
  {
    const std::lock_guard marks_lock(mutex_);
    std::erase_if(marks_, [&](const auto& entry) { return !store_.has(entry.first); });
  }
  if (const wire::SupersededCopies file = lasting(); file.SerializeAsString() != on_disk_) {
    try {
      write_note(store_.disk(), kFileName, file);
    } catch (const Fault&) {
      // Those who only ask must not fail for another's change, or a disk that takes no writes could not be drained.
      if (request.take_back().empty() && request.withdrawn().empty() && request.superseded().empty()) return list(now);
      throw;
    }
    on_disk_ = file.SerializeAsString();
  }
  {
    const std::lock_guard marks_lock(mutex_);
    std::erase_if(withdrawn_, [&](const BlockKey& key) { return !marks_.contains(key) || !marks_.at(key).withdrawn; });
  }
  return list(now);
}

bool SetAsideMarks::is_withdrawn(const BlockKey& key) const {
  const std::lock_guard lock(mutex_);
  return withdrawn_.contains(key);
}

// Gives the copies to drop.
std::vector<ItemKey> SetAsideMarks::change(const wire::SetAside& request, Date now) {
  const std::lock_guard lock(mutex_);
  for (const BlockKey& key : from_wire(request.take_back())) marks_.erase(key);
  for (const BlockKey& key : from_wire(request.unsaved())) marks_.try_emplace(key, Mark{now});
  for (const BlockKey& key : from_wire(request.withdrawn())) {
    Mark& mark = marks_.try_emplace(key, Mark{now}).first->second;
    mark.withdrawn = !mark.superseded;
    if (mark.withdrawn) withdrawn_.insert(key);
  }
  std::vector<ItemKey> expired;
  for (const BlockKey& key : from_wire(request.superseded())) {
    Mark& mark = marks_[key];
    if (!mark.superseded) mark = {now, true};
    if (request.refused()) mark.refused = true;
    if (request.drop_expired() && mark.refused && now - mark.since >= keep_) expired.emplace_back(key);
  }
  return expired;
}

wire::SupersededCopies SetAsideMarks::lasting() const {
  const std::lock_guard lock(mutex_);
  wire::SupersededCopies file;
  for (const auto& [key, mark] : marks_) {
    if (!mark.superseded && !mark.withdrawn) continue;
    wire::SupersededCopies::Mark& entry = *file.add_marks();
    *entry.mutable_of() = to_wire(key.of);
    entry.set_block(key.block);
    entry.set_fingerprint(key.fingerprint);
    entry.set_refused(mark.refused);
    entry.set_withdrawn(mark.withdrawn);
    entry.set_since_unix_s(std::chrono::ceil<std::chrono::seconds>(mark.since.time_since_epoch()).count());
  }
  return file;
}

wire::CopiesSetAside SetAsideMarks::list(Date now) const {
  const std::lock_guard lock(mutex_);
  wire::CopiesSetAside answer;
  for (const auto& [key, mark] : marks_) {
    add_key(mark.superseded ? *answer.mutable_superseded() : *answer.mutable_unsaved(), key);
    if (mark.refused) add_key(*answer.mutable_refused(), key);
    if (mark.withdrawn) add_key(*answer.mutable_withdrawn(), key);
    answer.set_overdue(answer.overdue() + is_overdue(mark, now));
  }
  return answer;
}

uint64_t SetAsideMarks::bytes(Date now) const {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (const auto& [key, mark] : marks_) {
    if (mark.superseded || is_overdue(mark, now)) bytes += store_.bytes_of(key, 0, kCoarsest);
  }
  return bytes;
}

}  // namespace dlvr
