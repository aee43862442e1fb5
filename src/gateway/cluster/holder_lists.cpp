#include "gateway/cluster/holder_lists.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/protocol/holder_names.h"

namespace dlvr {

void HolderLists::set(const wire::HolderList& list) {
  const std::string whole = list.SerializeAsString();
  const uint64_t new_digest = checksum(std::as_bytes(std::span(whole)));
  if (new_digest == digest()) return;
  const uint64_t version = versions_.empty() ? 1 : versions_.back().number + 1;
  versions_.push_back({version, new_digest});
  if (versions_.size() > kMostRemembered) versions_.pop_front();
  changes_since_.clear();
  names_ = digest_of_names(list);

  const std::map<std::string, Entry> before = std::exchange(entries_, {});
  wire::HolderList one;
  one.add_holders();
  for (const wire::HolderList::Holder& holder : list.holders()) {
    *one.mutable_holders(0) = holder;
    Entry entry{one.SerializeAsString(), version};
    const auto old = before.find(holder.name());
    if (old != before.end() && old->second.encoded == entry.encoded) entry.version = old->second.version;
    entries_.emplace(holder.name(), std::move(entry));
  }
}

void HolderLists::add_to(wire::KeepDatasetNotes& request, uint64_t digest) {
  if (versions_.empty() || digest == this->digest()) return;
  const auto known = std::ranges::find(versions_, digest, &Version::digest);
  const uint64_t since = known == versions_.end() ? 0 : known->number;
  const auto [changes, is_new] = changes_since_.try_emplace(since);
  if (is_new) {
    for (const auto& [name, entry] : entries_) {
      if (entry.version > since) changes->second += entry.encoded;
    }
  }
  if (since > 0) request.set_holders_since(digest);
  // Parsing merges the two parts of the field.
  request.mutable_holders()->set_digest(this->digest());
  wire::KeepDatasetNotes::GetReflection()->MutableUnknownFields(&request)->AddLengthDelimited(
      wire::KeepDatasetNotes::kHoldersFieldNumber, changes->second);
}

}  // namespace dlvr
