// The codes come from made-up counts, whose few constants were fitted to frames. They are part of the format, so only
// whole numbers go into them.
#include "image/composite/code_book.h"

#include <cstdlib>
#include <memory>

namespace dlvr {
namespace {

// A count that has fallen to `percent` of itself so many times.
uint32_t fallen(int times, uint32_t percent) {
  uint32_t count = 1 << 16;
  for (int n = 0; n < times; ++n) count = count * percent / 100;
  return count;
}

auto counts_after(int last) {
  std::array<uint32_t, kCounts> counts{};
  for (int n = 0; n < kCounts; ++n) counts[n] = fallen(std::abs(n - last), 44) + 2000;
  counts[last] *= last % (kCounts - 1) == 0 ? 4 : 1;
  return counts;
}

// A bell that lies a little below the neighbours' mean. Where those are narrow, rounding's own noise takes over.
auto counts_of_widths(int kind, int sum) {
  struct Bell {
    int drop;
    uint32_t percent_below, percent_above;
  };
  constexpr std::array<Bell, kGroupKinds> kBells{{{0, 70, 65}, {5, 72, 55}, {3, 65, 45}, {1, 66, 40}}};
  const Bell bell = kBells[kind];
  std::array<uint32_t, kWidths> counts{};
  for (int width = 0; width < kWidths; ++width) {
    const int over = 2 * width - sum + bell.drop;
    counts[width] = fallen(std::abs(over), over < 0 ? bell.percent_below : bell.percent_above) + 100;
  }
  counts[0] += fallen(sum, 40);
  counts[1] += fallen(sum, 77);
  return counts;
}

auto counts_of_tops(int width, int role) {
  using Shares = std::array<uint32_t, 4>;
  constexpr std::array<std::array<Shares, kRoles>, kTopsWidths - 1> kShares{{
      {{{69, 31, 0, 0}, {80, 20, 0, 0}, {86, 14, 0, 0}}},
      {{{30, 37, 24, 9}, {43, 41, 12, 4}, {41, 44, 13, 2}}},
      {{{46, 25, 20, 9}, {62, 26, 9, 3}, {59, 27, 11, 3}}},
  }};
  const Shares& shares = kShares[width - 1][role];
  std::array<uint32_t, kTopsSymbols> counts{};
  for (uint32_t tops = 0; tops < kTopsSymbols; ++tops) {
    if (role == 2 && (tops & widest_tops(width)) == 0) continue;
    counts[tops] = shares[tops & 3] * shares[tops >> 2 & 3] * shares[tops >> 4 & 3] * shares[tops >> 6];
  }
  return counts;
}

std::unique_ptr<CodeBook> make_code_book() {
  auto book = std::make_unique<CodeBook>();
  for (int last = 0; last < kCounts; ++last) book->counts.set(last, counts_after(last));
  for (int n = 0; n < kGroupKinds * kSumsOfWidths; ++n) {
    book->widths.set(n, counts_of_widths(n / kSumsOfWidths, n % kSumsOfWidths));
  }
  for (int n = kRoles; n < kTopsWidths * kRoles; ++n) book->tops.set(n, counts_of_tops(n / kRoles, n % kRoles));
  return book;
}

}  // namespace

const CodeBook& code_book() {
  static const std::unique_ptr<CodeBook> book = make_code_book();
  return *book;
}

}  // namespace dlvr
