#include "gateway/access/admin_token.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/text_file.h"
#include "common/net/authority.h"
#include "common/node/admin_token_date.h"
#include "common/node/last_admin_token.h"
#include "gateway/access/holders_word.h"
#include "gateway/access/revoking.h"
#include "gateway/access/token_hash.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kCopyingTime{5};  // Of a folder of keys.
constexpr Duration kLookAgain = std::chrono::milliseconds(100);

// Copying a folder gives its files new times, so a token that came with the keys is no newer than their certificate,
// or than the note that was issued with it.
int64_t when_written(const NodeConfig& config) {
  const fs::path &file = config.gateway.admin_token_file,
                 certificate = CredentialFiles::of_cluster(config.keys_dir).certificate;
  std::chrono::nanoseconds written = std::chrono::file_clock::to_sys(fs::last_write_time(file)).time_since_epoch();
  const bool came_with_keys = fs::equivalent(fs::absolute(file).parent_path(), config.keys_dir) &&
                              fs::last_write_time(file) < fs::last_write_time(certificate) + kCopyingTime;
  if (!came_with_keys) return written.count();
  written = std::min<std::chrono::nanoseconds>(written, issue_time(read_text(certificate)));
  return std::min(written, noted_date_of(file).value_or(written)).count();
}

std::optional<std::string> other_noted(const fs::path& file, const std::string& hash) {
  if (!fs::exists(file)) return std::nullopt;
  const std::string note = read_text(file);
  std::string last = note.substr(0, note.find(' '));
  if (note != note_of_admin_token(last) || last == hash) return std::nullopt;
  return last;
}

Fault undecided() {
  return {FaultKind::unavailable, "too_few_holders",
          "the catalog has another admin token, so this gateway starts once the holders have said which was replaced"};
}

}  // namespace

AdminToken::AdminToken(Node& node)
    : gateway_(node.config().name),
      hash_(hash_of_admin_token(node.config())),
      written_(hash_.empty() ? 0 : when_written(node.config())),
      note_(node.loop(), last_admin_token_file(node.config())),
      former_(other_noted(note_.path(), hash_)) {}

void AdminToken::note_recorded() { note_.write(note_of_admin_token(hash_)); }

// Only once this one is cleared: if the holders know it to be lost, the former one is the good one.
Async<> AdminToken::revoke_former(Catalog& catalog) const {
  if (!former_ || former_->empty() || hash_.empty()) co_return;
  const auto is_due = [this](const Directory& directory) {
    return directory.cleared_admin_token == hash_ && is_valid(directory, hash_);
  };
  const std::function revoke = [&](const Directory& directory, Txn& txn) {
    if (is_due(directory)) revoke_token_again(directory, *former_, txn);
  };
  while (!catalog.directory().lost_tokens.contains(*former_)) {
    co_await sleep_for(kLookAgain);
    try {
      if (is_due(catalog.directory())) co_await catalog.edit(revoke);
    } catch (const Fault& fault) {
      spdlog::debug("revoking the former admin token: {}", fault.what());
    }
  }
}

bool AdminToken::is_valid(const Directory& directory, const std::string& hash) const {
  return !hash.empty() && !directory.lost_tokens.contains(hash) &&
         !(lost_on_holders_ && lost_on_holders_->contains(hash));
}

std::set<std::string> AdminToken::rivals(const Directory& directory) const {
  std::set<std::string> others;
  for (const auto& [gateway, hash] : directory.admin_tokens) {
    if (hash != hash_ && is_valid(directory, hash)) others.insert(hash);
  }
  return others;
}

// A catalog that has gone back may have forgotten that this gateway has run with its token already.
bool AdminToken::replaces_last(const Directory& directory) const {
  const auto last = directory.admin_tokens.find(gateway_);
  return former_ && last != directory.admin_tokens.end() &&
         (is_valid(directory, last->second) || directory.forgetful_revision == 0);
}

bool AdminToken::do_dates_decide(const Directory& directory) const {
  const auto last = directory.admin_tokens.find(gateway_);
  const bool is_on_record = last != directory.admin_tokens.end() && last->second == hash_;
  return !is_on_record && is_valid(directory, hash_) && !rivals(directory).empty() && !replaces_last(directory);
}

Async<> AdminToken::consult_holders(Context& context, Witnesses present) {
  if (!do_dates_decide(context.catalog.directory())) co_return;
  // As of `present`, so that a holder that joins meanwhile is still counted.
  const std::map<std::string, record::Holder> on_record = context.catalog.directory().holders;
  HoldersWord word = co_await ask_for_lost_tokens(context.roster);
  const std::set<std::string> in_use = co_await ask_for_holders_in_use(context.roster, word.heard);
  const size_t forgotten =
      std::ranges::count_if(in_use, [&](const std::string& name) { return !on_record.contains(name); });
  const size_t answers = std::ranges::count_if(word.heard, [&](HolderId id) { return present.contains(id); });
  // Half, as AdminProbation counts them. Or three if all others are down, as in LostTokenCopies, since the operator
  // must be able to give those up.
  const bool are_enough =
      2 * answers >= std::max<size_t>(present.size() + forgotten, kCopies) || (forgotten == 0 && answers >= kCopies);
  if (!are_enough) {
    if (!std::exchange(has_told_of_wait_, true)) spdlog::warn("{}", undecided().what());
    throw undecided();
  }
  lost_on_holders_ = std::move(word.lost_tokens);
}

void AdminToken::plan(const Directory& directory, bool remembers_last_run, Txn& txn) const {
  const bool dates_decide = do_dates_decide(directory);
  if (dates_decide && !lost_on_holders_) throw undecided();  // The rival has only just come.
  for (const std::string& hash : lost_on_holders_.value_or(std::set<std::string>())) {
    if (hash == hash_ || directory.has_admin_token(hash)) revoke_token_again(directory, hash, txn);
  }

  const auto last = directory.admin_tokens.find(gateway_);
  const bool has_run = last != directory.admin_tokens.end();
  if (has_run && (last->second == hash_ || !is_valid(directory, hash_))) return;
  txn.puts.push_back({keys::kAdmins + gateway_, hash_});
  if (!is_valid(directory, hash_)) return;

  const bool is_newest = !dates_decide || written_ > directory.admin_written;
  if (!is_newest) {
    spdlog::warn("another gateway has a newer admin token, so this one's is revoked");
    return replace_admin_token(hash_, txn);
  }
  for (const std::string& hash : rivals(directory)) {
    spdlog::warn("this gateway has a new admin token, so the old one is revoked on all");
    replace_admin_token(hash, txn);
  }
  if (former_ && remembers_last_run) txn.puts.push_back({keys::kAdminCleared, hash_});
  if (!directory.has_admin_token(hash_)) txn.puts.push_back({keys::kAdminWritten, std::to_string(written_)});
}

}  // namespace dlvr
