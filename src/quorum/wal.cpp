#include "quorum/wal.h"

#include <fstream>
#include <set>

#include "protocol/quorum.pb.h"

namespace dlvr {
namespace {

constexpr int64_t kEntryRecord = 2;
constexpr int64_t kSnapshotRecord = 5;
constexpr uint64_t kMaxRecordBytes = 64 << 20;

// A frame starts with 8 bytes: the record's length in the low 56 bits, and its padding in the next 3.
bool read_record(std::istream& in, wire::WalRecord& record) {
  uint64_t header = 0;
  in.read(reinterpret_cast<char*>(&header), sizeof(header));
  const uint64_t length = header & ((uint64_t{1} << 56) - 1);
  if (!in || length == 0 || length > kMaxRecordBytes) return false;
  std::string bytes(length + (header >> 56 & 7), '\0');
  return in.read(bytes.data(), std::ssize(bytes)) && record.ParseFromArray(bytes.data(), length);
}

void advance(LogPosition& position, const wire::WalRecord& record) {
  wire::WalEntry entry;
  wire::WalSnapshot snapshot;
  if (record.type() == kEntryRecord && entry.ParseFromString(record.data())) {
    position = {entry.term(), entry.index()};  // It replaces any earlier entry with this index or a higher one.
  } else if (record.type() == kSnapshotRecord && snapshot.ParseFromString(record.data())) {
    position = std::max(position, {snapshot.term(), snapshot.index()});
  }
}

}  // namespace

LogPosition last_log_position(const std::filesystem::path& etcd_dir) {
  std::set<std::filesystem::path> files;  // Their names sort by age.
  std::error_code no_folder;
  for (const auto& file : std::filesystem::directory_iterator(etcd_dir / "member" / "wal", no_folder)) {
    if (file.path().extension() == ".wal") files.insert(file.path());
  }
  LogPosition position;
  for (const auto& file : files) {
    std::ifstream in(file, std::ios::binary);
    for (wire::WalRecord record; read_record(in, record);) advance(position, record);
  }
  return position;
}

}  // namespace dlvr
