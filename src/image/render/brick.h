// Voxels as the kernel reads them, with their cells.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "image/render/cells.h"

namespace dlvr {

// The side of the cube of voxels that a tight packet of rays loads at once. No brick is smaller.
constexpr int kWindowSide = 4;

// A box of one level's voxels, in parts that are each small enough to be made within a core's own cache.
struct BrickSource {
  struct Part {
    IndexBox box;  // Of whole rows.
    bool is_left_out = false;
  };

  // Fills in a part's values. Half-words give no data as NaN, never as an infinity.
  template <class Voxel>
  using Read = std::function<void(const IndexBox&, std::span<Voxel>)>;

  Level level = 0;
  IndexBox box;
  std::vector<Part> parts;
  std::variant<Read<float>, Read<HalfWord>> read;
  std::optional<KnownRanges> ranges;
};

// Thread-safe.
class Brick {
 public:
  Brick(const Geometry& geometry, const BrickSource& source);

  // Reads a small brick once, in order: memory delivers it several times as fast that way as to rays that ask for it.
  void warm() const;

  // The first call may read all the voxels. That only pays if rays lie close together.
  const Cells& fine_cells() const;
  // They cost nothing. They are the fine ones if the source knew no ranges.
  const Cells& coarse_cells() const { return coarse_ ? *coarse_ : fine_cells(); }

  // Voxels that were left out do not count. The first call reads them all.
  bool has_no_data() const;
  bool has_no_data_in(const IndexBox& box) const;

  // A voxel past a face of the volume repeats the one before it, so that sampling never has to clamp. NaN stands
  // for infinities too.
  BrickVoxels voxels;
  ValueRange range{};  // It may be wider than the voxels'.

 private:
  std::optional<Cells> coarse_;
  mutable std::once_flag measured_, searched_;
  mutable Cells fine_;
  mutable bool has_no_data_ = false;
};

}  // namespace dlvr
