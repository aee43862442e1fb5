// The passes are long chains, which g++ interleaves only when asked. That saves 4% with AVX2.
#if defined(__x86_64__) && !defined(__clang__)
#pragma GCC optimize("schedule-insns", "sched-pressure")
#endif

#include "image/render/march.h"

#include <algorithm>
#include <memory>
#include <tuple>

#include "common/volume/effort.h"
#include "image/render/colouring.h"
#include "image/render/exact_marcher.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "image/render/march.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "image/render/colouring-inl.h"
#include "image/render/doubts-inl.h"
#include "image/render/drift-inl.h"
#include "image/render/timing-inl.h"
#include "image/render/voxel_offsets-inl.h"
#include "image/render/window-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// A thread's working memory, kept from stripe to stripe.
struct Scratch {
  Rays rays;
  Crossing crossings[std::max(Route::kMaxBeams, kLanes* kMaxBeamPackets)];
  Candidates candidates;
  Route route;
  std::tuple<Batch<1>, Batch<2>, Batch<4>, Batch<8>> batches;
  // For a checked box: the quads as they were before it, and the pixels to draw again.
  std::vector<PixelQuad> before;
  std::vector<int> doubtful;
  std::vector<int> grazing;  // The pixels to draw again in every box.
  Drifts drifts;
};

// Beams are checked for being opaque after each leg, and each leg costs a station. So legs are short only where rays
// could end soon.
int leg_steps_for(const ReachableOptics& optics) {
  constexpr float kMostDepth = 32, kLeastSteps = 10;
  const float steps = kMostDepth / (optics.most_opacity * optics.depth_per_step);
  return steps < Route::kMaxLegSteps ? std::max(steps, kLeastSteps) : Route::kMaxLegSteps;
}

// Draws one box into every beam of a stripe that meets it.
template <int kPackets>
class BoxPainter {
 public:
  BoxPainter(const Stage& stage, const Optics& optics, const BoxToDraw& box, Scratch& scratch, Stripe& stripe)
      : spans_ratios_(optics.curve.scale == Scale::log && optics.centre == 0),
        centre_(optics.centre),
        box_(box),
        site_(box, stage),
        pins_(box, stage),
        cliffs_(box, stage, optics),
        reach_of_doubts_(reach_of_doubts(box, stage)),
        gains_(box.optics->depth_per_step),
        leg_steps_(leg_steps_for(*box.optics)),
        beams_(measure_beams<kPackets>(scratch.rays)),
        end_beam_(((box.columns.end - stripe.first_column) * kPacketsPerColumn + kPackets - 1) / kPackets),
        scratch_(scratch),
        batch_(std::get<Batch<kPackets>>(scratch.batches)),
        stripe_(stripe) {
    for (int n = 0; n < 3; ++n) runs_along_edges_[n] = stage.is_flat(site_.grid.axes[n]) && box.brick->has_no_data();
  }

  HWY_NOINLINE HWY_FLATTEN Work paint(const std::atomic<bool>& cancelled) {
    const int first_beam = (box_.columns.first - stripe_.first_column) * kPacketsPerColumn / kPackets;
    for (int first = first_beam; first < end_beam_; first += kMaxBundles * kLanes) paint_from(first, cancelled);
    const double steps = kEffortPerClearStep * work_.samples + (1 - kEffortPerClearStep) * work_.pieces;
    work_.effort += kEffortPerCrossing * work_.crossings + effort_share_in_beams(box_.pitch) * steps +
                    effort_per_spread_sample(box_.pitch) * work_.samples;
    return work_;
  }

 private:
  static constexpr int kRays = kPackets * kLanes;
  static constexpr int kMaxBundles = std::max(Route::kMaxBeams / kRays, 1);

  // Takes as many beams as a route holds through the box, leg by leg.
  void paint_from(int first, const std::atomic<bool>& cancelled) {
    const int bundle_count = std::min((end_beam_ - first + kLanes - 1) / kLanes, kMaxBundles);
    Bundle bundles[kMaxBundles];
    uint64_t open = 0;
    for (int n = 0; n < bundle_count; ++n) {
      cross_bundle<kPackets>(site_, scratch_.rays, beams_, stripe_.quads.data(), first + n * kLanes, end_beam_,
                             scratch_.crossings + n * kRays, bundles[n]);
      for (int axis = 0, beam = first + n * kLanes; axis < 3; ++axis) {
        if (!runs_along_edges_[axis]) continue;
        keep_below_planes<kPackets>(site_, axis, &scratch_.rays.packets[beam * kPackets],
                                    std::min(end_beam_ - beam, kLanes), scratch_.crossings + n * kRays, bundles[n]);
      }
      open |= bits_of(bundles[n].last_exit > hn::Zero(kFloats)) << (n * kLanes);
    }
    work_.crossings += std::popcount(open) * kRays;
    Route& route = scratch_.route;
    for (int leg = 0; open && !cancelled.load(std::memory_order_relaxed); ++leg) {
      route.count = route.wholes = 0;
      uint64_t going_on = 0;
      for (int n = 0; n < bundle_count; ++n) {
        const Mask more = plan_leg<kPackets>(site_, bundles[n], mask_of(open >> (n * kLanes)), leg, leg_steps_,
                                             n * kLanes, scratch_.candidates, route);
        going_on |= bits_of(more) << (n * kLanes);
      }
      paint_route(first * kPackets);
      open = going_on;
      if (route.count == 0) continue;
      for_each_bit(going_on, [&](int n) { open ^= uint64_t{is_opaque(first + n)} << n; });
    }
  }

  bool is_opaque(int beam) const {
    const auto alpha = [&](int n) { return load(Pixels(stripe_.quads.data(), beam * kPackets + n).alpha()); };
    return hn::AllFalse(kFloats, fold<kPackets>(alpha, Least()) < splat(kOpaque));
  }

  void paint_route(int first_packet) {
    Route& route = scratch_.route;
    list_flags(route);
    for (int first = 0, end = 0; first < route.count; first = end) {
      end = std::min(first + Batch<kPackets>::kCapacity, route.count);
      while (route.stations[end - 1] & Route::kMoreCuts) --end;
      prefetch_voxels(first == 0 ? 0 : end, std::min(end + Batch<kPackets>::kCapacity, route.count));
      paint_batch(first_packet, {route, first, end - first});
    }
    work_.samples += route.count * kRays;
  }

  // A holder may draw only a few stripes from a brick, so most of its voxels come from memory.
  void prefetch_voxels(int first_station, int end_station) const {
    const Grid& grid = site_.grid;
    for (int n = first_station; kSharesVoxels && n < end_station; ++n) {
      const int64_t window = scratch_.route.window[Station{scratch_.route.stations[n]}.slot()];
      unrolled<4>([&](int corner) {
        const int y = corner % 2, z = corner / 2;
        __builtin_prefetch(grid.bytes +
                           ((window + 2 * ((y ^ z) + y * grid.row + z * grid.plane)) << grid.voxel_shift()));
      });
    }
  }

  void paint_batch(int first_packet, const Stations& stations) {
    time_stations(site_.scale, &scratch_.rays.packets[first_packet], scratch_.crossings, stations, batch_);
    const Sampling sampling{site_.grid, centre_, pins_, scratch_.crossings, stations};
    site_.grid.has_half_words ? sample_stations<kPackets, HalfWord>(sampling, batch_)
                              : sample_stations<kPackets, float>(sampling, batch_);
    if (box_.precision == Precision::checked)
      list_doubtful_rays(sampling, site_, cliffs_, reach_of_doubts_, batch_, first_packet, scratch_.doubtful);
    if (!box_.feet.empty()) add_drifts(box_, stations, batch_, first_packet, scratch_.drifts);
    const ReachableOptics& optics = *box_.optics;
    TintedSteps tinted;
    sort_steps(optics, spans_ratios_, stations, batch_, tinted);
    const Run<kPackets> beams{batch_, {}, stripe_.quads.data(), first_packet};
    if (box_.colouring) {
      work_.pieces +=
          kRays * blend_coloured_steps(box_, site_.grid.axes, scratch_.crossings, gains_.any, tinted, beams);
      work_.effort += kEffortPerColouredStep * kRays * tinted.count;
    } else {
      work_.pieces += kRays * blend_steps(optics, gains_, tinted, beams);
    }
    batch_[-1] = batch_[stations.count - 1];
  }

  bool spans_ratios_;  // A logarithmic piece may cover values that are too far apart for its series.
  float centre_;
  const BoxToDraw& box_;
  Site site_;
  Pins pins_;
  Cliffs cliffs_;
  Offsets reach_of_doubts_;
  std::array<bool, 3> runs_along_edges_{};  // By the Grid's axes: whether rays are flat, and may meet no data.
  Gains gains_;
  int leg_steps_;
  const Rays::Beams& beams_;
  int end_beam_;
  Scratch& scratch_;
  Batch<kPackets>& batch_;
  Stripe& stripe_;
  Work work_;
};

// The packets in a beam. Larger beams share more work, but reach more cells and more parts of the transfer function.
int beam_packets(const BoxToDraw& box) {
  struct Shape {
    int rays;
    float diagonal_pixels, most_pitch;
  };
  constexpr Shape kShapes[] = {{128, 16.6, 0.03}, {64, 9.9, 0.11}, {32, 7.62, 0.22}, {16, kLeastBeamPixels, 2}};
  for (const Shape& shape : kShapes) {
    const bool fits = box.pitch <= shape.most_pitch && shape.diagonal_pixels <= box.widest_beam_pixels;
    if (fits) return std::min(shape.rays / kLanes, kMaxBeamPackets);
  }
  return 1;
}

template <int kPackets = kMaxBeamPackets>
Work paint_box(int packets, const Stage& stage, const Optics& optics, const BoxToDraw& box,
               const std::atomic<bool>& cancelled, Scratch& scratch, Stripe& stripe) {
  if constexpr (kPackets > 1) {
    if (packets < kPackets) return paint_box<kPackets / 2>(packets, stage, optics, box, cancelled, scratch, stripe);
  }
  return BoxPainter<kPackets>(stage, optics, box, scratch, stripe).paint(cancelled);
}

// The rough arithmetic can overshoot 0..1 by a hair.
DLVR_PASS void clamp_light(Stripe& stripe) {
  for (int packet = 0; packet < std::ssize(stripe.quads) * kPacketsPerQuad; ++packet) {
    const Pixels pixels(stripe.quads.data(), packet);
    unrolled<4>([&](int c) { store(clamp(load(pixels.colour(c)), hn::Zero(kFloats), splat(1)), pixels.colour(c)); });
  }
}

// Narrows each ray to one of the parts that the cut leaves of it. Returns how many parts any of them has.
int cut_rays(const Stage& stage, const Stripe& stripe, int part, Rays& rays) {
  if (part > 0 && stage.clip) aim_rays(stage, stripe, rays);
  rays.clipped = true;
  int parts = 1;
  for (int n = 0; n < rays.count * kLanes; ++n) {
    const auto [x, y] = pixel_of(stripe, n);
    const std::array<RaySpan, 2> kept = stage.kept_of(stage.ray_through(x, y));
    if (!kept[1].empty()) parts = 2;
    float &enter = rays.packets[n / kLanes].clip_enter[n % kLanes],
          &leave = rays.packets[n / kLanes].clip_leave[n % kLanes];
    enter = std::max<float>(kept[part].from - stage.time_before(), stage.clip ? enter : 0);
    leave = std::min<float>(kept[part].to - stage.time_before(), stage.clip ? leave : kInfinity);
  }
  return parts;
}

bool is_near_an_axis(const Stage& stage, const Rays& rays, int pixel) {
  constexpr double kCosine = 1 - kNearAxis * kNearAxis / 2;
  const Packet& packet = rays.packets[pixel / kLanes];
  const auto is_along = [&](int n) {
    return std::abs(packet.direction[n][pixel % kLanes]) >= kCosine * stage.voxels_per_step[stage.axis_order()[n]];
  };
  return is_along(0) || is_along(1) || is_along(2);
}

// Where a ray passes a face at a very small slope, a last bit of its start moves that place far along it.
void list_grazing_rays(const Stage& stage, std::span<const BoxToDraw> boxes, const Stripe& stripe, const Rays& rays,
                       std::vector<int>& pixels) {
  constexpr double kUnseenDepth = 1e-4, kSteepest = 1e-5;
  pixels.clear();
  float depth_per_step = 0;
  for (const BoxToDraw& box : boxes)
    depth_per_step = std::max(depth_per_step, box.optics->most_opacity * box.optics->depth_per_step);
  for (int n = 0; n < 3; ++n) {
    const int axis = stage.axis_order()[n];
    const Floats least = splat(kFlat / 2 * stage.voxels_per_step[axis]);
    const Floats most = splat(
        std::min(stage.rays.doubt(axis) * depth_per_step / kUnseenDepth, kSteepest * stage.voxels_per_step[axis]));
    for (int packet = 0; packet < rays.count; ++packet) {
      const Floats slope = hn::Abs(load(rays.packets[packet].direction[n]));
      for_each_bit(bits_of(hn::And(least < slope, slope < most)), [&](int lane) {
        const auto [x, y] = pixel_of(stripe, packet * kLanes + lane);
        if (stage.passes_a_face(stage.ray_through(x, y), axis)) pixels.push_back(packet * kLanes + lane);
      });
    }
  }
}

// The lanes whose rays pass a box on the stage, or come within half a voxel of it.
uint64_t lanes_through(const Stage& stage, const Packet& packet, const Box& box) {
  Floats enter = hn::Zero(kFloats), leave = splat(kInfinity);
  unrolled<3>([&](int n) {
    const int axis = stage.axis_order()[n];
    const Floats low = time_at_face(packet, n, splat(box.min[axis] - 0.5));
    const Floats high = time_at_face(packet, n, splat(box.max[axis] + 0.5));
    enter = hn::Max(enter, hn::Min(low, high)), leave = hn::Min(leave, hn::Max(low, high));
  });
  return bits_of(enter <= leave);
}

// Appends them.
void list_steep_rays(const Stage& stage, const BoxToDraw& box, const Stripe& stripe, const Rays& rays,
                     std::vector<int>& pixels) {
  if (box.steep.empty()) return;
  const auto packet_at = [&](int column) { return (column - stripe.first_column) * kPacketsPerColumn; };
  std::vector<uint64_t> listed(rays.count);  // The lanes of each packet.
  for (const SteepSpot& spot : box.steep) {
    const Columns span = stage.columns_of(spot.box, stripe.index);
    const int end = packet_at(std::min(span.end, box.columns.end));
    for (int packet = packet_at(std::max(span.first, box.columns.first)); packet < end; ++packet) {
      for_each_bit(lanes_through(stage, rays.packets[packet], spot.box) & ~listed[packet], [&](int lane) {
        if (spot.only_near_axes && !is_near_an_axis(stage, rays, packet * kLanes + lane)) return;
        listed[packet] |= uint64_t{1} << lane;
        pixels.push_back(packet * kLanes + lane);
      });
    }
  }
}

Work paint_boxes(const Stage& stage, const Optics& optics, std::span<const BoxToDraw> boxes,
                 const std::atomic<bool>& cancelled, ExactMarcher& exact, Scratch& scratch, Stripe& stripe) {
  Work work;
  for (const BoxToDraw& box : boxes) {
    if (cancelled.load(std::memory_order_relaxed)) break;
    scratch.doubtful = scratch.grazing;
    list_steep_rays(stage, box, stripe, scratch.rays, scratch.doubtful);
    const int pixels = (box.columns.end - box.columns.first) * kQuadsPerColumn * kQuadPixels;
    if (box.precision == Precision::doubles || 2 * std::ssize(scratch.doubtful) > pixels) {
      work += exact.paint(box);
      continue;
    }
    if (box.precision == Precision::checked || !box.feet.empty() || !scratch.doubtful.empty()) {
      const auto at = [&](int column) {
        return stripe.quads.begin() + (column - stripe.first_column) * kQuadsPerColumn;
      };
      scratch.before.assign(at(box.columns.first), at(box.columns.end));
    }
    work += paint_box(beam_packets(box), stage, optics, box, cancelled, scratch, stripe);
    scratch.drifts.list_doubtful(stripe, scratch.before,
                                 (box.columns.first - stripe.first_column) * kQuadsPerColumn * kQuadPixels,
                                 scratch.doubtful);
    if (!scratch.doubtful.empty()) work += exact.repaint(box, scratch.before, scratch.doubtful);
  }
  return work;
}

Work march_stripe(const Stage& stage, const Optics& optics, std::span<const BoxToDraw> boxes,
                  const std::atomic<bool>& cancelled, Stripe& stripe, const Pause& pause) {
  thread_local const auto scratch = std::make_unique<Scratch>();
  // For the while, the stripe is a whole number of beams long.
  const size_t quad_count = stripe.quads.size();
  size_t beam_quads = 1;
  for (const BoxToDraw& box : boxes) beam_quads = std::max<size_t>(beam_quads, beam_packets(box) / kPacketsPerQuad);
  stripe.quads.resize((quad_count + beam_quads - 1) / beam_quads * beam_quads);
  aim_rays(stage, stripe, scratch->rays);
  list_grazing_rays(stage, boxes, stripe, scratch->rays, scratch->grazing);
  Work work{.effort = kEffortPerRay * kQuadPixels * stripe.quads.size()};
  for (int part = 0, parts = 1; part < parts; ++part) {
    if (stage.cutter) {
      parts = cut_rays(stage, stripe, part, scratch->rays);
      work.effort += kEffortPerCutRay * kQuadPixels * stripe.quads.size();
    }
    ExactMarcher exact(stage, optics, cancelled, stripe, pause, part);
    work += paint_boxes(stage, optics, boxes, cancelled, exact, *scratch, stripe);
  }
  stripe.quads.resize(quad_count);
  clamp_light(stripe);
  return work;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(march_stripe);

Work march(const Stage& stage, const Optics& optics, std::span<const BoxToDraw> boxes,
           const std::atomic<bool>& cancelled, Stripe& stripe, const Pause& pause) {
  return HWY_DYNAMIC_DISPATCH(march_stripe)(stage, optics, boxes, cancelled, stripe, pause);
}

}  // namespace dlvr
#endif
