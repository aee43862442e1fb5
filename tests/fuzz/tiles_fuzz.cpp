// Decodes a level with any content, and codes any floats and reads them back.
#include <cstring>

#include "allowing_faults.h"
#include "common/base/check.h"
#include "common/tiles/coded_level.h"
#include "common/tiles/tile_set.h"
#include "holder/store/dithered_level.h"

namespace dlvr {
namespace {

// The fuzzer could not guess checksums, so they are mended.
void decode_any(const IndexBox& box, std::span<const std::byte> input, int bits) {
  std::vector<TileEntry> entries(TileGrid(box).size());
  constexpr size_t kEntryBytes = sizeof(TileEntry);
  if (input.size() < kEntryBytes * entries.size()) return;
  for (TileEntry& entry : entries) {
    std::memcpy(static_cast<void*>(&entry), input.data(), kEntryBytes);
    input = input.subspan(kEntryBytes);
  }
  const TileIndex layout(box, 0, entries);
  const size_t index_bytes = TileIndex::bytes_for(box);
  std::vector<std::byte> body(input.begin(), input.end());
  body.resize(layout.coded_bytes() - index_bytes);
  for (const TilePiece& piece : layout.pieces(layout.nothing(), layout.everything())) {
    const auto section = std::span(body).subspan(piece.offset - index_bytes, piece.size - sizeof(PieceChecksum));
    const PieceChecksum sum = piece_checksum(section, 0, piece.tile, piece.section);
    std::memcpy(section.data() + section.size(), &sum, sizeof sum);
  }
  std::string coded;
  TileIndex(box, 0, entries).append_to(coded);
  coded.append(reinterpret_cast<const char*>(body.data()), body.size());
  const TileSet set(box, 0, coded);
  std::vector<float> values(box.count());
  set.decode(set.depths(), box, values, bits);
  std::vector<uint16_t> halves(box.count());
  if (bits <= kMostHalfWordBits) set.decode(set.depths(), box, halves, bits);
}

void round_trip(const IndexBox& box, std::span<const std::byte> input) {
  std::vector<float> values(box.count()), back(box.count());
  const auto bytes = std::as_writable_bytes(std::span(values));
  for (size_t n = 0; n < bytes.size() && !input.empty(); ++n) bytes[n] = input[n % input.size()];
  std::string coded;
  const uint64_t sum = encode_level(box, values, coded);
  decode_level(box, sum, std::as_bytes(std::span(coded)), back);
  DLVR_CHECK(std::ranges::equal(bytes, std::as_bytes(std::span(back))));
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 4) return 0;
  const dlvr::IndexBox box{{}, {1 + data[0] % 40, 1 + data[1] % 25, 1 + data[2] % 23}};
  const auto input = std::as_bytes(std::span(data + 4, size - 4));
  if (data[3] >= 128) {
    dlvr::round_trip(box, input);
    return 0;
  }
  std::vector<float> values(box.count());
  static_cast<void>(dlvr::decode_dithered_level(box, 0, input, values, [] {}));
  dlvr::allowing_faults([&] { dlvr::decode_any(box, input, dlvr::kFewestBits + data[3] % (dlvr::kEveryBit - 1)); });
  return 0;
}
