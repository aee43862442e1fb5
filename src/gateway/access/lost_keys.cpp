#include "gateway/access/lost_keys.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "catalog/records/keys.h"
#include "common/base/hash.h"
#include "common/base/text_file.h"
#include "gateway/access/revoking.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr const char *kToken = "token", *kAdminToken = "admin-token", *kHolder = "holder";
constexpr Duration kDiskPatience = 1s, kRetryPause = 10s;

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

LostKeys::LostKeys(Context& context) : context_(context), file_(file_of(context.node)) {
  std::istringstream lines(std::filesystem::exists(file_) ? read_text(file_) : "");
  for (std::string line; std::getline(lines, line);) {
    Entry entry;
    std::string sum;
    std::istringstream(line) >> entry.first >> entry.second >> sum;
    if (sum == check_of(entry.first, entry.second)) {
      entries_.insert(std::move(entry));
    } else {
      spdlog::error("{} has a damaged line, which is left out", file_.string());
    }
  }
  saved_entries_ = entries_.size();
  context.catalog.on_edition([this] { follow_directory(); });
  spawn(context.node.loop(), keep_saving());
}

void LostKeys::follow_directory() {
  const Directory& directory = context_.catalog.directory();
  for (const std::string& hash : std::exchange(tokens_, {})) {
    if (!directory.users.contains(hash)) entries_.emplace(kToken, hash);
  }
  for (const auto& [hash, user] : directory.users) tokens_.insert(hash);
  for (const auto& [hash, gateway] : directory.lost_admin_tokens) entries_.emplace(kAdminToken, hash);
  for (const auto& [name, holder] : directory.holders) {
    if (holder.revoked()) entries_.emplace(kHolder, name);
  }
  changed_.notify_all();
}

Async<> LostKeys::revoke_again() {
  bool has_changed = true;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    for (const auto& [kind, name] : entries_) {
      const auto holder = directory.holders.find(name);
      if (kind == kToken && directory.users.contains(name)) {
        put_revocation("user/" + directory.users.at(name).name, remove_token(name, txn), txn);
      } else if (kind == kHolder && (holder == directory.holders.end() || !holder->second.revoked())) {
        put_revocation("holder/" + name, shut_out_holder(directory, name, txn), txn);
      } else if (kind == kAdminToken && !directory.lost_admin_tokens.contains(name)) {
        txn.puts.push_back({keys::kLostAdmins + name, context_.node.config().name});
      } else {
        continue;
      }
      spdlog::warn("the catalog has forgotten that {} {} was revoked, so it is revoked again", kind, name);
      has_changed = true;
      return;
    }
  };
  while (std::exchange(has_changed, false)) co_await context_.catalog.edit(plan);
}

Async<> LostKeys::saved() {
  const Time deadline = Clock::now() + kDiskPatience;
  const size_t wanted = entries_.size();
  while (saved_entries_ < wanted && Clock::now() < deadline) co_await changed_.wait(deadline);
}

Async<> LostKeys::keep_saving() {
  asio::thread_pool disk(1);  // One that hangs must not take a worker with it.
  while (true) {
    while (saved_entries_ == entries_.size()) co_await changed_.wait();
    const size_t count = entries_.size();
    std::string text;
    for (const auto& [kind, name] : entries_) text += fmt::format("{} {} {}\n", kind, name, check_of(kind, name));
    const auto write = [&] {
      write_private_text(file_, text);
      sync_folder(file_.parent_path());
    };
    try {
      co_await run_on(disk, write);
      saved_entries_ = count;
      changed_.notify_all();
      continue;
    } catch (const std::runtime_error& error) {
      spdlog::error("a restore could undo revocations, since they cannot be saved here: {}", error.what());
    }
    co_await sleep_for(kRetryPause);
  }
}

}  // namespace dlvr
