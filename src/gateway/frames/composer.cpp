#include "gateway/frames/composer.h"

#include <boost/asio/post.hpp>
#include <spdlog/spdlog.h>

#include "common/base/timing.h"
#include "image/composite/compose.h"

namespace dlvr {
namespace {

View view_of_png(const Manifest& manifest) {
  const View& asked = manifest.request.view;
  const Size size = manifest.request.allow_smaller ? manifest.rays() : asked.pixels();
  return {.width = size.width,
          .height = size.height,
          .background = asked.background,
          .fewer_rays = manifest.fewer_rays,
          .transparent = asked.transparent};
}

}  // namespace

void Composer::compose(FrameId frame, Picture picture, std::stop_token stop, Done done) {
  const Time due = picture.due;
  pool_.post(due, [this, frame, stop = std::move(stop), picture = std::move(picture), done = std::move(done)] {
    if (stop.stop_requested()) return;
    const Time start = Clock::now();
    std::vector<Layer> layers;
    layers.reserve(picture.parts.size());
    for (const PackedPart& part : picture.parts) layers.push_back({*part.packed, part.stripes});
    std::atomic<double> work_s = 0;
    const auto in_parallel = [&](int count, const std::function<void(int)>& job) {
      pool_.for_each(picture.due, count, [&](int index) {
        const TimedShare timed(work_s);
        if (!stop.stop_requested()) job(index);
      });
    };
    const auto manifest = [&] { return json_after_start(picture.manifest); };
    const auto made =
        std::make_shared<const Composite>(composite(view_of_png(picture.manifest), layers, manifest, in_parallel));
    if (stop.stop_requested()) return;
    const Png png{made->png.bytes(), [made](bool final) { return made->png.assemble(json_start(final)); },
                  made->ray_error};
    note_timing("compose frame={} took={:.5f} work={:.5f} encoding={:.5f}", frame, to_seconds(Clock::now() - start),
                work_s.load(), made->encoding_s);
    spdlog::debug("a picture: {}; {:.1f} added and {:.1f} between rays; {} bytes in {:.0f} ms", picture.summary,
                  picture.added_error, png.ray_error, png.bytes, 1000 * to_seconds(Clock::now() - start));
    asio::post(loop_, [done, png, made] { done(png, {made, &made->png}); });
  });
}

}  // namespace dlvr
