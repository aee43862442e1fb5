#include "gateway/access/admin_token.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/text_file.h"
#include "common/net/authority.h"
#include "common/node/last_admin_token.h"
#include "gateway/access/revoking.h"
#include "gateway/access/token_hash.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kCopyingTime{5};  // Of a folder of keys.

// Copying a folder gives its files new times, so a token that came with the keys is no newer than their certificate.
int64_t when_written(const NodeConfig& config) {
  const fs::path &file = config.gateway.admin_token_file,
                 certificate = CredentialFiles::of_cluster(config.keys_dir).certificate;
  std::chrono::nanoseconds written = std::chrono::file_clock::to_sys(fs::last_write_time(file)).time_since_epoch();
  const bool came_with_keys = fs::equivalent(fs::absolute(file).parent_path(), config.keys_dir) &&
                              fs::last_write_time(file) < fs::last_write_time(certificate) + kCopyingTime;
  if (came_with_keys) written = std::min<std::chrono::nanoseconds>(written, issue_time(read_text(certificate)));
  return written.count();
}

bool notes_another(const fs::path& file, const std::string& hash) {
  if (!fs::exists(file)) return false;
  const std::string note = read_text(file), last = note.substr(0, note.find(' '));
  return note == note_of_admin_token(last) && last != hash;
}

}  // namespace

AdminToken::AdminToken(Node& node)
    : gateway_(node.config().name),
      hash_(hash_of_admin_token(node.config())),
      written_(hash_.empty() ? 0 : when_written(node.config())),
      note_(node.loop(), last_admin_token_file(node.config())),
      is_changed_(notes_another(note_.path(), hash_)) {}

void AdminToken::note_recorded() { note_.write(note_of_admin_token(hash_)); }

void AdminToken::plan(const Directory& directory, bool remembers_last_run, Txn& txn) const {
  const auto is_valid = [&](const std::string& hash) { return !hash.empty() && !directory.lost_tokens.contains(hash); };
  const auto last = directory.admin_tokens.find(gateway_);
  const bool has_run = last != directory.admin_tokens.end();
  if (has_run && (last->second == hash_ || !is_valid(hash_))) return;
  txn.puts.push_back({keys::kAdmins + gateway_, hash_});
  if (!is_valid(hash_)) return;

  std::set<std::string> others;
  for (const auto& [gateway, hash] : directory.admin_tokens) {
    if (hash != hash_ && is_valid(hash)) others.insert(hash);
  }
  // A catalog that has gone back may have forgotten that this gateway has run with its token already.
  const bool has_changed = is_changed_ && has_run && (is_valid(last->second) || directory.forgetful_revision == 0);
  const bool is_newest = others.empty() || has_changed || written_ > directory.admin_written;
  if (!is_newest) {
    spdlog::warn("another gateway has a newer admin token, so this one's is revoked");
    return replace_admin_token(hash_, txn);
  }
  for (const std::string& hash : others) {
    spdlog::warn("this gateway has a new admin token, so the old one is revoked on all");
    replace_admin_token(hash, txn);
  }
  if (is_changed_ && remembers_last_run) txn.puts.push_back({keys::kAdminCleared, hash_});
  if (!directory.has_admin_token(hash_)) txn.puts.push_back({keys::kAdminWritten, std::to_string(written_)});
}

}  // namespace dlvr
