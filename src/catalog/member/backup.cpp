#include "catalog/member/backup.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "catalog/member/backup_checks.h"
#include "catalog/member/disk.h"
#include "catalog/member/environment.h"
#include "catalog/member/etcd.h"
#include "catalog/member/snapshot_check.h"
#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/net/credentials.h"
#include "common/node/process.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// A new folder beside `target`, which goes with this object. What is renamed out of it appears whole.
class Draft {
 public:
  explicit Draft(const fs::path& target) : folder_(fmt::format("{}.part-{:016x}", target.string(), random_id())) {
    fs::create_directory(folder_);
    fs::permissions(folder_, fs::perms::owner_all);
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
  }

  const fs::path& folder() const { return folder_; }

 private:
  fs::path folder_;
};

std::string run_tool(const CommandLine& command, const std::function<bool()>& is_stuck = {}) {
  prepare_environment_for_etcd();
  return output_of(command, is_stuck);
}

// etcdctl would wait for a lost member until its command's time is up, which must suffice for the largest snapshot.
void fetch_snapshot(const NodeConfig& config, const std::string& address, const fs::path& snapshot) {
  uintmax_t last_size = 0;
  Time last_alive = Clock::now();
  const auto is_stuck = [&] {
    std::error_code ignored;
    const uintmax_t size = fs::file_size(snapshot.string() + ".part", ignored);
    if (std::exchange(last_size, size) == size) {
      if (Clock::now() < last_alive + kMemberPatience) return false;
      if (!wait_for(has_quorum(config, address))) return true;
    }
    last_alive = Clock::now();
    return false;
  };
  const auto keys = CredentialFiles::of_catalog(config.keys_dir);
  run_tool({"etcdctl", "--endpoints=https://" + address, "--cacert=" + keys.authority.string(),
            "--cert=" + keys.certificate.string(), "--key=" + keys.key.string(), "--dial-timeout=10s",
            "--command-timeout=1h", "snapshot", "save", snapshot},
           is_stuck);
}

// Makes etcd's folder from a snapshot, and checks the snapshot's hash as it goes.
void unpack(const fs::path& snapshot, const CommandLine& flags) {
  const bool has_etcdutl = EtcdVersion::find_in(run_tool({"etcdctl", "version"})) >= EtcdVersion{5, 0};
  CommandLine command = {has_etcdutl ? "etcdutl" : "etcdctl", "snapshot", "restore", snapshot};
  command.insert(command.end(), flags.begin(), flags.end());
  run_tool(command);
}

void require_restorable(const fs::path& snapshot, const Draft& draft) {
  const fs::path trial = draft.folder() / "trial";
  unpack(snapshot, {"--data-dir=" + trial.string()});
  fs::remove_all(trial);
}

// A restore makes the log and the list of members anew, so any later series takes a back-up.
void require_etcd_reads(const fs::path& snapshot) {
  require_next_etcd(installed_etcd(), {installed_etcd(), catalog_version_in(snapshot)}, "the back-up");
}

// So that root can restore a file that is root's alone, for a member that runs as another user.
void give_to_owner_of(const fs::path& data_dir, const fs::path& folder) {
  struct stat owner{};
  if (geteuid() != 0 || stat(data_dir.c_str(), &owner) != 0) return;
  std::vector<fs::path> paths(fs::directory_iterator(folder), {});
  paths.push_back(folder);
  for (const fs::path& path : paths) {
    if (chown(path.c_str(), owner.st_uid, owner.st_gid) != 0) {
      throw std::system_error(errno, std::generic_category(), path.string());
    }
  }
}

// A symbolic link stays, and its target is replaced.
fs::path file_to_replace(const fs::path& file) {
  if (fs::exists(file) && !fs::is_regular_file(file))
    throw Fault(FaultKind::bad_input, "bad_file", file.string() + " is not a regular file");
  fs::path target = fs::absolute(file);
  while (fs::is_symlink(target)) target = target.parent_path() / fs::read_symlink(target);
  return target;
}

}  // namespace

void back_up_catalog(const NodeConfig& config, const fs::path& file) {
  const fs::path target = file_to_replace(file);
  if (!fs::is_directory(target.parent_path())) {
    throw Fault(FaultKind::bad_input, "no_folder", "there is no folder " + target.parent_path().string());
  }
  const Draft draft(target);
  const fs::path snapshot = draft.folder() / "snapshot", best = draft.folder() / "best";
  std::optional<size_t> fewest_unchecked;
  std::string problem = "none has a quorum";
  for (const std::string& address : config.catalog.endpoints) {
    if (!wait_for(has_quorum(config, address))) continue;  // It would give an old snapshot.
    size_t unchecked = 0;
    try {
      if (fs::exists(target)) require_not_lost(config, address);
      const Revision last_write = last_write_elsewhere(config, address);
      fetch_snapshot(config, address, snapshot);
      const SnapshotContents contents = check_snapshot(snapshot);
      require_complete(config, address, contents, last_write);
      unchecked = contents.unchecked;
      require_restorable(snapshot, draft);
    } catch (const Fault& fault) {
      if (fault.reason == "recovering") throw;
      problem = fault.what();
      fmt::print(stderr, "passing over the member at {}: {}\n", address, problem);
      fs::remove(snapshot);
      continue;
    }
    const bool is_second = fewest_unchecked.has_value();
    if (!is_second || unchecked < *fewest_unchecked) {
      fs::rename(snapshot, best);
      fewest_unchecked = unchecked;
    }
    // A record without a checksum may be one of release 0.2.0, or have lost it to damage.
    if (unchecked > 0 && !is_second && config.catalog.endpoints.size() > 1) {
      problem = "one has records without checksums, and there is no other to compare it with";
      continue;
    }
    sync_folder(draft.folder());
    fs::rename(best, target);
    sync_folder(draft.folder());  // And so the folder above it.
    return;
  }
  throw Fault(FaultKind::unavailable, "no_catalog", "no member gave a snapshot: " + problem);
}

void restore_catalog_member(const NodeConfig& config, const fs::path& file) {
  become_node(config);
  if (fs::exists(etcd_dir(config))) {
    throw Fault(FaultKind::conflict, "not_empty", "move " + etcd_dir(config).string() + " away first");
  }
  const Draft draft(etcd_dir(config));
  fs::copy_file(file, snapshot_in(draft.folder()));
  require_etcd_reads(file);
  require_restorable(snapshot_in(draft.folder()), draft);
  give_to_owner_of(config.data_dir, draft.folder());
  sync_folder(draft.folder());
  fs::rename(draft.folder(), etcd_dir(config));
  sync_folder(etcd_dir(config));
}

void unpack_snapshot(const NodeConfig& config, const std::string& token) {
  const fs::path folder = etcd_dir(config);
  fs::remove_all(learner_dir(config));
  CommandLine flags = identity_flags(config, learner_dir(config), configured_members(config));
  flags.push_back("--initial-cluster-token=" + token);
  require_etcd_reads(snapshot_in(folder));
  unpack(snapshot_in(folder), flags);
  note_etcd(folder);
  sync_folder(learner_dir(config));
  agree_to_found(folder, token);
  fs::rename(learner_dir(config) / "member", folder / "member");
  sync_folder(folder);
  fs::remove(snapshot_in(folder));
  fs::remove_all(learner_dir(config));
}

}  // namespace dlvr
