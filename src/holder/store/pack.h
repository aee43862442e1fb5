// The format of a pack: one file with the blocks of one batch, or with one region or bundle.
// See docs/internals/formats.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/protocol/copy.h"

namespace dlvr {

constexpr uint32_t kMaxPackItems = 4096;

// A block (finest is 0) or a region (id is its corner, and its content stands in for the checksum of level 0).
// A bundle is an item with no levels, which is followed by its parts, written as their blocks would be.
struct PackItem {
  // `checksums` are those of the region's levels.
  static PackItem of_region(const RegionKey& region, LevelChecksums checksums);
  static PackItem of_bundle(const RegionKey& bundle);
  bool is_bundle() const { return finest == kLevels; }
  RegionKey region(const TimestepKey& of) const;

  BlockId id = 0;
  int32_t finest = 0;
  LevelChecksums checksums{};                   // Of the floats.
  std::array<uint32_t, kLevels> coded_bytes{};  // In a tiled pack.
  bool operator==(const PackItem&) const = default;
};

// The part of a pack that never changes. Only the geometry's shape and block edge are stored.
struct PackTable {
  TimestepKey of;
  Geometry geometry;
  std::vector<PackItem> items;
  bool tiled = true;  // Releases up to 0.2.0 stored raw floats.
  // Of a tree with splits, whose ids do not tell where a block lies: its digest, and each item's box.
  uint64_t tree = 0;
  std::vector<TreeBox> leaves;
  bool dithered = false;  // Releases 0.3.0 to 0.5.0 had another code for tiles.

  // If not, it is to be converted, and until then is read a whole level at a time.
  bool is_current() const { return tiled && !dithered; }
  bool is_cut_from(const BlockTree& other) const {
    return geometry.shape == other.geometry().shape && geometry.block == other.geometry().block &&
           tree == other.digest();
  }
  bool is_bundle() const { return items.front().is_bundle(); }
  // The most that its items can be drawn with.
  int bits() const;
  // The voxels that one level of an item covers, in its own tier.
  IndexBox box(size_t slot, Level level) const;
  // Otherwise a holder that starts must open the pack, or find it in the listing.
  bool fits_in_name() const { return items.size() == 1 && tree == 0; }
  // On disk, of the item's levels from `finest` on.
  uint64_t bytes(const PackItem& item, Level finest = 0) const;

  // The table is followed by one byte for each item, which is not zero once it is dropped, and then by the voxels.
  uint64_t flags_offset() const;
  uint64_t voxels_offset() const { return flags_offset() + items.size(); }
};

std::vector<std::byte> encode(const PackTable& table);

// How many bytes table_size() needs.
constexpr size_t kPackHeadBytes = 48;

// The size of the table that starts with `head`. Both return nothing for damaged bytes.
std::optional<size_t> table_size(std::span<const std::byte> head);
std::optional<PackTable> decode_table(std::span<const std::byte> bytes);

// A pack of one item and no splits has its table in its name too, so that a holder of large blocks starts without a
// seek for each. `stem` is unique, and has no dot.
std::string pack_name(const std::string& stem, const PackTable& table);
bool is_pack_name(std::string_view name);
std::optional<PackTable> table_in_name(std::string_view name);

}  // namespace dlvr
