#include "tools/verify/image.h"

#include <png.h>

#include <memory>

#include "common/base/fault.h"
#include "common/view/view.h"

namespace dlvr {

Image decode_png(std::string_view png) {
  const auto require = [](bool holds, const char* problem) {
    if (!holds) throw Fault(FaultKind::bad_input, "bad_frame", std::string("the frame's PNG is bad: ") + problem);
  };
  png_image reader{.version = PNG_IMAGE_VERSION};
  const std::unique_ptr<png_image, decltype(&png_image_free)> cleanup(&reader, png_image_free);
  require(png_image_begin_read_from_memory(&reader, png.data(), png.size()), reader.message);
  const bool has_alpha = reader.format == PNG_FORMAT_RGBA;
  require(has_alpha || reader.format == PNG_FORMAT_RGB, "it is not 8-bit RGB or RGBA");
  require(reader.width <= kMaxImageSide && reader.height <= kMaxImageSide, "it is too large");
  Image image{static_cast<int>(reader.width), static_cast<int>(reader.height), {}};
  image.pixels.resize(image.width * image.height);
  std::vector<std::array<uint8_t, 4>> rgba(has_alpha ? image.pixels.size() : 0);
  void* const bytes = has_alpha ? static_cast<void*>(rgba.data()) : image.pixels.data();
  require(png_image_finish_read(&reader, nullptr, bytes, 0, nullptr), reader.message);
  require(reader.warning_or_error == 0, reader.message);
  for (size_t n = 0; n < rgba.size(); ++n) {
    const uint8_t alpha = rgba[n][3];
    for (int c = 0; c < 3; ++c) image.pixels[n][c] = (rgba[n][c] * alpha + 127) / 255;
    image.alpha.push_back({alpha, alpha, alpha});
  }
  return image;
}

}  // namespace dlvr
