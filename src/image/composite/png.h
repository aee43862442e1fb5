// An 8-bit PNG, put together from bands of rows that were compressed apart, so that threads can share the work.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace dlvr {

struct PngBand {
  std::string chunk;   // A whole IDAT chunk.
  uint32_t adler = 1;  // Of the filtered rows.
  size_t filtered_bytes = 0;
};

// `pixels` holds whole rows of `width`, in RGB or RGBA.
PngBand encode_band(std::span<const uint8_t> pixels, int width, bool has_alpha = false);

// All of a manifest's JSON but its first few bytes.
struct DeflatedText {
  DeflatedText() = default;
  explicit DeflatedText(std::string_view text);

  std::string deflated;
  uint32_t adler = 1;
  size_t size = 0;
};

struct PngParts {
  // The manifest begins with `start`, so one picture can be sent as a preview and later as the final frame.
  std::string assemble(std::string_view start = {}) const;
  // With room for a start of a few bytes.
  size_t bytes() const;

  int width = 0, height = 0;
  DeflatedText manifest;
  std::vector<PngBand> bands;
  bool has_alpha = false;
};

}  // namespace dlvr
