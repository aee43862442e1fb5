#include "holder/store/dithered_level.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "common/base/hash.h"
#include "common/tiles/tile_index.h"
#include "common/volume/voxels.h"

namespace dlvr {
namespace {

constexpr int kMostLayers = 8, kGroup = 16, kDitherStarts = 4096;
constexpr size_t kTopHeadBytes = 5;

struct Entry {
  // Rough tiles lie first.
  auto order() const { return std::pair(layers < 5, -range.high); }

  TileRange range;
  uint16_t top_bytes;
  uint8_t layers, shift;
  std::array<uint32_t, 1 + kMostLayers> checksums;  // That of the floats makes them needless here.
};
static_assert(sizeof(Entry) == 48);

// A tile's top, and then its layers.
using Sections = std::array<std::span<const std::byte>, 1 + kMostLayers>;

size_t layer_bytes(size_t voxels) { return (voxels + 3) / 4; }

// Empty unless the sections fill the level exactly.
std::vector<Sections> find_sections(const TileGrid& grid, std::span<const Entry> entries,
                                    std::span<const std::byte> rest) {
  std::vector<size_t> order(entries.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t tile) { return entries[tile].order(); });
  const auto smooth = std::ranges::partition_point(order, [&](size_t tile) { return !entries[tile].order().first; });
  std::vector<Sections> sections(entries.size());
  for (const std::span<size_t> tiles : {std::span(order.begin(), smooth), std::span(smooth, order.end())}) {
    for (int section = 0; section <= kMostLayers; ++section) {
      for (const size_t tile : tiles) {
        if (section > entries[tile].layers) continue;
        const size_t size =
            section ? layer_bytes(grid.voxels_of(grid.tiles().at(tile)).count()) : entries[tile].top_bytes;
        if (size > rest.size()) return {};
        sections[tile][section] = rest.first(size);
        rest = rest.subspan(size);
      }
    }
  }
  return rest.empty() ? sections : std::vector<Sections>();
}

// Leaves each voxel's top in `words`, which has room for whole groups. False if the section is too short.
bool decode_top(const IndexBox& box, std::span<const std::byte> section, std::span<uint32_t> words) {
  const size_t groups = words.size() / kGroup;
  size_t bit = 8 * (kTopHeadBytes + (groups + 1) / 2);
  if (bit > 8 * section.size()) return false;
  std::vector<uint8_t> bytes(section.size() + sizeof(uint64_t));
  std::memcpy(bytes.data(), section.data(), section.size());
  for (size_t group = 0; group < groups; ++group) {
    const int code = bytes[kTopHeadBytes + group / 2] >> (group % 2 * 4) & 15;
    const size_t width = code == 0 ? 0 : std::min(bytes[sizeof(uint32_t)] + code, 32);
    if (bit + kGroup * width > 8 * section.size()) return false;
    for (uint32_t& word : words.subspan(group * kGroup, kGroup)) {
      uint64_t window = 0;
      std::memcpy(&window, &bytes[bit / 8], sizeof window);
      const uint32_t folded = window >> bit % 8 & ((uint64_t{1} << width) - 1);
      word = folded >> 1 ^ -(folded & 1);
      bit += width;
    }
  }
  uint32_t first = 0;
  std::memcpy(&first, bytes.data(), sizeof first);
  const size_t row = box.size(0), area = row * box.size(1), count = box.count();
  for (size_t n = 0; n < row; ++n) words[n] += first;
  for (size_t start = 0; start < count; start += area) {
    for (size_t n = start + row; n < start + area; ++n) words[n] += words[n - row];
  }
  for (size_t n = area; n < count; ++n) words[n] += words[n - area];
  return true;
}

bool decode_tile(const IndexBox& box, uint64_t raw_checksum, const Entry& entry, const Sections& sections,
                 std::vector<float>& values) {
  const size_t count = box.count(), quarter = layer_bytes(count);
  std::vector<uint32_t> words((count + kGroup - 1) / kGroup * kGroup);
  if (!decode_top(box, sections[0], words)) return false;
  for (const std::span<const std::byte> layer : std::span(sections).subspan(1, entry.layers)) {
    for (size_t part = 0; part < 4; ++part) {
      for (size_t n = 0; n < quarter; ++n)
        words[part * quarter + n] = words[part * quarter + n] << 2 | (static_cast<uint32_t>(layer[n]) >> 2 * part & 3);
    }
  }
  const uint64_t seed = checksum(std::as_bytes(std::span(box.low)), raw_checksum);
  const uint32_t dithered_bits = (1U << 2 * entry.layers) - 1, magnitude = 0x7FFF'FFFFU >> entry.shift;
  values.resize(count);
  for (size_t n = 0; n < count; ++n) {
    const uint32_t word = words[n] - ((scramble(seed % kDitherStarts + n + 1) + (seed >> 32)) & dithered_bits);
    values[n] = std::bit_cast<float>((word >> 31 ? word ^ magnitude : word) << entry.shift);
  }
  return true;
}

}  // namespace

bool decode_dithered_level(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded,
                           std::span<float> values, const std::function<void()>& pace) {
  const TileGrid grid(box);
  std::vector<Entry> entries(grid.size());
  const size_t index_bytes = sizeof(uint64_t) + std::span(entries).size_bytes();
  if (coded.size() < index_bytes) return false;
  std::memcpy(entries.data(), &coded[sizeof(uint64_t)], std::span(entries).size_bytes());
  const auto is_absurd = [](const Entry& entry) {
    return entry.layers > kMostLayers || entry.shift > 31 || std::isnan(entry.range.high);
  };
  if (std::ranges::any_of(entries, is_absurd)) return false;
  const std::vector<Sections> sections = find_sections(grid, entries, coded.subspan(index_bytes));
  if (sections.empty()) return false;
  std::vector<float> own;
  for (size_t tile = 0; tile < grid.size(); ++tile) {
    const IndexBox part = grid.voxels_of(grid.tiles().at(tile));
    if (!decode_tile(part, raw_checksum, entries[tile], sections[tile], own)) return false;
    copy_overlap(part, own, box, values);
    pace();
  }
  return checksum(std::as_bytes(values)) == raw_checksum;
}

}  // namespace dlvr
