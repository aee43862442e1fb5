#include "truth.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <mutex>
#include <ranges>

#include "common/base/parallel.h"
#include "common/volume/depth_order.h"
#include "common/volume/keys.h"
#include "image/composite/ray_image.h"
#include "image/render/brick.h"
#include "image/score/lanes.h"

namespace dlvr {
namespace {

const std::atomic<bool> kNeverCancelled = false;

// A stripe's pixels, quad by quad: premultiplied red, green and blue, and alpha.
struct Span {
  int first = 0;
  std::vector<Float4> pixels;

  explicit Span(const Stripe& stripe) : first(stripe.first_column * kQuadsPerColumn * kQuadPixels) {
    for (const PixelQuad& quad : stripe.quads) {
      for (int n = 0; n < kQuadPixels; ++n)
        pixels.push_back(Float4{quad.red[n], quad.green[n], quad.blue[n], quad.alpha[n]});
    }
  }
  int end() const { return first + std::ssize(pixels); }
  Float4 at(int pixel) const { return pixel >= first && pixel < end() ? pixels[pixel - first] : Float4{}; }
};

// Pictures are a whole number of quads wide and of stripes high.
int pixels_in_stripe(const View& view) { return view.width * kStripeRows; }

// One block's part of one stripe.
struct Piece {
  RankedBlock* block;
  std::vector<Span> levels;
  int first = 1 << 30, end = 0;
  std::vector<float> transmittance;  // In front of it, from `first` on.
  RankedBlock sums;
};

Piece draw_piece(RankedBlock& block, const std::vector<std::unique_ptr<Caster>>& casters, int stripe_index) {
  Piece piece{&block};
  Stripe stripe;
  for (Level level = 0; level < kLevels; ++level) {
    piece.sums.effort[level] = casters[level]->draw(stripe_index, kNeverCancelled, stripe);
    const Span& span = piece.levels.emplace_back(stripe);
    if (span.pixels.empty()) continue;
    piece.first = std::min(piece.first, span.first);
    piece.end = std::max(piece.end, span.end());
  }
  return piece;
}

// Fills in the sums of pieces that run front to back, and returns the number of foreground pixels.
int weigh_pieces(std::vector<Piece>& pieces, int pixel_count) {
  std::vector<float> transmittance(pixel_count, 1);
  for (Piece& piece : pieces) {
    for (int pixel = piece.first; pixel < piece.end; ++pixel) {
      piece.transmittance.push_back(transmittance[pixel]);
      transmittance[pixel] *= 1 - piece.levels[0].at(pixel)[3];
    }
  }
  std::vector<Float4> behind(pixel_count);
  for (Piece& piece : std::views::reverse(pieces)) {
    for (int pixel = piece.first; pixel < piece.end; ++pixel) {
      const auto over = [&](Float4 own) { return own + (1 - own[3]) * behind[pixel]; };
      const Float4 finest = over(piece.levels[0].at(pixel));
      for (Level level = 1; level < kLevels; ++level) {
        const Float4 change =
            255 * piece.transmittance[pixel - piece.first] * (over(piece.levels[level].at(pixel)) - finest);
        piece.sums.error[level] += (change[0] * change[0] + change[1] * change[1] + change[2] * change[2]) / 3;
      }
      piece.sums.pixels += piece.levels[0].at(pixel)[3] > 0;
      behind[pixel] = finest;
    }
  }
  return std::ranges::count_if(behind, [](Float4 c) { return 255 * std::max({c[0], c[1], c[2]}) >= 0.5f; });
}

std::shared_ptr<const Brick> join_bricks(const LoadedVolume& volume, const IndexBox& blocks, Level level) {
  Voxels joined{level, volume.geometry.voxels_of(blocks, level, kBorder), {}};
  joined.values.resize(joined.box.count());
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const BrickVoxels& part = volume.bricks[volume.geometry.block_id(blocks.at(n))][level]->voxels;
    const std::span floats(reinterpret_cast<const float*>(part.data()), part.box.count());
    copy_overlap(part.box, floats, joined.box, joined.values);
  }
  return make_brick(volume.geometry, joined);
}

}  // namespace

LoadedVolume::LoadedVolume(const VolumeSource& source, int block, int threads)
    : geometry{source.shape(), block}, threads(threads), summaries(geometry.block_count()), bricks(summaries.size()) {
  std::atomic<double> total_ms = 0;
  for_each_in_parallel(summaries.size(), threads, [&](int id) {
    BlockLevels levels = read_levels(source, geometry, id);
    const auto start = std::chrono::steady_clock::now();
    summaries[id] = summarize(geometry, id, levels);
    total_ms += std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
    for (Level level = 0; level < kLevels; ++level) bricks[id][level] = make_brick(geometry, levels[level]);
  });
  summarize_ms = total_ms / summaries.size();
}

Ranking measure_blocks(const LoadedVolume& volume, const View& view, Ranking ranking) {
  const auto optics = make_optics(view.transfer);
  std::vector<std::pair<RankedBlock*, std::vector<std::unique_ptr<Caster>>>> nearest_first;
  const BlockTree tree(volume.geometry);
  std::vector<TreeBox> boxes;
  for (const RankedBlock& block : ranking) boxes.push_back(tree.leaf(block.id));
  for (const uint32_t rank : front_to_back(volume.geometry, view.camera, boxes)) {
    RankedBlock& block = ranking[rank];
    block = {.id = block.id, .first_stripe = block.first_stripe, .end_stripe = block.end_stripe};
    auto& casters = nearest_first.emplace_back(&block, 0).second;
    for (const auto& brick : volume.bricks[block.id]) {
      const Scene scene{tree.blocks_of(boxes[rank]), {brick}};
      casters.push_back(std::make_unique<Caster>(volume.geometry, view, optics, scene));
    }
  }

  std::mutex mutex;
  int foreground = 0;
  for_each_in_parallel(stripe_count(view.height), volume.threads, [&](int stripe) {
    std::vector<Piece> pieces;
    for (const auto& [block, casters] : nearest_first) {
      if (stripe >= block->first_stripe && stripe < block->end_stripe)
        pieces.push_back(draw_piece(*block, casters, stripe));
    }
    const int count = weigh_pieces(pieces, pixels_in_stripe(view));
    const std::scoped_lock lock(mutex);
    foreground += count;
    for (const Piece& piece : pieces) {
      piece.block->pixels += piece.sums.pixels;
      for (Level level = 0; level < kLevels; ++level) {
        piece.block->error[level] += piece.sums.error[level];
        piece.block->effort[level] += piece.sums.effort[level];
      }
    }
  });
  for (RankedBlock& block : ranking) {
    for (float& error : block.error) error /= std::max(foreground, 1);
  }
  return ranking;
}

double measure_effort(const LoadedVolume& volume, const View& view, const Ranking& listed, Level level) {
  const Geometry& geometry = volume.geometry;
  std::map<IndexBox, std::vector<BlockId>> by_scene;
  for (const RankedBlock& block : listed) {
    const int edge = level == 0 ? 2 : region_edge(geometry.block, level);
    by_scene[geometry.cell_around(geometry.block_at(block.id), edge)].push_back(block.id);
  }
  const auto optics = make_optics(view.transfer);
  double effort = 0;
  Stripe stripe;
  for (const auto& [blocks, ids] : by_scene) {
    Scene scene{blocks, std::vector<std::shared_ptr<const Brick>>(blocks.count())};
    const auto region = level == 0 ? nullptr : join_bricks(volume, blocks, level);
    for (const BlockId id : ids)
      scene.bricks[blocks.offset(geometry.block_at(id))] = region ? region : volume.bricks[id][0];
    const Caster caster(geometry, view, optics, std::move(scene));
    for (int index = 0; index < stripe_count(view.height); ++index)
      effort += caster.draw(index, kNeverCancelled, stripe);
  }
  return effort;
}

namespace {

Caster caster_for(const LoadedVolume& volume, const View& view, const Ranking& ranking, const Cuts& cuts) {
  Scene scene{volume.geometry.grid(), {}};
  scene.bricks.resize(volume.bricks.size());
  for (size_t place = 0; place < ranking.size(); ++place) {
    scene.bricks[ranking[place].id] = volume.bricks[ranking[place].id][level_at(cuts, place)];
  }
  return {volume.geometry, view, make_optics(view.transfer), std::move(scene)};
}

}  // namespace

Picture draw_enlarged(const LoadedVolume& volume, const View& view, const Ranking& ranking, const Cuts& cuts) {
  const Caster caster = caster_for(volume, view, ranking, cuts);
  RayImage rays(view);
  for_each_in_parallel(stripe_count(view.rays().height), volume.threads, [&](int index) {
    Stripe stripe;
    caster.draw(index, kNeverCancelled, stripe);
    std::vector<PixelQuad> whole_width((view.rays().width / kQuadSide + 1) * kQuadsPerColumn);
    std::ranges::copy(stripe.quads, whole_width.begin() + stripe.first_column * kQuadsPerColumn);
    rays.put_stripe(index, whole_width);
  });
  Picture picture(static_cast<size_t>(view.width) * view.height);
  std::vector<uint8_t> rgb(3 * picture.size());
  rays.enlarge(0, rgb);
  for (size_t n = 0; n < rgb.size(); ++n) picture[n / 3][n % 3] = rgb[n];
  return picture;
}

Picture draw_picture(const LoadedVolume& volume, const View& view, const Ranking& ranking, const Cuts& cuts) {
  const Caster caster = caster_for(volume, view, ranking, cuts);
  Picture picture(static_cast<size_t>(view.width) * view.height);
  for_each_in_parallel(stripe_count(view.height), volume.threads, [&](int index) {
    Stripe stripe;
    caster.draw(index, kNeverCancelled, stripe);
    const Span span(stripe);
    for (int pixel = span.first; pixel < span.end(); ++pixel) {
      for (int n = 0; n < 3; ++n)
        picture[index * pixels_in_stripe(view) + pixel][n] = std::round(255 * span.at(pixel)[n]);
    }
  });
  return picture;
}

double mean_squared_error(const Picture& picture, const Picture& finest) {
  double squares = 0, count = 0;
  for (size_t pixel = 0; pixel < picture.size(); ++pixel) {
    if (std::ranges::max(finest[pixel]) == 0 && std::ranges::max(picture[pixel]) <= 1) continue;
    for (int n = 0; n < 3; ++n) squares += std::pow(picture[pixel][n] - finest[pixel][n], 2);
    count += 3;
  }
  return squares / std::max(count, 1.0);
}

}  // namespace dlvr
