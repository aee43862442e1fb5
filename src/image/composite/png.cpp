#include "image/composite/png.h"

#include <libdeflate.h>
#include <zlib.h>

#include <cstring>
#include <memory>
#include <vector>

#include "common/base/check.h"
#include "image/composite/deflate.h"

namespace dlvr {
namespace {

using namespace std::string_view_literals;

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

// DEFLATE blocks that are not compressed, and not their stream's last.
std::string stored_blocks(std::string_view bytes) {
  std::string blocks;
  do {
    const size_t size = std::min<size_t>(bytes.size(), UINT16_MAX);
    blocks += {0, static_cast<char>(size), static_cast<char>(size >> 8), static_cast<char>(~size),
               static_cast<char>(~size >> 8)};
    blocks += bytes.substr(0, size);
    bytes.remove_prefix(size);
  } while (!bytes.empty());
  return blocks;
}

template <size_t kPixelBytes>
void subtract_left(const uint8_t* row, size_t bytes, uint8_t* out) {
  for (size_t n = 0; n < bytes; ++n) out[n] = row[n] - (n < kPixelBytes ? 0 : row[n - kPixelBytes]);
}

using Bytes = uint8_t __attribute__((vector_size(16)));

template <class T>
T distance(T a, T b) {
  return (a < b ? b : a) - (a < b ? a : b);
}

// Of the three neighbours, the nearest to left + up - corner. For one byte or a vector of them.
template <class T>
T paeth(T left, T up, T corner) {
  const T off_left = distance(up, corner), off_up = distance(left, corner);
  // A corner that does not lie between the other two is never the nearest.
  const T off_corner = (up < corner) == (left < corner) ? off_left | off_up : distance(off_left, off_up);
  const T side = off_left <= off_up ? left : up, off_side = off_left <= off_up ? off_left : off_up;
  return off_side <= off_corner ? side : corner;
}

// Filters from byte `n` on while a whole T fits, and returns where it stopped.
template <size_t kPixelBytes, class T>
size_t subtract_paeth_from(size_t n, const uint8_t* row, const uint8_t* above, size_t bytes, uint8_t* out) {
  const auto load = [](const uint8_t* from) {
    T value;
    std::memcpy(&value, from, sizeof value);
    return value;
  };
  for (; n + sizeof(T) <= bytes; n += sizeof(T)) {
    const T residual =
        load(row + n) - paeth(load(row + n - kPixelBytes), load(above + n), load(above + n - kPixelBytes));
    std::memcpy(out + n, &residual, sizeof residual);
  }
  return n;
}

template <size_t kPixelBytes>
void subtract_paeth(const uint8_t* row, const uint8_t* above, size_t bytes, uint8_t* out) {
  for (size_t n = 0; n < kPixelBytes; ++n) out[n] = row[n] - above[n];
  const size_t rest = subtract_paeth_from<kPixelBytes, Bytes>(kPixelBytes, row, above, bytes, out);
  subtract_paeth_from<kPixelBytes, uint8_t>(rest, row, above, bytes, out);
}

// The first row does not look at the one above it, which belongs to another band.
template <size_t kPixelBytes>
std::vector<uint8_t> filter(std::span<const uint8_t> rgb, size_t row_bytes) {
  std::vector<uint8_t> filtered(rgb.size() + rgb.size() / row_bytes);
  filtered[0] = kSubFilter;
  subtract_left<kPixelBytes>(rgb.data(), row_bytes, &filtered[1]);
  for (size_t y = 1; y < rgb.size() / row_bytes; ++y) {
    uint8_t* out = &filtered[y * (row_bytes + 1)];
    out[0] = kPaethFilter;
    subtract_paeth<kPixelBytes>(&rgb[y * row_bytes], &rgb[(y - 1) * row_bytes], row_bytes, out + 1);
  }
  return filtered;
}

}  // namespace

PngBand encode_band(std::span<const uint8_t> pixels, int width, bool has_alpha) {
  const std::vector<uint8_t> filtered =
      has_alpha ? filter<4>(pixels, size_t{4} * width) : filter<3>(pixels, size_t{3} * width);
  return {chunk("IDAT", deflate_piece(filtered)), libdeflate_adler32(1, filtered.data(), filtered.size()),
          filtered.size()};
}

DeflatedText::DeflatedText(std::string_view text)
    : adler(text.empty() ? 1 : libdeflate_adler32(1, text.data(), text.size())), size(text.size()) {
  const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> compressor(
      libdeflate_alloc_compressor(1), libdeflate_free_compressor);
  DLVR_CHECK(compressor != nullptr);
  deflated.resize(libdeflate_deflate_compress_bound(compressor.get(), size));
  deflated.resize(libdeflate_deflate_compress(compressor.get(), text.data(), size, deflated.data(), deflated.size()));
}

size_t PngParts::bytes() const {
  constexpr size_t kSmallChunksBytes = 128;
  size_t size = kSmallChunksBytes + manifest.deflated.size();
  for (const PngBand& band : bands) size += band.chunk.size();
  return size;
}

std::string PngParts::assemble(std::string_view start) const {
  constexpr auto kSignature = "\x89PNG\r\n\x1A\n"sv, kEightBitRgb = "\x08\x02\0\0\0"sv,
                 kEightBitRgba = "\x08\x06\0\0\0"sv;
  constexpr auto kZlibHeader = "\x78\x01"sv, kEmptyLastBlock = "\x03\0"sv;
  uint32_t adler = 1;
  for (const PngBand& band : bands)
    adler = adler32_combine(adler, band.adler, static_cast<z_off_t>(band.filtered_bytes));
  const uint32_t start_adler = start.empty() ? 1 : libdeflate_adler32(1, start.data(), start.size());
  std::string png(kSignature);
  png.reserve(bytes());
  png += chunk("IHDR", big_endian(width).append(big_endian(height)).append(has_alpha ? kEightBitRgba : kEightBitRgb));
  png +=
      chunk("maNF", std::string(kZlibHeader) + stored_blocks(start) + manifest.deflated +
                        big_endian(adler32_combine(start_adler, manifest.adler, static_cast<z_off_t>(manifest.size))));
  png += chunk("IDAT", kZlibHeader);
  for (const PngBand& band : bands) png += band.chunk;
  png += chunk("IDAT", std::string(kEmptyLastBlock).append(big_endian(adler)));
  png += chunk("IEND", "");
  return png;
}

}  // namespace dlvr
