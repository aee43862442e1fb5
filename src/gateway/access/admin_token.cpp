#include "gateway/access/admin_token.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "gateway/access/revoking.h"
#include "gateway/access/token_hash.h"

namespace dlvr {
namespace {

int64_t when_written(const std::filesystem::path& file) {
  const auto time = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(file));
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

}  // namespace

AdminToken::AdminToken(const NodeConfig& config)
    : gateway_(config.name),
      hash_(hash_of_admin_token(config)),
      written_(hash_.empty() ? 0 : when_written(config.gateway.admin_token_file)) {}

void AdminToken::plan(const Directory& directory, Txn& txn) const {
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
  const bool has_changed = has_run && (is_valid(last->second) || directory.forgetful_revision == 0);
  const bool is_newest = others.empty() || has_changed || written_ > directory.admin_written;
  if (!is_newest) {
    spdlog::warn("another gateway has a newer admin token, so this one's is revoked");
    return replace_admin_token(hash_, txn);
  }
  for (const std::string& hash : others) {
    spdlog::warn("this gateway has a new admin token, so the old one is revoked on all");
    replace_admin_token(hash, txn);
  }
  if (!directory.has_admin_token(hash_)) txn.puts.push_back({keys::kAdminWritten, std::to_string(written_)});
}

}  // namespace dlvr
