#include "composite/png.h"

#include <libdeflate.h>
#include <zlib.h>

#include <cstdlib>
#include <memory>
#include <vector>

#include "base/check.h"

namespace dlvr {
namespace {

using namespace std::string_view_literals;

constexpr size_t kPixelBytes = 3;
constexpr uint8_t kSubFilter = 1, kPaethFilter = 4;

std::string big_endian(uint32_t number) {
  return {static_cast<char>(number >> 24), static_cast<char>(number >> 16), static_cast<char>(number >> 8),
          static_cast<char>(number)};
}

std::string chunk(std::string_view type, std::string_view data) {
  std::string bytes = big_endian(data.size());
  bytes.reserve(data.size() + 12);
  bytes.append(type).append(data);
  bytes += big_endian(libdeflate_crc32(0, &bytes[4], bytes.size() - 4));
  return bytes;
}

void subtract_left(const uint8_t* row, size_t bytes, uint8_t* out) {
  for (size_t n = 0; n < bytes; ++n) out[n] = row[n] - (n < kPixelBytes ? 0 : row[n - kPixelBytes]);
}

void subtract_paeth(const uint8_t* row, const uint8_t* above, size_t bytes, uint8_t* __restrict out) {
  for (size_t n = 0; n < kPixelBytes; ++n) out[n] = row[n] - above[n];
  for (size_t n = kPixelBytes; n < bytes; ++n) {
    const int16_t left = row[n - kPixelBytes], up = above[n], corner = above[n - kPixelBytes];
    const int16_t off_left = std::abs(up - corner), off_up = std::abs(left - corner);
    const int16_t off_corner = std::abs(left + up - 2 * corner);
    const int16_t not_left = off_up <= off_corner ? up : corner;
    out[n] = row[n] - (off_left <= std::min(off_up, off_corner) ? left : not_left);
  }
}

// The first row does not look at the one above it, which belongs to another band.
std::vector<uint8_t> filter(std::span<const uint8_t> rgb, size_t row_bytes) {
  std::vector<uint8_t> filtered(rgb.size() + rgb.size() / row_bytes);
  filtered[0] = kSubFilter;
  subtract_left(rgb.data(), row_bytes, &filtered[1]);
  for (size_t y = 1; y < rgb.size() / row_bytes; ++y) {
    uint8_t* out = &filtered[y * (row_bytes + 1)];
    out[0] = kPaethFilter;
    subtract_paeth(&rgb[y * row_bytes], &rgb[(y - 1) * row_bytes], row_bytes, out + 1);
  }
  return filtered;
}

std::string deflate_piece(std::span<uint8_t> bytes) {
  z_stream stream{};
  DLVR_CHECK(deflateInit2(&stream, 1, Z_DEFLATED, -15, 8, Z_RLE) == Z_OK);
  std::string out(deflateBound(&stream, bytes.size()) + 16, 0);
  stream.next_in = bytes.data();
  stream.avail_in = bytes.size();
  stream.next_out = reinterpret_cast<uint8_t*>(out.data());
  stream.avail_out = out.size();
  deflate(&stream, Z_SYNC_FLUSH);
  out.resize(stream.total_out);
  deflateEnd(&stream);
  return out;
}

}  // namespace

PngBand encode_band(std::span<const uint8_t> rgb, int width) {
  std::vector<uint8_t> filtered = filter(rgb, kPixelBytes * width);
  return {chunk("IDAT", deflate_piece(filtered)), libdeflate_adler32(1, filtered.data(), filtered.size()),
          filtered.size()};
}

std::string encode_manifest(std::string_view json) {
  const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> compressor(
      libdeflate_alloc_compressor(1), libdeflate_free_compressor);
  DLVR_CHECK(compressor != nullptr);
  std::string data(libdeflate_zlib_compress_bound(compressor.get(), json.size()), 0);
  data.resize(libdeflate_zlib_compress(compressor.get(), json.data(), json.size(), data.data(), data.size()));
  return chunk("maNF", data);
}

std::string assemble_png(int width, int height, std::string_view manifest_chunk, std::span<const PngBand> bands) {
  constexpr auto kSignature = "\x89PNG\r\n\x1A\n"sv, kEightBitRgb = "\x08\x02\0\0\0"sv;
  constexpr auto kZlibHeader = "\x78\x01"sv, kEmptyLastBlock = "\x03\0"sv;
  constexpr size_t kSmallChunksBytes = 128;
  size_t size = kSmallChunksBytes + manifest_chunk.size();
  uint32_t adler = 1;
  for (const PngBand& band : bands) {
    size += band.chunk.size();
    adler = adler32_combine(adler, band.adler, static_cast<z_off_t>(band.filtered_bytes));
  }
  std::string png(kSignature);
  png.reserve(size);
  png += chunk("IHDR", big_endian(width).append(big_endian(height)).append(kEightBitRgb));
  png += manifest_chunk;
  png += chunk("IDAT", kZlibHeader);
  for (const PngBand& band : bands) png += band.chunk;
  png += chunk("IDAT", std::string(kEmptyLastBlock).append(big_endian(adler)));
  png += chunk("IEND", "");
  return png;
}

}  // namespace dlvr
