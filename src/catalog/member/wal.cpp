#include "catalog/member/wal.h"

#include <boost/crc.hpp>

#include <algorithm>
#include <fstream>
#include <set>

#include "common/protocol/quorum.pb.h"

namespace dlvr {
namespace {

constexpr int64_t kEntryRecord = 2;
constexpr int64_t kCrcRecord = 4;
constexpr int64_t kSnapshotRecord = 5;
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
  std::set<std::filesystem::path> files;  // Their names sort by age.
  std::error_code no_folder;
  for (const auto& file : std::filesystem::directory_iterator(etcd_dir / "member/wal", no_folder)) {
    if (file.path().extension() == ".wal") files.insert(file.path());
    if (files.size() > kFilesRead) files.erase(files.begin());
  }
  LogEnd end;
  for (const auto& file : files) {
    std::ifstream in(file, std::ios::binary);
    end = log_end_after(end, in);
  }
  return end;
}

}  // namespace dlvr
