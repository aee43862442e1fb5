#pragma once

#include "common/tiles/tile_index.h"
#include "common/tiles/tinted_values.h"
#include "common/view/stripe.h"
#include "common/volume/far_places.h"
#include "common/volume/picture_kind.h"

namespace dlvr {

// The stripes from `first` up to `end` that are in `mask`.
struct StripeRange {
  int first = 0, end = stripe_count(kMaxImageSide);
  StripeMask mask = ~StripeMask{0};
};

// Which tiles a view needs, and how many of their sections. Immutable.
class TileChooser {
 public:
  TileChooser(const Geometry& geometry, const View& view) : TileChooser(NearZero(geometry, view)) {}
  // For the field that a view takes its colours from.
  static TileChooser for_colours(const Geometry& geometry, const View& view);

  // For drawing some stripes of `blocks`, which lie in the indexed level, with so many bits.
  TileSelection choose(const TileIndex& index, Level level, const IndexBox& blocks, const StripeRange& stripes = {},
                       int bits = kEveryBit) const;

 private:
  explicit TileChooser(const NearZero& near);

  bool is_seen(const Box& box, const StripeRange& stripes) const;

  Geometry geometry_;
  Box drawn_;  // The volume inside the clip box.
  PictureKind kind_;
  TintedValues tinted_;
  Camera camera_;
  CameraAxes axes_;
  double width_, height_;  // In rows of rays.
};

}  // namespace dlvr
