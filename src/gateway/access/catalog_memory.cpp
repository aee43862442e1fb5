#include "gateway/access/catalog_memory.h"

#include <spdlog/spdlog.h>

#include "catalog/records/checksum.h"
#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/text_file.h"
#include "common/node/authority_checksum.h"
#include "gateway/access/deleting.h"
#include "gateway/access/revoking.h"

namespace dlvr {
namespace {

constexpr Duration kTurn = std::chrono::milliseconds(500), kRetryPause = std::chrono::seconds(10);
constexpr Duration kDiskPatience = std::chrono::seconds(5);

record::SeenRevision read_seen(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return {};
  std::string text = read_text(file);
  if (integrity_of(file.filename(), text) == Integrity::intact) {
    remove_checksum(text);
    if (record::SeenRevision seen; seen.ParseFromString(text)) return seen;
  }
  spdlog::error("{} is damaged, and is left out", file.string());
  return {};
}

bool write_seen(const std::filesystem::path& file, const record::SeenRevision& seen) {
  std::string text = seen.SerializeAsString();
  append_checksum(file.filename(), text);
  try {
    write_private_text(file, text);
    sync_folder(file.parent_path());
    return true;
  } catch (const std::runtime_error& error) {
    spdlog::error("this gateway may not notice if the catalog goes back: {}", error.what());
    return false;
  }
}

void note_holders(const Directory& directory, record::SeenRevision& seen) {
  seen.clear_holders();
  for (const auto& [name, holder] : directory.holders) {
    const bool has_left = holder.revoked() || holder.drained();
    if (is_released(holder) && !has_left) continue;
    record::Holder& noted = (*seen.mutable_holders())[name];
    noted.set_group(holder.group());
    noted.set_address(holder.address());
    noted.set_revoked(has_left);
    noted.set_drained(holder.drained());
  }
}

void note_deletions(const Directory& directory, record::SeenRevision& seen) {
  seen.clear_deleted();
  seen.clear_deletions();
  for (const auto* deletions : {&directory.deleted, &directory.hidden}) {
    for (const auto& [dataset, deletion] : *deletions) {
      seen.add_deleted(dataset);
      seen.add_deletions(deletion.id());
    }
  }
}

// Before it has begun, a gateway has nothing to note of a catalog that goes back, but it too must read it afresh.
Async<> restart_if_gone_back_early(Context& context) {
  while (!context.has_reminded_catalog) {
    if (context.catalog.etcd().was_restored()) co_return context.node.restart();
    co_await sleep_for(kTurn);
  }
}

}  // namespace

CatalogMemory::CatalogMemory(Context& context)
    : context_(context),
      file_(context.node.config().data_dir / "seen-1/revision/revision"),
      authority_(authority_checksum(context.node)),
      seen_(read_seen(file_)) {
  context.is_blank = seen_.catalog() == 0 || seen_.is_blank();
  context.catalog.on_edition([this] {
    if (first_revision_ == 0) exit_if_foreign(context_.catalog.directory());
    forget_if_sound();
    if (first_revision_ == 0) first_revision_ = context_.catalog.replica().revision();
    edited_.notify_all();
  });
  context.await_memory = std::bind_front(&CatalogMemory::await_noted, this);
  spawn(context.node.loop(), restart_if_gone_back_early(context));
}

// Holders are known by name, so another cluster's revocations would shut this one's holders out for good. A back-up
// from before a new site names other authorities too, but this gateway has run on its catalog.
void CatalogMemory::exit_if_foreign(const Directory& directory) const {
  if (seen_.authority() != authority_ || directory.authorities.empty() || directory.authorities.contains(authority_))
    return;
  const auto is_this_one = [&](ClusterId catalog) { return std::to_string(catalog) == directory.identity; };
  if (is_this_one(seen_.catalog()) || std::ranges::any_of(seen_.former_catalogs(), is_this_one)) return;
  spdlog::error(
      "the catalog was restored from another cluster's backup: restore the right one. If it is this cluster's, from "
      "before a new site, empty {}",
      context_.node.config().data_dir.string());
  spdlog::default_logger()->flush();
  std::_Exit(1);
}

void CatalogMemory::forget_if_sound() {
  if (has_reminded_ && !context_.catalog.directory().recovering) context_.is_blank = false;
}

bool CatalogMemory::has_gone_back(ClusterId catalog) const {
  // Every successor of a catalog with an epoch has one too.
  const bool lacks_epoch =
      seen_.epoch() != 0 && context_.catalog.directory().epoch == 0 && seen_.authority() == authority_;
  return (seen_.catalog() == catalog && seen_.revision() > first_revision_) || lacks_epoch ||
         std::ranges::count(seen_.former_catalogs(), catalog) > 0;
}

// Another gateway has noticed first. All that this one remembers is sealed then.
bool CatalogMemory::has_begun_anew(const Directory& directory) const {
  return directory.epoch != seen_.epoch() && (seen_.epoch() == 0 || directory.epochs.contains(seen_.epoch()));
}

bool CatalogMemory::has_run_on_another(ClusterId catalog) const {
  return seen_.catalog() != 0 && seen_.catalog() != catalog;
}

void CatalogMemory::plan_marks(ClusterId catalog, const Directory& directory, Txn& txn) const {
  const std::string identity = std::to_string(catalog);
  if (directory.identity != identity) txn.puts.push_back({keys::kIdentity, identity});
  if (!directory.authorities.contains(authority_))
    txn.puts.push_back({keys::kAuthorities + std::to_string(authority_)});
  const bool was_used = !directory.datasets.empty() || !directory.gateway_urls.empty();
  if (directory.identity.empty() && !was_used) txn.puts.push_back({keys::kOrigin, identity});
  // A catalog of 0.2.0 looks just like its back-up, and a new cluster's like one that was founded again, unless this
  // gateway has run on another.
  const bool is_another = directory.identity.empty() ? has_run_on_another(catalog) : directory.identity != identity;
  // The back-up may name gateways that were retired since. All others have to start again, and then add themselves.
  if (is_another) txn.deletes.push_back(KeyRange::under(keys::kGateways));
  if (was_used && directory.authorities.empty() && (is_another || directory.holder_list))
    txn.puts.push_back({keys::kUnadopted});
  const StartSign otherwise = directory.identity.empty() ? StartSign::doubt : StartSign::none;
  plan_start(directory,
             is_another || (has_gone_back(catalog) && !has_begun_anew(directory)) ? StartSign::loss : otherwise, txn);
}

// Puts back some of the holders, or one of the revocations, that the catalog has forgotten. False if there are none.
bool CatalogMemory::plan_holders(const Directory& directory, Txn& txn) const {
  if (!directory.authorities.contains(seen_.authority())) return false;  // The folder has served another cluster.
  for (const auto& [name, holder] : seen_.holders()) {
    if (holder.revoked() || directory.holders.contains(name) || txn.puts.size() == kMaxTxnOperations / 2) continue;
    record::Holder record = holder;
    record.set_id(directory.holders.size() + txn.puts.size());
    txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
  }
  if (!txn.puts.empty()) {
    plan_sign(directory, txn);
    return true;
  }
  return std::ranges::any_of(seen_.holders(), [&](const auto& holder) {
    // Releases up to 0.6.0 did not note which were only drained.
    const auto known = directory.holders.find(holder.first);
    if (known != directory.holders.end() && known->second.revoked()) return false;
    return holder.second.revoked() && revoke_holder_again(directory, holder.first, holder.second.drained(), txn);
  });
}

// The same for deletions, which then only hide.
bool CatalogMemory::plan_deletions(const Directory& directory, Txn& txn) const {
  if (!directory.authorities.contains(seen_.authority()) || may_be_foreign(directory)) return false;
  for (int n = 0; n < seen_.deleted_size() && txn.puts.size() < kMaxTxnOperations / 2; ++n) {
    const record::Deletion deletion =
        deletion_of(seen_.deleted(n), n < seen_.deletions_size() ? seen_.deletions(n) : 0);
    if (const std::optional<record::Revocation> revocation = plan_hiding(directory, deletion, txn))
      put_revocation(subject_of_dataset(directory.find(deletion.dataset())->description.name), *revocation, txn);
  }
  return !txn.puts.empty();
}

Async<> CatalogMemory::remind(ClusterId catalog) {
  if (has_reminded_) co_return;
  const std::function mark = [&](const Directory& directory, Txn& txn) { plan_marks(catalog, directory, txn); };
  co_await context_.catalog.edit(mark);
  bool has_more = true;
  const std::function add = [&](const Directory& directory, Txn& txn) {
    has_more = plan_holders(directory, txn) || plan_deletions(directory, txn);
  };
  while (has_more) co_await context_.catalog.edit(add);
  if (has_gone_back(catalog)) spdlog::warn("the catalog has gone back in time since this gateway last ran");
  has_reminded_ = true;
  forget_if_sound();
  spawn(context_.node.loop(), keep_noting(catalog));
}

Async<> CatalogMemory::keep_noting(ClusterId catalog) {
  asio::thread_pool disk(1);  // One that hangs must not take a worker with it.
  record::SeenRevision seen = seen_;
  seen.clear_revision();
  seen.clear_former_catalogs();
  seen.set_catalog(catalog);
  seen.set_authority(authority_);
  for (const ClusterId former : seen_.former_catalogs()) {
    if (former != catalog) seen.add_former_catalogs(former);
  }
  if (has_run_on_another(catalog)) seen.add_former_catalogs(seen_.catalog());
  Revision edition = -1;
  const auto write = [&] { return write_seen(file_, seen); };
  while (true) {
    // However far a catalog that has gone back gets meanwhile, the next run must know.
    const Revision revision = context_.catalog.was_replaced() ? INT64_MAX : context_.catalog.replica().revision();
    const Directory& directory = context_.catalog.directory();
    if (!writing_since_ && seen.revision() == revision) {
      co_await edited_.wait(Clock::now() + kTurn);
      continue;
    }
    seen.set_revision(revision);
    if (std::exchange(edition, directory.edition) != directory.edition && !may_be_foreign(directory)) {
      seen.set_epoch(directory.epoch);
      note_holders(directory, seen);
      note_deletions(directory, seen);
      seen.set_is_blank(context_.is_blank);
    }
    if (!writing_since_) writing_since_ = Clock::now();
    const bool is_written = co_await run_on(disk, write);
    noted_edition_ = edition;
    written_.notify_all();
    if (!is_written) {
      writing_since_ = Clock::now() - kDiskPatience;
      co_await sleep_for(kRetryPause);
      continue;
    }
    writing_since_.reset();
    // After a restore, the operator says when.
    if (revision == INT64_MAX && context_.catalog.etcd().was_restored()) context_.node.restart();
  }
}

// A disk that fails or hangs is as good as lost, and must not stop the gateway.
Async<> CatalogMemory::await_noted() {
  const Revision edition = context_.catalog.directory().edition;
  while (noted_edition_ < edition && has_reminded_ && !context_.catalog.was_replaced()) {
    const Time deadline = writing_since_.value_or(Clock::now()) + kDiskPatience;
    if (Clock::now() >= deadline) co_return;
    co_await written_.wait(deadline);
  }
}

}  // namespace dlvr
