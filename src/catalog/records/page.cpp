#include "catalog/records/page.h"

#include <algorithm>
#include <cstring>

namespace dlvr {
namespace {

void add_hash(const BlockChange& change, ReplicasPage& page) {
  if (change.hash == kNoVoxelHash) return;
  page.hashes.resize(page.replicas.size());
  if (VoxelHash& hash = page.hashes[change.block % kPageBlocks]; hash == kNoVoxelHash) hash = change.hash;
}

}  // namespace

bool is_fenced(const BlockChange& change, const record::Fence& fence) {
  return std::ranges::any_of(change.replicas, [&](HolderId holder) {
    return !is_home(change.from, holder) && holder < fence.raised_in_size() &&
           fence.raised_in(holder) > change.fence_round;
  });
}

Fault damaged_record(const std::string& what) {
  return {FaultKind::unavailable, "bad_record", "the catalog has a record that this version cannot read: " + what};
}

void parse_record(const std::string& bytes, google::protobuf::Message& record) {
  if (!record.ParseFromString(bytes)) throw damaged_record(record.GetTypeName());
}

ReplicasPage ReplicasPage::decode(const std::string& bytes, BlockId size) {
  ReplicasPage page{std::vector<Fingerprint>(size), std::vector<Replicas>(size)};
  if (bytes.empty()) return page;
  record::ReplicasPage record;
  parse_record(bytes, record);
  if (std::cmp_not_equal(record.fingerprints_size(), size) ||
      std::cmp_not_equal(record.replicas_size(), size * kCopies)) {
    throw damaged_record("a page of homes");
  }
  if (!record.hashes().empty()) {
    if (record.hashes().size() != size * sizeof(VoxelHash)) throw damaged_record("a page's hashes");
    page.hashes.resize(size);
    std::memcpy(page.hashes.data(), record.hashes().data(), record.hashes().size());
  }
  page.seams = from_wire(record.seams());
  page.unproven = {record.unproven().begin(), record.unproven().end()};
  std::ranges::copy(record.fingerprints(), page.fingerprints.begin());
  for (int i = 0; i < record.replicas_size(); ++i) page.replicas[i / kCopies][i % kCopies] = record.replicas(i);
  return page;
}

std::string ReplicasPage::encode() const {
  record::ReplicasPage record;
  record.mutable_fingerprints()->Add(fingerprints.begin(), fingerprints.end());
  for (const Replicas& triple : replicas) record.mutable_replicas()->Add(triple.begin(), triple.end());
  for (const VoxelHash& hash : hashes) record.mutable_hashes()->append(hash.data(), hash.size());
  if (seams.blocks > 0) *record.mutable_seams() = to_wire(seams);
  record.mutable_unproven()->Add(unproven.begin(), unproven.end());
  return record.SerializeAsString();
}

ChangeOutcome apply(const BlockChange& change, const record::Fence& fence, bool is_closed, ReplicasPage& page,
                    std::string& summaries) {
  const size_t slot = change.block % kPageBlocks;
  Replicas& replicas = page.replicas[slot];
  if (change.sums_page) {
    if (!std::ranges::all_of(page.replicas, is_saved)) return ChangeOutcome::conflict;
    if (page.seams.blocks < page.replicas.size()) page.seams = change.seams;
    return ChangeOutcome::done;
  }
  if (change.adds_hash) {
    if (!is_saved(replicas) || page.fingerprints[slot] != change.fingerprint) return ChangeOutcome::conflict;
    add_hash(change, page);
    return ChangeOutcome::done;
  }
  if (is_saved(replicas)) {
    if (page.fingerprints[slot] != change.fingerprint) return ChangeOutcome::conflict;
    if (change.summary || replicas == change.replicas) return ChangeOutcome::done;
  }
  if (replicas != change.from) return ChangeOutcome::conflict;
  if (is_closed && change.is_upload && change.summary) return ChangeOutcome::closed;
  if (is_fenced(change, fence)) return ChangeOutcome::fenced;
  replicas = change.replicas;
  page.fingerprints[slot] = change.fingerprint;
  if (change.is_unproven) page.unproven.insert(slot);
  if (!has_vacancy(replicas)) page.unproven.erase(slot);
  if (change.summary) {
    add_hash(change, page);
    page.seams += change.seams;
    summaries.resize(page.replicas.size() * sizeof(Summary));
    std::memcpy(summaries.data() + slot * sizeof(Summary), &*change.summary, sizeof(Summary));
  }
  return ChangeOutcome::done;
}

}  // namespace dlvr
