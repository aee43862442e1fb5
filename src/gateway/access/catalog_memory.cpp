#include "gateway/access/catalog_memory.h"

#include <spdlog/spdlog.h>

#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/node/token_hash.h"
#include "gateway/access/holder_quorum.h"
#include "gateway/access/holders_word.h"

namespace dlvr {
namespace {

constexpr Duration kRevisionTurn = std::chrono::milliseconds(500);
constexpr Duration kRetryPause = std::chrono::seconds(1);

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

std::string revocations_of(const Directory& directory, const std::string& user) {
  const auto found = directory.revoked_users.find(hash_of_token(user));
  return found == directory.revoked_users.end() ? "" : found->second;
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

bool CatalogMemory::has_run_on_another(ClusterId catalog) const {
  return seen_.catalog() != 0 && seen_.catalog() != catalog;
}

void CatalogMemory::plan_marks(ClusterId catalog, const Directory& directory, Txn& txn) const {
  const std::string identity = std::to_string(catalog);
  if (directory.identity != identity) txn.puts.push_back({keys::kIdentity, identity});
  if (directory.secret.empty()) txn.puts.push_back({keys::kSecret, random_secret()});
  const bool was_used = !directory.datasets.empty() || !directory.gateway_urls.empty();
  if (directory.identity.empty() && !was_used) txn.puts.push_back({keys::kOrigin, identity});
  // A catalog of 0.2.0 looks just like its back-up, and a new cluster's like one that was founded again, unless this
  // gateway has run on another.
  const bool is_another = directory.identity.empty() ? has_run_on_another(catalog) : directory.identity != identity;
  const StartSign otherwise = directory.identity.empty() ? StartSign::doubt : StartSign::none;
  plan_start(directory, is_another || has_gone_back(catalog) ? StartSign::loss : otherwise, txn);
}

std::vector<record::SeenRecords::Token> CatalogMemory::forgotten_tokens() const {
  const Directory& directory = context_.catalog.directory();
  std::vector<record::SeenRecords::Token> tokens;
  for (const auto& [hash, token] : owed_) {
    if (!directory.users.contains(hash) && !directory.lost_tokens.contains(hash)) tokens.push_back(token);
  }
  return tokens;
}

void CatalogMemory::owe_tokens_of(const record::SeenRecords& records) {
  for (const record::SeenRecords::Token& token : records.tokens()) owed_.try_emplace(token.hash(), token);
}

// The catalog may have forgotten a token's revocation too, and this gateway may have missed that. So half of the
// holders must say what they know to be lost. Until then the tokens stay owed.
Async<> CatalogMemory::record_tokens_again() {
  if (!forgotten_tokens().empty()) {
    const HoldersWord word = co_await ask_for_lost_tokens(context_.roster);
    const std::set<std::string>& lost = word.lost_tokens;
    // One that has yet to be revoked again would shut out its user's newer token.
    const auto is_on_record = [this](const std::string& hash) {
      return context_.catalog.directory().users.contains(hash);
    };
    if (!is_half_of(word.asked, word.heard) || std::ranges::any_of(lost, is_on_record)) co_return;
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      const std::vector<record::SeenRecords::Token> tokens = forgotten_tokens();
      if (tokens.empty()) return;
      const record::SeenRecords::Token& token = tokens.front();
      const auto is_its_user = [&](const auto& entry) { return entry.second.name == token.record().user(); };
      const bool was_revoked_since = !token.revocations().starts_with(revocations_of(directory, token.record().user()));
      if (was_revoked_since || lost.contains(token.hash()) || std::ranges::any_of(directory.users, is_its_user)) {
        return txn.puts.push_back({keys::kLostTokens + token.hash()});
      }
      spdlog::warn("the catalog has forgotten {}'s token, so it is recorded again", token.record().user());
      txn.puts.push_back({keys::kTokens + token.hash(), token.record().SerializeAsString()});
    };
    while (!forgotten_tokens().empty()) co_await context_.catalog.edit(plan);
  }
  owed_.clear();
}

Async<> CatalogMemory::revoke_forgotten(std::string user) {
  const std::string word = fmt::format("{:08x} ", static_cast<uint32_t>(random_id()));
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const std::string earlier = revocations_of(directory, user);
    if (earlier.find(word) == std::string::npos)
      txn.puts.push_back({keys::kRevokedUsers + hash_of_token(user), earlier + word});
    for (const record::SeenRecords::Token& token : forgotten_tokens()) {
      if (token.record().user() == user) txn.puts.push_back({keys::kLostTokens + token.hash()});
    }
  };
  co_await context_.catalog.edit(plan);
}

Async<> CatalogMemory::keep_recording_tokens() {
  while (true) {
    co_await sleep_for(kRetryPause);
    try {
      co_await record_tokens_again();
    } catch (const Fault& fault) {
      spdlog::debug("recording tokens again: {}", fault.what());
    }
  }
}

Async<> CatalogMemory::remind(ClusterId catalog) {
  if (catalog_) co_return;
  if (has_gone_back(catalog)) spdlog::warn("the catalog has gone back in time since this gateway last ran");
  const std::function mark = [&](const Directory& directory, Txn& txn) { plan_marks(catalog, directory, txn); };
  co_await context_.catalog.edit(mark);

  // Another gateway may have written so much since the loss that the revision does not show it.
  const Directory& marked = context_.catalog.directory();
  const bool may_have_lost = marked.recovering || marked.recovered_revision != seen_.recovered_revision();
  const bool is_same_catalog = seen_.catalog() == catalog;
  if (is_same_catalog && may_have_lost) owe_tokens_of(seen_);
  co_await record_tokens_again();
  spawn(context_.node.loop(), keep_recording_tokens());

  catalog_ = catalog;
  follow_directory();
  spawn(context_.node.loop(), follow_revision());
}

Async<> CatalogMemory::learn(record::SeenRecords other) {
  if (other.catalog() != catalog_ || other.origin() != context_.catalog.directory().origin) co_return;
  co_await context_.catalog.catch_up();
  owe_tokens_of(other);
  co_await record_tokens_again();
}

void CatalogMemory::follow_directory() {
  if (first_revision_ == 0) first_revision_ = context_.catalog.replica().revision();
  if (catalog_) write_record(records_file_, records());
}

record::SeenRecords CatalogMemory::records() const {
  const Directory& directory = context_.catalog.directory();
  record::SeenRecords seen;
  seen.set_catalog(catalog_.value());
  seen.set_origin(directory.origin);
  seen.set_recovered_revision(directory.recovered_revision);
  if (!owed_.empty()) seen.set_recovered_revision(-1);  // So that the next run owes them too.
  for (const record::SeenRecords::Token& token : forgotten_tokens()) *seen.add_tokens() = token;
  for (const auto& [hash, user] : directory.users) {
    record::SeenRecords::Token& token = *seen.add_tokens();
    token.set_hash(hash);
    token.set_revocations(revocations_of(directory, user.name));
    token.mutable_record()->set_user(user.name);
    token.mutable_record()->set_rights(to_string(user.rights));
  }
  return seen;
}

Async<> CatalogMemory::follow_revision() {
  for (record::SeenRevision seen;; co_await sleep_for(kRevisionTurn)) {
    seen.set_catalog(catalog_.value());
    // However far a catalog that has gone back gets meanwhile, the next run must know.
    seen.set_revision(context_.catalog.was_replaced() ? INT64_MAX : context_.catalog.replica().revision());
    write_record(revision_file_, seen);
  }
}

}  // namespace dlvr
