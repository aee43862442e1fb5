#include "gateway/access/catalog_memory.h"

#include <spdlog/spdlog.h>

#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"
#include "common/base/text_file.h"

namespace dlvr {
namespace {

constexpr Duration kRevisionTurn = std::chrono::milliseconds(500);

std::filesystem::path file_of(const Node& node, const char* name) {
  return node.config().data_dir / "seen-1" / name / name;
}

void write_record(KeptFile& file, const google::protobuf::Message& record) {
  std::string text = record.SerializeAsString();
  append_checksum(file.path().filename(), text);
  file.write(std::move(text));
}

template <class Record>
Record read_record(const KeptFile& file) {
  Record record;
  if (!std::filesystem::exists(file.path())) return record;
  std::string text = read_text(file.path());
  if (integrity_of(file.path().filename(), text) == Integrity::intact) {
    remove_checksum(text);
    if (record.ParseFromString(text)) return record;
  }
  spdlog::error("{} is damaged, and is left out", file.path().string());
  return {};
}

}  // namespace

CatalogMemory::CatalogMemory(Context& context)
    : context_(context),
      records_file_(context.node.loop(), file_of(context.node, "records")),
      revision_file_(context.node.loop(), file_of(context.node, "revision")),
      seen_(read_record<record::SeenRecords>(records_file_)),
      seen_revision_(read_record<record::SeenRevision>(revision_file_)) {
  context.catalog.on_edition([this] { follow_directory(); });
}

bool CatalogMemory::has_gone_back(ClusterId catalog) const {
  return seen_revision_.catalog() == catalog && seen_revision_.revision() > first_revision_;
}

void CatalogMemory::plan_marks(ClusterId catalog, const Directory& directory, Txn& txn) const {
  const std::string identity = std::to_string(catalog);
  if (directory.identity != identity) txn.puts.push_back({keys::kIdentity, identity});
  const bool is_restored = !directory.identity.empty() && directory.identity != identity;
  // Nothing tells a catalog of 0.2.0 from its back-up.
  const bool may_be_restored = directory.identity.empty() && !directory.datasets.empty();
  if (directory.forgetful_revision == 0 && (is_restored || has_gone_back(catalog))) {
    txn.puts.push_back({keys::kForgetful});
  }
  if (directory.unsure_revision == 0 && (may_be_restored || has_gone_back(catalog))) {
    txn.puts.push_back({keys::kUnsure});
  }
}

// Adds one change at most.
void CatalogMemory::plan_tokens(const Directory& directory, Txn& txn) const {
  for (const record::SeenRecords::Token& seen : seen_.tokens()) {
    if (directory.users.contains(seen.hash()) || directory.lost_tokens.contains(seen.hash())) continue;
    const std::string& user = seen.record().user();
    if (std::ranges::any_of(directory.users, [&](const auto& entry) { return entry.second.name == user; })) {
      return txn.puts.push_back({keys::kLostTokens + seen.hash()});  // The user has been given another since.
    }
    spdlog::warn("the catalog has forgotten {}'s token, so it is recorded again", user);
    return txn.puts.push_back({keys::kTokens + seen.hash(), seen.record().SerializeAsString()});
  }
}

// Likewise. In another catalog, as after a restore, a holder must be on record at the same address.
void CatalogMemory::plan_drains(bool is_same_catalog, const Directory& directory, Txn& txn) const {
  for (const record::SeenRecords::Holder& seen : seen_.holders()) {
    const auto known = directory.holders.find(seen.name());
    const bool is_known = known != directory.holders.end();
    if (!is_same_catalog && !(is_known && known->second.address() == seen.record().address())) continue;
    if (is_known && (known->second.revoked() || known->second.drain_changes() >= seen.record().drain_changes()))
      continue;
    record::Holder holder = is_known ? known->second : seen.record();
    if (!is_known) holder.set_id(directory.holders.size());
    holder.set_draining(seen.record().draining());
    holder.set_drain_changes(seen.record().drain_changes());
    spdlog::warn("the catalog has forgotten whether {} is draining, so that is recorded again", seen.name());
    return txn.puts.push_back({keys::kHolders + seen.name(), holder.SerializeAsString()});
  }
}

Async<> CatalogMemory::remind(ClusterId catalog) {
  if (catalog_) co_return;
  if (has_gone_back(catalog)) spdlog::warn("the catalog has gone back in time since this gateway last ran");
  const std::function mark = [&](const Directory& directory, Txn& txn) { plan_marks(catalog, directory, txn); };
  co_await context_.catalog.edit(mark);

  // Another gateway may have written so much since the loss that the revision does not show it.
  const Directory& marked = context_.catalog.directory();
  const bool may_have_lost = marked.unsure_revision != 0 || marked.recovered_revision != seen_.recovered_revision();
  const bool is_same_catalog = seen_.catalog() == catalog;
  bool has_more = true;
  const std::function record_again = [&](const Directory& directory, Txn& txn) {
    plan_drains(is_same_catalog, directory, txn);
    if (is_same_catalog && may_have_lost) plan_tokens(directory, txn);
    has_more = !txn.puts.empty();
  };
  while (has_more) co_await context_.catalog.edit(record_again);

  catalog_ = catalog;
  follow_directory();
  spawn(context_.node.loop(), follow_revision());
}

void CatalogMemory::follow_directory() {
  if (first_revision_ == 0) first_revision_ = context_.catalog.replica().revision();
  if (!catalog_) return;
  const Directory& directory = context_.catalog.directory();
  record::SeenRecords seen;
  seen.set_catalog(*catalog_);
  seen.set_recovered_revision(directory.recovered_revision);
  for (const auto& [hash, user] : directory.users) {
    record::SeenRecords::Token& token = *seen.add_tokens();
    token.set_hash(hash);
    token.mutable_record()->set_user(user.name);
    token.mutable_record()->set_rights(to_string(user.rights));
  }
  for (const auto& [name, record] : directory.holders) {
    if (record.drain_changes() == 0) continue;
    record::SeenRecords::Holder& holder = *seen.add_holders();
    holder.set_name(name);
    *holder.mutable_record() = record;
  }
  write_record(records_file_, seen);
}

Async<> CatalogMemory::follow_revision() {
  for (record::SeenRevision seen;; co_await sleep_for(kRevisionTurn)) {
    seen.set_catalog(catalog_.value());
    seen.set_revision(context_.catalog.replica().revision());
    write_record(revision_file_, seen);
  }
}

}  // namespace dlvr
