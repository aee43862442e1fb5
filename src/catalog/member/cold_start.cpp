#include "catalog/member/cold_start.h"

#include <sys/mman.h>
#include <unistd.h>

#include "catalog/member/disk.h"
#include "catalog/member/etcd.h"
#include "catalog/member/member_records.h"
#include "catalog/records/recovering.h"
#include "common/base/text_file.h"
#include "common/net/credentials.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

fs::path note_of(const NodeConfig& config) { return etcd_dir(config) / "unsure"; }

}  // namespace

void note_cold_start(const NodeConfig& config) {
  write_private_text(note_of(config), "");
  sync_folder(etcd_dir(config));
}

bool has_unmarked_cold_start(const NodeConfig& config) { return fs::exists(note_of(config)); }

fs::path make_cold_keys(const NodeConfig& config) {
  const auto files = CredentialFiles::of_catalog(config.keys_dir);
  const std::string text = read_text(files.key) + read_text(files.certificate) + read_text(files.authority);
  const int descriptor = memfd_create("keys", 0);
  if (descriptor < 0 || write(descriptor, text.data(), text.size()) != std::ssize(text))
    throw std::system_error(errno, std::generic_category(), "keeping the member's keys in memory");
  return fs::canonical("/proc/self") / "fd" / std::to_string(descriptor);
}

void mark_cold_start(const NodeConfig& config, const std::string& client_address, const fs::path& keys) {
  // Writes are lost only in an election, so one mark for each term will do. A member that is late with its own would
  // undo what the recovery and the operator have done since.
  const auto question = nlohmann::json::parse(etcd_json::logged_read_request());
  const Snapshot now =
      etcd_json::read_answer(wait_for(call_member(config, client_address, "/v3/kv/txn", question)).dump());
  commit_through_member(config, client_address, cold_start_mark(now));
  fs::resize_file(keys, read_text(keys).rfind("-----BEGIN CERTIFICATE"));
  fs::remove(note_of(config));
}

}  // namespace dlvr
