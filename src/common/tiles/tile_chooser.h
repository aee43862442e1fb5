#pragma once

#include "common/tiles/precision_rule.h"
#include "common/tiles/tile_index.h"
#include "common/view/stripe.h"
#include "common/volume/far_places.h"
#include "common/volume/picture_kind.h"

namespace dlvr {

// The stripes from `first` up to `end` that are in `mask`.
struct StripeRange {
  int first = 0, end = stripe_count(kMaxImageSide);
  StripeMask mask = ~StripeMask{0};
};

// Which tiles a view needs, and how many of their layers. Immutable.
class TileChooser {
 public:
  TileChooser(const Geometry& geometry, const View& view) : TileChooser(NearZero(geometry, view)) {}
  // For the field that a view takes its colours from.
  static TileChooser for_colours(const Geometry& geometry, const View& view);

  // For drawing some stripes of `blocks`, which lie in the indexed level.
  TileSelection choose(const TileIndex& index, Level level, const IndexBox& blocks,
                       const StripeRange& stripes = {}) const;

  // What may be decoded of tiles that were read for other views: without those whose errors would show in this one.
  TileSelection usable(const TileIndex& index, TileSelection held) const;

 private:
  explicit TileChooser(const NearZero& near);

  int sections_needed(const TileEntry& entry) const;
  bool is_seen(const Box& box, const StripeRange& stripes) const;

  Geometry geometry_;
  Box drawn_;  // The volume inside the clip box.
  PictureKind kind_;
  bool is_exact_ = kind_.is_exact();
  PrecisionRule rule_;
  Camera camera_;
  CameraAxes axes_;
  double width_, height_;  // In rows of rays.
};

}  // namespace dlvr
