#include "holder/store/pack.h"

#include <fmt/format.h>

#include <charconv>
#include <cstring>
#include <numeric>

#include "common/base/fault.h"
#include "common/view/bits.h"
#include "common/volume/bundles.h"

namespace dlvr {
namespace {

constexpr std::array<char, 4> kMagic{'D', 'L', 'V', 'P'}, kLeavesMagic{'D', 'L', 'V', 'L'};
constexpr std::string_view kBlocksSuffix = ".blocks", kRegionSuffix = ".region", kBundleSuffix = ".parts";

// Version 2 adds a region's content, version 3 has tiles, and version 4 has their bits in sections.
constexpr uint32_t kRawBlocksVersion = 1, kRawRegionVersion = 2, kDitheredVersion = 3, kTiledVersion = 4;

struct Head {
  uint64_t checksum = 0;  // Of the rest of the table.
  std::array<char, 4> magic = kMagic;
  uint32_t version = 0;
  DatasetId dataset = 0;
  uint32_t timestep = 0;
  uint32_t count = 0;
  Index3 shape{};
  int32_t block = 0;
};
static_assert(sizeof(Head) == kPackHeadBytes && sizeof(PackItem) == 56 && sizeof(TreeBox) == 16);

constexpr size_t item_bytes(bool tiled) { return tiled ? sizeof(PackItem) : offsetof(PackItem, coded_bytes); }
constexpr size_t size_for(size_t count, bool tiled) { return sizeof(Head) + count * item_bytes(tiled); }
// The tree's digest and the boxes follow the items.
constexpr size_t bytes_of_leaves(size_t count) { return count == 0 ? 0 : sizeof(uint64_t) + count * sizeof(TreeBox); }
constexpr size_t size_for(const Head& head) {
  return size_for(head.count, head.version >= kDitheredVersion) +
         bytes_of_leaves(head.magic == kLeavesMagic ? head.count : 0);
}

uint64_t checksum_of(std::span<const std::byte> table) { return checksum(table.subspan(sizeof(Head::checksum))); }

std::optional<Head> decode_head(std::span<const std::byte> bytes) {
  Head head;
  if (bytes.size() < sizeof head) return {};
  std::memcpy(&head, bytes.data(), sizeof head);
  if (head.version < kRawBlocksVersion || head.version > kTiledVersion) return {};
  if ((head.magic != kMagic && head.magic != kLeavesMagic) || head.count == 0 || head.count > kMaxPackItems) return {};
  return head;
}

// Only if there are no splits.
IndexBox blocks_in(const PackTable& table, const PackItem& item) {
  if (item.finest == 0) return IndexBox::of(table.geometry.block_at(item.id));
  return blocks_of(table.geometry, item.region(table.of));
}

TreeBox part_in(const PackTable& bundle, const PackItem& item) {
  return TreeBox::block(bundle.geometry.block_at(item.id)).octant(Bundles::octant_of(bundle.items.front().id));
}

bool is_sound_bundle(const PackTable& table) {
  const auto is_part = [&](const PackItem& item) {
    return item.finest == 0 && item.id < table.geometry.block_count() &&
           !is_empty(BlockTree(table.geometry).voxels_of(part_in(table, item)));
  };
  return table.is_current() && table.tree == 0 && table.items.front().checksums[1] < kEveryBit &&
         std::ranges::all_of(std::span(table.items).subspan(1), is_part);
}

bool makes_sense(const PackTable& table) {
  try {
    validate(table.geometry);
  } catch (const Fault&) {
    return false;
  }
  const auto is_leaf = [unsplit = BlockTree(table.geometry)](const TreeBox& box) { return unsplit.can_have(box); };
  if (!table.leaves.empty() && (table.tree == 0 || !table.is_current() || !std::ranges::all_of(table.leaves, is_leaf)))
    return false;
  const int64_t ids = table.tree == 0 ? table.geometry.block_count() : kMaxBlocksPerTimestep;
  if (table.is_bundle() && !is_sound_bundle(table)) return false;
  return std::ranges::all_of(std::span(table.items).subspan(table.is_bundle()), [&](const PackItem& item) {
    constexpr uint32_t kMostCodedBytes = 128 << 20;
    return item.id < ids && item.finest >= 0 && item.finest < kLevels &&
           std::ranges::max(item.coded_bytes) <= kMostCodedBytes;
  });
}

}  // namespace

PackItem PackItem::of_region(const RegionKey& region, LevelChecksums checksums) {
  checksums[0] = region.content;
  return {region.corner, region.finest, checksums};
}

PackItem PackItem::of_bundle(const RegionKey& bundle) {
  return {bundle.corner, kLevels, {bundle.content, static_cast<uint64_t>(bundle.bits)}};
}

RegionKey PackItem::region(const TimestepKey& of) const {
  if (is_bundle()) return {of, 0, id, checksums[0], static_cast<int8_t>(checksums[1])};
  return {of, static_cast<Level>(finest), id, checksums[0]};
}

int PackTable::bits() const { return is_bundle() ? items.front().region(of).bits : kEveryBit; }

IndexBox PackTable::box(size_t slot, Level level) const {
  if (is_bundle()) return BlockTree(geometry).voxels_of(part_in(*this, items[slot]), level, kBorder);
  if (tree != 0) return BlockTree(geometry).voxels_of(leaves[slot], level, kBorder);
  return stored_box(geometry, blocks_in(*this, items[slot]), level);
}

uint64_t PackTable::bytes(const PackItem& item, Level finest) const {
  finest = std::max<Level>(finest, item.finest);
  if (!tiled) return stored_bytes(geometry, blocks_in(*this, item), finest);
  return std::accumulate(item.coded_bytes.begin() + finest, item.coded_bytes.end(), uint64_t{0});
}

uint64_t PackTable::flags_offset() const { return size_for(items.size(), tiled) + bytes_of_leaves(leaves.size()); }

std::vector<std::byte> encode(const PackTable& table) {
  const uint32_t raw_version = table.items.front().finest == 0 ? kRawBlocksVersion : kRawRegionVersion;
  const Head head{.magic = table.tree == 0 ? kMagic : kLeavesMagic,
                  .version = table.is_current() ? kTiledVersion
                             : table.tiled      ? kDitheredVersion
                                                : raw_version,
                  .dataset = table.of.dataset,
                  .timestep = table.of.timestep,
                  .count = static_cast<uint32_t>(table.items.size()),
                  .shape = table.geometry.shape,
                  .block = table.geometry.block};
  std::vector<std::byte> bytes(size_for(head));
  std::memcpy(bytes.data(), &head, sizeof head);
  for (size_t n = 0; n < head.count; ++n)
    std::memcpy(&bytes[size_for(n, table.tiled)], &table.items[n], item_bytes(table.tiled));
  if (table.tree != 0) {
    std::byte* const end = &bytes[size_for(head.count, table.tiled)];
    std::memcpy(end, &table.tree, sizeof table.tree);
    std::memcpy(end + sizeof table.tree, table.leaves.data(), head.count * sizeof(TreeBox));
  }
  const uint64_t sum = checksum_of(bytes);
  std::memcpy(bytes.data(), &sum, sizeof sum);
  return bytes;
}

std::optional<size_t> table_size(std::span<const std::byte> head) {
  const auto decoded = decode_head(head);
  if (!decoded) return {};
  return size_for(*decoded);
}

std::optional<PackTable> decode_table(std::span<const std::byte> bytes) {
  const auto head = decode_head(bytes);
  if (!head || bytes.size() != size_for(*head) || head->checksum != checksum_of(bytes)) return {};
  PackTable table{{head->dataset, head->timestep},
                  {.shape = head->shape, .block = head->block},
                  {},
                  head->version >= kDitheredVersion};
  table.dithered = head->version == kDitheredVersion;
  table.items.resize(head->count);
  for (size_t n = 0; n < head->count; ++n)
    std::memcpy(static_cast<void*>(&table.items[n]), &bytes[size_for(n, table.tiled)], item_bytes(table.tiled));
  if (head->magic == kLeavesMagic) {
    const std::byte* const end = &bytes[size_for(head->count, table.tiled)];
    table.leaves.resize(head->count);
    std::memcpy(&table.tree, end, sizeof table.tree);
    std::memcpy(static_cast<void*>(table.leaves.data()), end + sizeof table.tree, head->count * sizeof(TreeBox));
  }
  if (!makes_sense(table)) return {};
  return table;
}

std::string pack_name(const std::string& stem, const PackTable& table) {
  const std::string_view suffix = table.is_bundle()                 ? kBundleSuffix
                                  : table.items.front().finest == 0 ? kBlocksSuffix
                                                                    : kRegionSuffix;
  if (!table.fits_in_name()) return fmt::format("{}{}", stem, suffix);
  return fmt::format("{}.{:02x}{}", stem, fmt::join(encode(table), ""), suffix);
}

bool is_pack_name(std::string_view name) {
  return name.ends_with(kBlocksSuffix) || name.ends_with(kRegionSuffix) || name.ends_with(kBundleSuffix);
}

std::optional<PackTable> table_in_name(std::string_view name) {
  name.remove_prefix(name.find('.') + 1);
  const size_t digits = name.find('.');
  if (digits != 2 * size_for(1, false) && digits != 2 * size_for(1, true)) return {};
  std::vector<uint8_t> bytes(digits / 2);
  // A bad digit leaves a zero, for the checksum to find.
  for (size_t n = 0; n < bytes.size(); ++n) std::from_chars(&name[2 * n], &name[2 * n + 2], bytes[n], 16);
  return decode_table(std::as_bytes(std::span(bytes)));
}

}  // namespace dlvr
