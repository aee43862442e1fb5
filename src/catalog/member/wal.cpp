#include "catalog/member/wal.h"

#include <boost/crc.hpp>

#include <algorithm>
#include <fstream>
#include <set>

#include "common/base/text_file.h"
#include "common/protocol/quorum.pb.h"

namespace dlvr {
namespace {

constexpr int64_t kMetadataRecord = 1;
constexpr int64_t kEntryRecord = 2;
constexpr int64_t kStateRecord = 3;
constexpr int64_t kCrcRecord = 4;
constexpr int64_t kSnapshotRecord = 5;
constexpr int32_t kOrdinaryEntry = 0;
constexpr uint64_t kMaxRecordBytes = 16 << 20;
constexpr size_t kFilesRead = 2;  // The last may have just been begun.

uint32_t reversed(uint32_t bits) {
  uint32_t result = 0;
  for (int bit = 0; bit < 32; ++bit) result |= (bits >> bit & 1) << (31 - bit);
  return result;
}

// A record's CRC-32C covers the data of all records so far.
uint32_t crc_after(uint32_t before, const std::string& data) {
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc(reversed(~before));
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

// A frame starts with 8 bytes: the record's length in the low 56 bits, and its padding in the next 3.
bool read_record(std::istream& in, wire::WalRecord& record) {
  uint64_t header = 0;
  in.read(reinterpret_cast<char*>(&header), sizeof(header));
  const uint64_t length = header & ((uint64_t{1} << 56) - 1);
  if (!in || length == 0 || length > kMaxRecordBytes) return false;
  std::string bytes(length + (header >> 56 & 7), '\0');
  const uint32_t before = record.crc();
  return in.read(bytes.data(), std::ssize(bytes)) && record.ParseFromArray(bytes.data(), length) &&
         (record.type() == kCrcRecord || record.crc() == crc_after(before, record.data()));
}

std::string framed(int64_t type, const std::string& data, uint32_t& crc) {
  wire::WalRecord record;
  record.set_type(type);
  record.set_crc(crc = crc_after(crc, data));
  record.set_data(data);
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding = -bytes.size() % 8;
  const uint64_t header = bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + bytes + std::string(padding, '\0');
}

// The oldest first.
std::set<std::filesystem::path> last_files(const std::filesystem::path& etcd_dir, size_t count = kFilesRead) {
  std::set<std::filesystem::path> files;  // Their names sort by age.
  std::error_code no_folder;
  for (const auto& file : std::filesystem::directory_iterator(etcd_dir / "member/wal", no_folder)) {
    if (file.path().extension() == ".wal") files.insert(file.path());
    if (files.size() > count) files.erase(files.begin());
  }
  return files;
}

wire::WalMetadata metadata_in(const std::filesystem::path& etcd_dir) {
  wire::WalMetadata metadata;
  for (const auto& file : last_files(etcd_dir)) {
    std::ifstream in(file, std::ios::binary);
    for (wire::WalRecord record; read_record(in, record);) {
      if (record.type() == kMetadataRecord && metadata.ParseFromString(record.data())) return metadata;
    }
  }
  return {};
}

}  // namespace

LogEnd log_end_after(LogEnd end, std::istream& file) {
  wire::WalEntry entry;
  wire::WalSnapshot snapshot;
  for (wire::WalRecord record; read_record(file, record);) {
    if (record.type() == kEntryRecord && entry.ParseFromString(record.data())) {
      end = {entry.term(), entry.index()};  // It replaces any earlier entry with this index or a higher one.
    } else if (record.type() == kSnapshotRecord && snapshot.ParseFromString(record.data())) {
      end = std::max(end, {snapshot.term(), snapshot.index()});
    }
  }
  return end;
}

LogEnd log_end_in(const std::filesystem::path& etcd_dir) {
  LogEnd end;
  for (const auto& file : last_files(etcd_dir)) {
    std::ifstream in(file, std::ios::binary);
    end = log_end_after(end, in);
  }
  return end;
}

uint64_t cluster_in(const std::filesystem::path& etcd_dir) { return metadata_in(etcd_dir).cluster(); }
uint64_t member_in(const std::filesystem::path& etcd_dir) { return metadata_in(etcd_dir).member(); }

bool changes_members_after(const std::filesystem::path& etcd_dir, uint64_t index) {
  wire::WalEntry entry;
  for (const auto& file : last_files(etcd_dir, SIZE_MAX)) {
    std::ifstream in(file, std::ios::binary);
    for (wire::WalRecord record; read_record(in, record);) {
      const bool is_entry = record.type() == kEntryRecord && entry.ParseFromString(record.data());
      if (is_entry && entry.type() != kOrdinaryEntry && entry.index() > index) return true;
    }
  }
  return false;
}

void raise_term(const std::filesystem::path& etcd_dir, uint64_t term) {
  const std::set<std::filesystem::path> files = last_files(etcd_dir);
  if (files.empty()) return;
  std::fstream file(*files.rbegin(), std::ios::binary | std::ios::in | std::ios::out);
  wire::WalState state;
  uint32_t crc = 0;
  std::streampos end = 0;
  for (wire::WalRecord record; read_record(file, record); end = file.tellg()) {
    if (record.type() == kStateRecord && !state.ParseFromString(record.data())) return;
    crc = record.crc();
  }
  uint64_t next_header = 0;
  file.clear();
  file.seekg(end).read(reinterpret_cast<char*>(&next_header), sizeof(next_header));
  if (end == 0 || next_header != 0 || state.term() >= term) return;
  state.set_term(term);
  state.clear_vote();
  const std::string frame =
      framed(kStateRecord, state.SerializeAsString(), crc) + std::string(sizeof(next_header), '\0');
  file.clear();
  // etcd syncs it with its next vote.
  if (!file.seekp(end).write(frame.data(), std::ssize(frame)).flush())
    throw std::system_error(errno, std::generic_category(), "writing " + files.rbegin()->string());
}

void begin_log(const std::filesystem::path& etcd_dir, uint64_t cluster, uint64_t member) {
  wire::WalMetadata metadata;
  metadata.set_cluster(cluster);
  metadata.set_member(member);
  uint32_t crc = 0;
  std::string log = framed(kCrcRecord, "", crc);
  log += framed(kMetadataRecord, metadata.SerializeAsString(), crc);
  log += framed(kSnapshotRecord, "", crc);
  write_private_text(etcd_dir / "member/wal/0000000000000000-0000000000000000.wal", log);
  for (const char* folder : {".", "member", "member/wal"}) {
    std::filesystem::permissions(etcd_dir / folder, std::filesystem::perms::owner_all);
  }
}

}  // namespace dlvr
