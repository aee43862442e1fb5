// What tasks really take, against what the score predicts. It differs threefold between transfer functions, and users
// keep theirs while they turn the view, so it is learnt for each.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "common/base/ids.h"
#include "common/view/ray_grid.h"

namespace dlvr {

// A ratio of what happened to what was expected.
class Correction {
 public:
  Correction(double first_guess, double weight)
      : first_weight_(weight), actual_(first_guess * weight), expected_(weight) {}
  void observe(double actual, double expected);
  // A related ratio has changed by this factor. This one follows as far as it is still a guess.
  void follow(double change);
  double factor() const { return actual_ / expected_; }

 private:
  double first_weight_, actual_, expected_;
};

// For tasks with the same grid and finest level.
struct Rate {
  explicit Rate(double effort = 1, double bytes_per_pixel = 2)
      : effort(effort, 1e6), bytes_per_pixel(bytes_per_pixel, 1e5) {}

  Correction effort, bytes_per_pixel;
};

struct Rates : std::array<std::array<Rate, kLevels>, kRayGrids> {
  double ray_error = 1;  // The mean ViewBias::ray_error of recent views.
};

// Before any task has been seen.
Rates first_rates();

// By what factors one view has proved to differ from what the score and the rates expect of it.
struct ViewBias {
  double ray_error = 1, effort = 1;
};

// Names a dataset under one transfer function. Its top three bits say whether it has surfaces, colours
// from a second field or a cut, and are 0 for a plain volume.
using Style = uint64_t;
constexpr int kStyleKindShift = 61;
constexpr bool has_surfaces(Style style) { return style >> kStyleKindShift & 1; }

class RateBook {
 public:
  RateBook();

  // Call it as a frame begins. A new style starts from the rates of all of its kind.
  void meet(Style style);
  std::shared_ptr<const Rates> of(Style style) const { return find(style); }

  // A copy of a book shares its rates. This one has that style's apart.
  RateBook with_own(Style style) const;

  struct Outcome {
    double effort = 0, effort_expected = 0, bytes = 0, pixels = 0;
  };
  void observe(Style style, RayGrid grid, Level finest, const Outcome& outcome);
  void observe_ray_error(Style style, double factor);

 private:
  // Gives the rates of its kind for a style that is not kept.
  const std::shared_ptr<Rates>& find(Style style) const;

  std::array<std::shared_ptr<Rates>, 1 << (64 - kStyleKindShift)> by_kind_;
  std::deque<std::pair<Style, std::shared_ptr<Rates>>> recent_;  // The newest first.
};

}  // namespace dlvr
