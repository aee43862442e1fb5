// Seeded, uneven traffic from people who explore a dataset. It does no I/O, so a simulator can replay it too.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/protocol/dataset.h"
#include "common/protocol/frame.h"
#include "tools/bench/zooms.h"

namespace dlvr {

constexpr double kUsualShellWidth = 0.03;

struct TrafficOptions {
  int users = 40;
  double rate = 10;  // Settled requests a second, over all users. Drags come on top.
  double seconds = 60;
  double drag_share = 0.05;  // Of settled requests, those that end a drag.
  int image_side = 1024;
  int limit_ms = 2000;
  uint64_t seed = 1;
  double shell_width = kUsualShellWidth;        // As a share of the range of values.
  double close_share = 0;                       // Of views, those that look closely at one of the features.
  std::vector<Vec3> features;                   // The favourite first.
  double sweep_share = 0;                       // Of users, those who keep their view and step through time.
  double zoom_share = 0.5;                      // Of views of a refined dataset, those that take one of the zooms.
  std::map<uint32_t, std::vector<Zoom>> zooms;  // By timestep.
};

struct PlannedRequest {
  double at_ms = 0;
  int user = 0;
  bool settled = true;  // Its user asks for nothing newer before its deadline.
  FrameRequest request;
};

constexpr double kDragStepMs = 100;

// Translucent layers, a near-opaque surface, fog and thin shells, over the values from `low` to `high`.
std::vector<Transfer> usual_transfers(const Geometry& geometry, Scale scale, double low, double high,
                                      double shell_width = kUsualShellWidth);

// A small picture of the whole volume.
View overview_of(const Geometry& geometry, const Transfer& transfer);

// The centres of a few of the first of these blocks that lie well apart.
std::vector<Vec3> features_among(const LeafTree& tree, std::span<const BlockId> blocks);

// How long one settled request keeps its user, on average.
double seconds_per_request(const TrafficOptions& options);

// Overviews, zooms, views from inside and clipped views of the ready timesteps (at least one), in the order of time.
// Some users, places and timesteps are far more popular than others. Throws a Fault if so few users cannot keep up the
// rate.
std::vector<PlannedRequest> plan_traffic(const TrafficOptions& options, const DatasetState& dataset,
                                         std::span<const Transfer> transfers);

}  // namespace dlvr
