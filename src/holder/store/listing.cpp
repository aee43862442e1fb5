#include "holder/store/listing.h"

#include <cstring>

namespace dlvr {
namespace {

struct EntryHead {
  uint64_t checksum = 0;  // Of the name, the table and the flags, which follow.
  uint32_t name_bytes = 0, rest_bytes = 0;
};

constexpr uint32_t kMostEntryBytes = 1 << 20;

}  // namespace

std::string encode_listing(std::span<const std::shared_ptr<Pack>> packs) {
  std::string listing;
  for (const auto& pack : packs) {
    const std::vector<std::byte> table = encode(pack->table);
    std::string entry = pack->name;
    entry.append(reinterpret_cast<const char*>(table.data()), table.size());
    entry.append(pack->flags.begin(), pack->flags.end());
    const EntryHead head{checksum(std::as_bytes(std::span(entry)), pack->name.size()),
                         static_cast<uint32_t>(pack->name.size()),
                         static_cast<uint32_t>(entry.size() - pack->name.size())};
    listing.append(reinterpret_cast<const char*>(&head), sizeof head).append(entry);
  }
  return listing;
}

std::unordered_map<std::string, std::shared_ptr<Pack>> read_listing(File& file) {
  std::unordered_map<std::string, std::shared_ptr<Pack>> packs;
  EntryHead head;
  std::string entry;
  for (uint64_t at = 0; file.read(at, std::as_writable_bytes(std::span(&head, 1))); at += sizeof head + entry.size()) {
    if (head.name_bytes > kMostEntryBytes || head.rest_bytes > kMostEntryBytes) break;
    entry.resize(head.name_bytes + head.rest_bytes);
    const auto bytes = std::as_writable_bytes(std::span(entry));
    if (!file.read(at + sizeof head, bytes) || checksum(bytes, head.name_bytes) != head.checksum) break;
    const auto rest = bytes.subspan(head.name_bytes);
    std::optional<PackTable> table = decode_table(rest.first(std::min(table_size(rest).value_or(0), rest.size())));
    if (!table || table->voxels_offset() != rest.size()) break;
    auto pack = std::make_shared<Pack>(entry.substr(0, head.name_bytes), std::move(*table));
    std::memcpy(pack->flags.data(), &rest[pack->table.flags_offset()], pack->flags.size());
    packs[entry.substr(0, head.name_bytes)] = std::move(pack);
  }
  return packs;
}

}  // namespace dlvr
