// An 8-bit RGB PNG, put together from bands of rows that were compressed apart, so that threads can share the work.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace dlvr {

struct PngBand {
  std::string chunk;   // A whole IDAT chunk.
  uint32_t adler = 1;  // Of the filtered rows.
  size_t filtered_bytes = 0;
};

// `rgb` holds whole rows of `width` pixels.
PngBand encode_band(std::span<const uint8_t> rgb, int width);

// A whole maNF chunk.
std::string encode_manifest(std::string_view json);

std::string assemble_png(int width, int height, std::string_view manifest_chunk, std::span<const PngBand> bands);

}  // namespace dlvr
