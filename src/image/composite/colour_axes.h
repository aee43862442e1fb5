// A patch's tints mostly vary along one or two directions in colour space. Turning its axes to those empties the
// others.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

namespace dlvr {

using Colour = std::array<float, 3>;

// For a number that is not negative. std::lround would be a call.
constexpr int nearest_whole(float number) { return static_cast<int>(2 * number + 1) / 2; }

// Three turns, of axes 0 and 1, 0 and 2, and 1 and 2.
struct Turns {
  static constexpr unsigned kFewestBits = 4, kMostBits = 10;

  unsigned bits = 0;  // Of each angle. With none, a patch has the last patch's axes.
  std::array<uint32_t, 3> angles{};
};

// Always orthonormal, so that rounding errors keep their size. The writer and the reader make them from the same turns.
class ColourAxes {
 public:
  // The sums of the products of a patch's tints, in steps.
  using Moments = std::array<Colour, 3>;

  const Colour& operator[](int axis) const { return axes_[axis]; }

  [[gnu::always_inline]] void follow(const Turns& turns) {
    if (turns.bits == 0) return;
    *this = {};
    turn(0, 1, turns.angles[0], turns.bits);
    turn(0, 2, turns.angles[1], turns.bits);
    turn(1, 2, turns.angles[2], turns.bits);
  }

  // Follows the turns that it returns. They are exact for tints that lie on a line or in a plane.
  [[gnu::always_inline]] Turns fit(const Moments& moments) {
    const unsigned bits = bits_for(moments[0][0] + moments[1][1] + moments[2][2]);
    if (bits < Turns::kFewestBits) return {};
    *this = {};
    const int brighter = moments[1][1] > moments[0][0];
    const Colour& chief = moments[moments[2][2] > moments[brighter][brighter] ? 2 : brighter];
    const uint32_t first = turn_towards(0, 1, chief[0], chief[1], bits);
    const uint32_t second = turn_towards(0, 2, dot(axes_[0], chief), chief[2], bits);
    const float along_1 = between(1, 1, moments), along_2 = between(2, 2, moments), shared = between(1, 2, moments);
    const bool keeps_order = along_1 > along_2;
    return {bits,
            {first, second, turn_towards(1, 2, keeps_order ? along_1 : shared, keeps_order ? shared : along_2, bits)}};
  }

 private:
  [[gnu::always_inline]] static float dot(const Colour& a, const Colour& b) {
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
  }

  // Stronger tints spill more steps into the other axes for the same angle.
  [[gnu::always_inline]] static unsigned bits_for(float energy) {
    const auto whole = static_cast<uint32_t>(4 * energy);
    return std::min<unsigned>(std::bit_width(whole) / 2, Turns::kMostBits);
  }

  [[gnu::always_inline]] float between(int a, int b, const Moments& moments) const {
    return dot(axes_[a], {dot(moments[0], axes_[b]), dot(moments[1], axes_[b]), dot(moments[2], axes_[b])});
  }

  // An angle is a place from -1 to 1 on the right half of the diamond |x| + |y| = 1.
  [[gnu::always_inline]] void turn(int a, int b, uint32_t angle, unsigned bits) {
    const int middle = 1 << (bits - 1), rise = static_cast<int>(angle) - middle;
    const auto x = static_cast<float>(middle - std::abs(rise)), y = static_cast<float>(rise);
    const float scale = 1 / std::sqrt(x * x + y * y), cosine = x * scale, sine = y * scale;
#pragma GCC unroll 3
    for (int c = 0; c < 3; ++c) {
      const float along_a = axes_[a][c], along_b = axes_[b][c];
      axes_[a][c] = cosine * along_a + sine * along_b;
      axes_[b][c] = cosine * along_b - sine * along_a;
    }
  }

  [[gnu::always_inline]] uint32_t turn_towards(int a, int b, float x, float y, unsigned bits) {
    const float place = y / std::copysign(std::abs(x) + std::abs(y) + 1e-10F, x);
    const uint32_t angle = nearest_whole((place + 1) * static_cast<float>(1 << (bits - 1))) % (1 << bits);
    turn(a, b, angle, bits);
    return angle;
  }

  std::array<Colour, 3> axes_{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};
};

}  // namespace dlvr
