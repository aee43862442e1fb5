#include "catalog/member/disk.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "catalog/member/snapshot_check.h"
#include "catalog/member/wal.h"
#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/net/credentials.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// The stamp holds the anchor's change time. The kernel sets that time and no program can, so a copy has another.
constexpr const char* kAnchor = "anchor";
constexpr const char* kStamp = "stamp";
constexpr const char* kFoundingToken = "founding";
constexpr const char* kLastCertificate = "last-certificate.pem";
constexpr const char* kLastEtcd = "last-etcd";

// In nanoseconds. 0 if the file is absent, or its file system does not keep that time.
struct FileTimes {
  int64_t born = 0, written = 0, changed = 0;
};

FileTimes times_of(const fs::path& file) {
  struct statx status{};
  statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_MTIME | STATX_CTIME, &status);
  const auto ns = [](const statx_timestamp& time) -> int64_t { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  return {ns(status.stx_btime), ns(status.stx_mtime), ns(status.stx_ctime)};
}

bool is_original(const fs::path& folder) {
  const int64_t stamped = times_of(folder / kAnchor).changed;
  if (!fs::exists(folder / kStamp) || read_text(folder / kStamp) != std::to_string(stamped)) return false;
  // rsync leaves the anchor alone. What it puts back was last written before it was born.
  return std::ranges::none_of(fs::recursive_directory_iterator(folder), [&](const fs::path& file) {
    const FileTimes times = times_of(file);
    return times.born > stamped && times.written < times.born;
  });
}

bool has_data(const fs::path& folder) {
  // etcd makes its database first, and then its log by a rename. A founding that was cut short in between has no data.
  return fs::exists(folder / "member/wal") || (fs::exists(folder / "member") && !fs::exists(folder / kFoundingToken));
}

// A snapshot ends with its SHA-256.
std::string hash_of_snapshot(const fs::path& file) {
  std::array<unsigned char, 16> hash{};
  std::ifstream in(file, std::ios::binary);
  in.seekg(-std::ssize(hash), std::ios::end).read(reinterpret_cast<char*>(hash.data()), hash.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string certificate_of(const NodeConfig& config) {
  return read_text(CredentialFiles::of_catalog(config.keys_dir).certificate);
}

EtcdVersion last_etcd_of(const fs::path& folder) {
  if (!fs::exists(folder / kLastEtcd)) return kFirstEtcd;
  return EtcdVersion::find_in(read_text(folder / kLastEtcd)).value_or(kFirstEtcd);
}

}  // namespace

MemberDisk inspect_disk(const fs::path& folder) {
  if (has_data(folder)) {
    MemberDisk disk{is_original(folder) ? MemberDisk::intact : MemberDisk::copy, log_end_in(folder)};
    disk.cluster = cluster_in(folder);
    const bool has_had_no_leader = disk.kind == MemberDisk::intact && disk.log.term <= 1;
    if (has_had_no_leader && fs::exists(folder / kFoundingToken)) disk.token = read_text(folder / kFoundingToken);
    return disk;
  }
  if (fs::exists(snapshot_in(folder))) {
    return {.kind = MemberDisk::restored,
            .token = fmt::format("{}-{:016x}", hash_of_snapshot(snapshot_in(folder)), random_id())};
  }
  if (!fs::exists(folder / kFoundingToken) || !is_original(folder)) return {MemberDisk::empty};
  return {.kind = MemberDisk::founding, .token = read_text(folder / kFoundingToken)};
}

void stamp_disk(const fs::path& folder) {
  write_private_text(folder / kAnchor, "");
  write_private_text(folder / kStamp, std::to_string(times_of(folder / kAnchor).changed));
  sync_folder(folder);
}

void note_etcd(const fs::path& folder) {
  if (last_etcd_of(folder) == installed_etcd()) return;
  write_private_text(folder / kLastEtcd, installed_etcd().to_string());
  sync_file(folder);
}

CatalogVersion version_of_disk(const fs::path& folder) {
  return {last_etcd_of(folder), catalog_version_in(folder / "member/snap/db")};
}

void note_start(const NodeConfig& config) {
  const fs::path note = etcd_dir(config) / kLastCertificate;
  try {
    note_etcd(etcd_dir(config));
    if (fs::exists(note) && !is_issued_anew(config)) return;
    write_private_text(note, certificate_of(config));
    sync_folder(etcd_dir(config));
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());  // etcd has reserved room for its log, so it may run on a full disk.
  }
}

bool is_issued_anew(const NodeConfig& config) {
  const fs::path note = etcd_dir(config) / kLastCertificate;
  return fs::exists(note) && read_text(note) != certificate_of(config);
}

void agree_to_found(const fs::path& folder, const std::string& token) {
  write_private_text(folder / kFoundingToken, token);
  fs::permissions(folder, fs::perms::owner_all);
  sync_folder(folder);
  stamp_disk(folder);
}

bool is_from_snapshot(const fs::path& folder) {
  return fs::exists(folder / kFoundingToken) && read_text(folder / kFoundingToken).find('-') != std::string::npos;
}

void set_disk_aside(const NodeConfig& config) {
  if (!fs::exists(etcd_dir(config) / "member")) {
    fs::remove_all(etcd_dir(config));
    return;
  }
  const std::string now = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr)));
  fs::path aside = config.data_dir / "set-aside" / now;
  while (fs::exists(aside)) aside += "+";
  fs::create_directories(aside.parent_path());
  fs::rename(etcd_dir(config), aside);
  spdlog::warn("this member's old data is now in {}, and stays there until you delete it", aside.string());
}

}  // namespace dlvr
