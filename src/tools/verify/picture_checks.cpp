#include "tools/verify/picture_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <set>

#include "common/base/parallel.h"

namespace dlvr {
namespace {

// Where the picture jumps within this much of a pixel, either side counts. The sides of a jump at the pixel's very
// centre are looked for right beside it too, since in a tiny image a hundredth of a pixel is far off.
constexpr std::array kNudges{0.01, 1e-7};

// A block that a ray grazes within rounding error has less alpha than this.
constexpr double kLeastAlpha = 1e-4;

// Blocks that change the picture by less (40 dB) count as hidden.
constexpr double kUnseenRms = 2.55;

constexpr double kHolesSlackDb = 0.5;

// Neighbouring spots go to one thread, which has their voxels at hand.
constexpr size_t kSpotsPerJob = 16;

template <class Work>
void for_each_spot(size_t count, unsigned threads, const Work& work) {
  for_each_in_parallel((count + kSpotsPerJob - 1) / kSpotsPerJob, threads, [&](size_t job) {
    for (size_t n = job * kSpotsPerJob; n < std::min(count, (job + 1) * kSpotsPerJob); ++n) work(n);
  });
}

Pixel rounded(const Rgb& colour) {
  const auto channel = [&](int c) { return static_cast<uint8_t>(std::lround(colour[c])); };
  return {channel(0), channel(1), channel(2)};
}

bool within_one(const Pixel& a, const Pixel& b) {
  return std::ranges::equal(a, b, [](int one, int other) { return std::abs(one - other) <= 1; });
}

// Enlarging can overshoot to more light than a pixel's alpha can carry.
bool is_right(const Image& image, Spot spot, Rgb wanted) {
  const double alpha = image.alpha.empty() ? 255 : image.alpha[spot.y * image.width + spot.x][0];
  for (double& channel : wanted) channel = std::min(channel, alpha);
  return within_one(image.at(spot.x, spot.y), rounded(wanted));
}

template <class Colour>
double squared_distance(const Colour& a, const Colour& b) {
  double sum = 0;
  for (int c = 0; c < 3; ++c) sum += std::pow(a[c] - b[c], 2);
  return sum;
}

// Spots of one grid, each once.
class SpotSet {
 public:
  explicit SpotSet(Size size) : width_(size.width), numbers_(static_cast<size_t>(size.area()), kAbsent) {}

  void add(Spot spot) {
    uint32_t& number = numbers_[spot.y * width_ + spot.x];
    if (number != kAbsent) return;
    number = spots_.size();
    spots_.push_back(spot);
  }

  const std::vector<Spot>& spots() const { return spots_; }
  size_t number_of(Spot spot) const { return numbers_[spot.y * width_ + spot.x]; }

 private:
  static constexpr uint32_t kAbsent = UINT32_MAX;

  int width_;
  std::vector<uint32_t> numbers_;
  std::vector<Spot> spots_;
};

bool has_holes(const Manifest& manifest) { return std::ranges::count(manifest.levels, kMissing) > 0; }

// A ray that lies in a cut's plane may count as on either side, so what lies wholly beyond the plane need not be
// listed.
bool only_grazes_a_cut(const Reference& reference, const Detail& detail, const Crossing& met, double x, double y) {
  if (reference.view().cut.planes.empty()) return false;
  constexpr double kNudge = kNudges[0];
  const auto is_same = [&](const Crossing& other) { return other.block == met.block && other.part == met.part; };
  return std::ranges::none_of(std::array{0, 1, 2, 3}, [&](int n) {
    return std::ranges::any_of(
        reference.crossings(detail, x + (n & 1 ? kNudge : -kNudge), y + (n & 2 ? kNudge : -kNudge)), is_same);
  });
}

}  // namespace

std::vector<Spot> choose_spots(const View& view, size_t count, uint64_t seed) {
  const size_t all = static_cast<size_t>(view.width) * view.height;
  std::mt19937_64 random(seed);
  std::vector<bool> taken(all);
  std::vector<Spot> spots;
  while (spots.size() < std::min(count, all)) {
    const size_t pixel = count < all ? random() % all : spots.size();
    if (!taken[pixel]) spots.push_back({static_cast<int>(pixel % view.width), static_cast<int>(pixel / view.width)});
    taken[pixel] = true;
  }
  return spots;
}

PictureCheck::PictureCheck(const VoxelSource& source, const View& view, std::vector<Spot> spots, unsigned threads,
                           const VoxelSource* colours)
    : reference_(source, view, colours),
      spots_(std::move(spots)),
      threads_(threads),
      finest_(spots_.size()),
      adds_(source.tree().leaf_count()) {
  const Detail whole = at_level(0);
  std::mutex mutex;
  for_each_spot(spots_.size(), threads_, [&](size_t n) {
    const auto [x, y] = spots_[n];
    Light light;
    std::vector<BlockId> adding;
    for (const Crossing& crossing : reference_.crossings(whole, x, y)) {
      const Light own = reference_.trace(crossing, 0, x, y);
      light.add_behind(own);
      if (1 - own.transmittance > kLeastAlpha && !only_grazes_a_cut(reference_, whole, crossing, x, y))
        adding.push_back(crossing.block);
    }
    finest_[n] = rounded(light.over(view.background));
    const std::scoped_lock lock(mutex);
    for (const BlockId block : adding) adds_[block] = true;
  });
}

void PictureCheck::check(const Image& image, const Manifest& manifest, size_t count, Violations& found) const {
  count = std::min(count, spots_.size());
  check_pixels(image, manifest, count, found);
  if (!image.alpha.empty()) {
    PictureCheck of_alpha = *this;
    of_alpha.reference_.show_alpha();
    of_alpha.check_pixels({image.width, image.height, image.alpha}, manifest, count, found);
  }
  check_unlisted(manifest, found);
  if (!manifest.parts.empty()) check_unlisted_parts(manifest, count, found);
  if (has_holes(manifest)) check_holes(manifest, count, found);
}

double PictureCheck::quality_db(const Image& image, const Manifest& manifest) const {
  std::vector<Pixel> pixels(spots_.size());
  std::ranges::transform(spots_, pixels.begin(), [&](Spot spot) {
    return rounded(enlarged_pixel(spot, reference_.view().pixels(), image.size(),
                                  [&](Spot ray) { return image.at(ray.x, ray.y); }));
  });
  const double quality = psnr_db(pixels);
  if (!has_holes(manifest) || quality >= kBestQualityDb - kHolesSlackDb) return quality;
  std::ranges::transform(draw(at_level(kCoarsest), spots_.size()), pixels.begin(), rounded);
  return quality < psnr_db(pixels) - kHolesSlackDb ? 0 : quality;
}

Detail PictureCheck::at_level(Level level) const { return std::vector<Level>(tree().leaf_count(), level); }

std::vector<Rgb> PictureCheck::draw(const Detail& detail, size_t count) const {
  std::vector<Rgb> colours(count);
  for_each_spot(count, threads_, [&](size_t n) { colours[n] = reference_.pixel(detail, spots_[n].x, spots_[n].y); });
  return colours;
}

// `spots` are pixels of an image of that `size`. Neighbours share rays, and each is cast once.
std::vector<Rgb> PictureCheck::draw_pixels(std::span<const Spot> spots, Size size, Size rays,
                                           const Detail& detail) const {
  SpotSet needed(rays);
  for (const Spot spot : spots) {
    for (const WeightedRay& part : rays_of_pixel(spot, size, rays)) needed.add(part.ray);
  }
  std::vector<Rgb> cast(needed.spots().size()), pixels(spots.size());
  for_each_spot(cast.size(), threads_, [&](size_t n) {
    const auto [x, y] = place_of_ray(needed.spots()[n], reference_.view().pixels(), rays);
    cast[n] = reference_.pixel(detail, x, y);
  });
  for_each_spot(pixels.size(), threads_, [&](size_t n) {
    pixels[n] = enlarged_pixel(spots[n], size, rays, [&](Spot ray) { return cast[needed.number_of(ray)]; });
  });
  return pixels;
}

std::vector<Rgb> PictureCheck::colours_around(Spot ray, Size rays, const Detail& detail) const {
  const auto [x, y] = place_of_ray(ray, reference_.view().pixels(), rays);
  std::vector<Rgb> colours;
  for (const double nudge : kNudges) {
    for (const double dy : {-nudge, 0.0, nudge}) {
      for (const double dx : {-nudge, 0.0, nudge}) colours.push_back(reference_.pixel(detail, x + dx, y + dy));
    }
  }
  return colours;
}

// Each of a pixel's rays may be on either side of a jump, so a pixel of several may lie anywhere between the extremes.
bool PictureCheck::is_near_a_jump(const Image& image, Spot spot, Size rays, const Detail& detail) const {
  const Pixel& pixel = image.at(spot.x, spot.y);
  const auto matches = [&](const Rgb& colour) { return is_right(image, spot, colour); };
  const std::vector<WeightedRay> parts = rays_of_pixel(spot, image.size(), rays);
  if (parts.size() == 1) return std::ranges::any_of(colours_around(parts.front().ray, rays, detail), matches);
  Rgb least{}, most{}, nearest{};
  for (const auto& [ray, weight] : parts) {
    const std::vector<Rgb> colours = colours_around(ray, rays, detail);
    for (int c = 0; c < 3; ++c) {
      const auto [dark, bright] = std::ranges::minmax(colours, {}, [c](const Rgb& colour) { return colour[c]; });
      least[c] += weight * (weight > 0 ? dark : bright)[c];
      most[c] += weight * (weight > 0 ? bright : dark)[c];
    }
  }
  for (int c = 0; c < 3; ++c) nearest[c] = std::clamp(std::clamp<double>(pixel[c], least[c], most[c]), 0.0, 255.0);
  return matches(nearest);
}

void PictureCheck::check_pixels(const Image& image, const Manifest& manifest, size_t count, Violations& found) const {
  const View& view = reference_.view();
  SpotSet checked(image.size());
  for (const auto [x, y] : std::span(spots_).first(count)) {
    checked.add({(2 * x + 1) * image.width / (2 * view.width), (2 * y + 1) * image.height / (2 * view.height)});
  }
  const std::vector<Spot>& spots = checked.spots();
  const Detail detail(manifest, tree().leaf_count());
  const std::vector<Rgb> wanted = draw_pixels(spots, image.size(), manifest.rays(), detail);
  std::vector<size_t> off;
  for (size_t n = 0; n < spots.size(); ++n) {
    if (!is_right(image, spots[n], wanted[n])) off.push_back(n);
  }
  for (const size_t n : off) {
    const auto [x, y] = spots[n];
    if (is_near_a_jump(image, spots[n], manifest.rays(), detail)) continue;
    return found.push_back(
        {"picture.pixels",
         fmt::format("pixel ({}, {}) is {:d} and the reference {:.2f} ({} of {} pixels are off)", x, y,
                     fmt::join(image.at(x, y), ", "), fmt::join(wanted[n], ", "), off.size(), spots.size())});
  }
}

void PictureCheck::check_unlisted(const Manifest& manifest, Violations& found) const {
  std::vector<bool> unlisted = adds_;
  for (const BlockId block : manifest.ids) unlisted[block] = false;
  if (const auto first = std::find(unlisted.begin(), unlisted.end(), true); first != unlisted.end()) {
    found.push_back(
        {"picture.unlisted", fmt::format("block {} adds to the picture and is not listed ({} such)",
                                         first - unlisted.begin(), std::count(first, unlisted.end(), true))});
  }
}

// Those of blocks that have other parts listed.
void PictureCheck::check_unlisted_parts(const Manifest& manifest, size_t count, Violations& found) const {
  Detail listed = at_level(0);
  for (size_t row = 0; row < manifest.ids.size(); ++row) listed.set(manifest.ids[row], manifest.part(row), 0);
  std::mutex mutex;
  std::set<std::pair<BlockId, int>> adding;
  for_each_spot(count, threads_, [&](size_t n) {
    const auto [x, y] = spots_[n];
    for (const Crossing& crossing : reference_.crossings(listed, x, y)) {
      if (listed.level(crossing.block, crossing.part) != kMissing) continue;
      if (1 - reference_.trace(crossing, 0, x, y).transmittance <= kLeastAlpha) continue;
      if (only_grazes_a_cut(reference_, listed, crossing, x, y)) continue;
      const std::scoped_lock lock(mutex);
      adding.emplace(crossing.block, crossing.part);
    }
  });
  if (adding.empty()) return;
  found.push_back(
      {"picture.unlisted", fmt::format("part {} of block {} adds to the picture and is not listed ({} such)",
                                       adding.begin()->second, adding.begin()->first, adding.size())});
}

void PictureCheck::check_holes(const Manifest& manifest, size_t count, Violations& found) const {
  std::set<std::pair<BlockId, Part>> named;
  for (const Event& event : manifest.events) {
    for (size_t n = 0; n < event.blocks.size(); ++n) named.emplace(event.blocks[n], event.part(n));
  }
  Detail filled(manifest, tree().leaf_count()), holed = filled;
  for (size_t row = 0; row < manifest.ids.size(); ++row) {
    if (manifest.levels[row] != kMissing) continue;
    const BlockId block = manifest.ids[row];
    const Part part = manifest.part(row);
    filled.set(block, part, kCoarsest);
    if (named.contains({block, part}) || named.contains({block, kWholeBlock})) holed.set(block, part, kCoarsest);
  }
  if (filled == holed) return;
  const std::vector<Rgb> with = draw(filled, count), without = draw(holed, count);
  double squares = 0;
  for (size_t n = 0; n < count; ++n) squares += squared_distance(with[n], without[n]);
  if (const double rms = std::sqrt(squares / (3.0 * count)); rms > kUnseenRms) {
    found.push_back(
        {"picture.holes", fmt::format("blocks that are missing with no event would show (RMS {:.1f})", rms)});
  }
}

double PictureCheck::psnr_db(std::span<const Pixel> pixels) const {
  const Pixel background = rounded(Light().over(reference_.view().background));
  double squares = 0, channels = 0;
  for (size_t n = 0; n < pixels.size(); ++n) {
    if (finest_[n] == background && within_one(pixels[n], background)) continue;
    squares += squared_distance(pixels[n], finest_[n]);
    channels += 3;
  }
  return squares == 0 ? kBestQualityDb : std::min(kBestQualityDb, 10 * std::log10(255 * 255 * channels / squares));
}

}  // namespace dlvr
