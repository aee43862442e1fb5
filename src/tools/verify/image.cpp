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
  require(reader.format == PNG_FORMAT_RGB, "it is not 8-bit RGB");
  require(reader.width <= kMaxImageSide && reader.height <= kMaxImageSide, "it is too large");
  Image image{static_cast<int>(reader.width), static_cast<int>(reader.height), {}};
  image.pixels.resize(image.width * image.height);
  require(png_image_finish_read(&reader, nullptr, image.pixels.data(), 0, nullptr), reader.message);
  require(reader.warning_or_error == 0, reader.message);
  return image;
}

}  // namespace dlvr
