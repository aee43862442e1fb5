#include "catalog/page.h"

#include <algorithm>
#include <cstring>

namespace dlvr {
namespace {

bool is_fenced(const BlockChange& change, const record::Fence& fence) {
  return std::ranges::any_of(change.homes, [&](HolderId holder) {
    return !is_home(change.from, holder) && holder < fence.raised_in_size() &&
           fence.raised_in(holder) > change.fence_round;
  });
}

}  // namespace

Fault damaged_record(const std::string& what) {
  return {FaultKind::unavailable, "bad_record", "the catalog has a record that this version cannot read: " + what};
}

void parse_record(const std::string& bytes, google::protobuf::Message& record) {
  if (!record.ParseFromString(bytes)) throw damaged_record(record.GetTypeName());
}

HomesPage HomesPage::decode(const std::string& bytes, BlockId size) {
  HomesPage page{std::vector<Fingerprint>(size), std::vector<Homes>(size)};
  if (bytes.empty()) return page;
  record::HomesPage record;
  parse_record(bytes, record);
  if (std::cmp_not_equal(record.fingerprints_size(), size) || std::cmp_not_equal(record.homes_size(), size * kCopies)) {
    throw damaged_record("a page of homes");
  }
  std::ranges::copy(record.fingerprints(), page.fingerprints.begin());
  for (int i = 0; i < record.homes_size(); ++i) page.homes[i / kCopies][i % kCopies] = record.homes(i);
  return page;
}

std::string HomesPage::encode() const {
  record::HomesPage record;
  record.mutable_fingerprints()->Add(fingerprints.begin(), fingerprints.end());
  for (const Homes& triple : homes) record.mutable_homes()->Add(triple.begin(), triple.end());
  return record.SerializeAsString();
}

ChangeOutcome apply(const BlockChange& change, const record::Fence& fence, HomesPage& page, std::string& summaries) {
  const size_t slot = change.block % kPageBlocks;
  Homes& homes = page.homes[slot];
  if (is_saved(homes)) {
    if (page.fingerprints[slot] != change.fingerprint) return ChangeOutcome::conflict;
    if (change.summary || homes == change.homes) return ChangeOutcome::done;
  }
  if (homes != change.from) return ChangeOutcome::conflict;
  if (is_fenced(change, fence)) return ChangeOutcome::fenced;
  homes = change.homes;
  page.fingerprints[slot] = change.fingerprint;
  if (change.summary) {
    summaries.resize(page.homes.size() * sizeof(Summary));
    std::memcpy(summaries.data() + slot * sizeof(Summary), &*change.summary, sizeof(Summary));
  }
  return ChangeOutcome::done;
}

}  // namespace dlvr
