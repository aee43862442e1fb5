#include "gateway/access/lost_keys.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "catalog/records/keys.h"
#include "common/base/hash.h"
#include "common/base/text_file.h"
#include "gateway/access/revoking.h"

namespace dlvr {
namespace {

constexpr const char *kToken = "token", *kHolder = "holder";

// A name means a holder only under one authority, and a folder may have served another cluster.
std::filesystem::path file_of(Node& node) {
  const std::string& authority = node.endpoint().credentials().authority;
  return node.config().data_dir / "revoked-1" / fmt::format("{:016x}", checksum(std::as_bytes(std::span(authority))));
}

// A damaged name must not shut out another holder.
std::string check_of(const std::string& kind, const std::string& name) {
  const std::string text = kind + " " + name;
  return fmt::format("{:016x}", checksum(std::as_bytes(std::span(text))));
}

}  // namespace

LostKeys::LostKeys(Context& context) : context_(context), file_(context.node.loop(), file_of(context.node)) {
  if (std::filesystem::exists(file_.path().parent_path())) {
    for (const auto& file : std::filesystem::directory_iterator(file_.path().parent_path())) read(file);
  }
  written_entries_ = entries_.size();
  context.catalog.on_edition([this] { follow_directory(); });
}

// Tokens outlast a change of authority.
void LostKeys::read(const std::filesystem::path& file) {
  std::istringstream lines(read_text(file));
  for (std::string line; std::getline(lines, line);) {
    Entry entry;
    std::string sum;
    std::istringstream(line) >> entry.first >> entry.second >> sum;
    if (sum != check_of(entry.first, entry.second)) {
      spdlog::error("{} has a damaged line, which is left out", file.string());
    } else if (file == file_.path() || entry.first == kToken) {
      entries_.insert(std::move(entry));
    }
  }
}

void LostKeys::follow_directory() {
  const Directory& directory = context_.catalog.directory();
  for (const std::string& hash : directory.lost_tokens) entries_.emplace(kToken, hash);
  for (const auto& [name, holder] : directory.holders) {
    if (holder.revoked()) entries_.emplace(kHolder, name);
  }
  if (std::exchange(written_entries_, entries_.size()) == entries_.size()) return;
  std::string text;
  for (const auto& [kind, name] : entries_) text += fmt::format("{} {} {}\n", kind, name, check_of(kind, name));
  file_.write(std::move(text));
}

std::vector<std::string> LostKeys::tokens() const {
  std::vector<std::string> hashes;
  for (const auto& [kind, name] : entries_) {
    if (kind == kToken) hashes.push_back(name);
  }
  return hashes;
}

void LostKeys::plan_revoking_again(const Directory& directory, Txn& txn) const {
  for (const auto& [kind, name] : entries_) {
    if (txn.puts.size() + txn.deletes.size() >= kMaxTxnOperations / 2) return;
    if (kind == kToken) revoke_token_again(directory, name, txn);
    if (kind == kHolder && revoke_holder_again(directory, name, txn)) return;
  }
}

Async<> LostKeys::revoke_again() {
  bool has_changed = true;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    plan_revoking_again(directory, txn);
    has_changed = !txn.puts.empty();
  };
  while (has_changed) co_await context_.catalog.edit(plan);
}

}  // namespace dlvr
