#include "catalog/records/summary_page.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace dlvr {
namespace {

constexpr size_t kColumns = sizeof(Summary);
constexpr uint8_t kVersion = 1;
// To the same figure of the band below, of the array before, and of the finer level. 0 stands for none.
constexpr std::array<size_t, 4> kDistances = {0, 1, kBands, sizeof(Deviation)};
constexpr int kLongestQuotient = 12;  // In its place stands the whole byte.
constexpr int kAllZero = 7;           // In place of a number of low bits.
constexpr size_t kMostBytes = 1 + kColumns * (2 + kPageBlocks * (kLongestQuotient + 8) / 8);

using Column = std::array<uint8_t, kPageBlocks>;  // One byte of each summary.
using Columns = std::array<Column, kColumns>;

class BitWriter {
 public:
  void put(uint64_t value, int bits) {
    waiting_ |= value << count_;
    for (count_ += bits; count_ >= 8; count_ -= 8, waiting_ >>= 8) bytes_.push_back(static_cast<char>(waiting_));
  }
  std::string finish() && {
    put(0, 7);
    return std::move(bytes_);
  }

 private:
  std::string bytes_;
  uint64_t waiting_ = 0;
  int count_ = 0;
};

// Gives zeros past the end, for as long as any page can be.
class BitReader {
 public:
  explicit BitReader(std::string bytes) : bytes_(std::move(bytes)) { bytes_.resize(kMostBytes + sizeof(uint64_t)); }

  uint64_t peek() const {
    uint64_t word = 0;
    std::memcpy(&word, &bytes_[taken_ / 8], sizeof word);
    return word >> taken_ % 8;
  }
  int take(int bits) {
    const auto value = static_cast<int>(peek() & ((1U << bits) - 1));
    taken_ += bits;
    return value;
  }
  size_t bytes_taken() const { return (taken_ + 7) / 8; }

 private:
  std::string bytes_;
  size_t taken_ = 0;
};

// What is left of a column after a prediction, and its Rice code.
struct Coding {
  int distance = 0;  // Into kDistances.
  bool follows_block_before = false;
  uint8_t centre = 0;
  int low_bits = kAllZero;
  int length = 0;   // In bits.
  Column misses{};  // 0, -1, 1, -2 and so on, counted from 0.
};

const Column& guide_of(const Columns& columns, size_t column, int distance) {
  static constexpr Column kNone{};
  return distance == 0 || kDistances[distance] > column ? kNone : columns[column - kDistances[distance]];
}

Coding coding_of(const Columns& columns, size_t column, int distance, bool follows_block_before) {
  Coding coding{distance, follows_block_before};
  const Column& guide = guide_of(columns, column, distance);
  std::array<int8_t, kPageBlocks> left{};
  for (size_t n = 0; n < kPageBlocks; ++n) left[n] = static_cast<int8_t>(columns[column][n] - guide[n]);
  for (size_t n = kPageBlocks - 1; follows_block_before && n > 0; --n) left[n] -= left[n - 1];

  std::array<int8_t, kPageBlocks / 9> sample{};
  for (size_t n = 0; n < sample.size(); ++n) sample[n] = left[9 * n + 4];
  std::ranges::sort(sample);
  coding.centre = sample[sample.size() / 2];
  for (size_t n = 0; n < kPageBlocks; ++n) {
    const auto miss = static_cast<int8_t>(left[n] - coding.centre);
    coding.misses[n] = (miss << 1) ^ (miss >> 7);
  }
  if (coding.misses == Column{}) return coding;
  for (int low_bits = 0; low_bits < kAllZero; ++low_bits) {
    int length = 0;
    for (const uint8_t miss : coding.misses) {
      const int quotient = miss >> low_bits;
      length += quotient < kLongestQuotient ? quotient + 1 + low_bits : kLongestQuotient + 8;
    }
    if (low_bits == 0 || length < coding.length) std::tie(coding.length, coding.low_bits) = std::pair(length, low_bits);
  }
  return coding;
}

void write_column(const Columns& columns, size_t column, BitWriter& bits) {
  std::array<Coding, 2 * kDistances.size()> codings;
  for (int n = 0; n < std::ssize(codings); ++n) codings[n] = coding_of(columns, column, n / 2, n % 2 == 1);
  const Coding& best = *std::ranges::min_element(codings, {}, &Coding::length);
  bits.put(best.distance, 2);
  bits.put(best.follows_block_before, 1);
  bits.put(best.centre, 8);
  bits.put(best.low_bits, 3);
  if (best.low_bits == kAllZero) return;
  for (const uint8_t miss : best.misses) {
    if (const int quotient = miss >> best.low_bits; quotient < kLongestQuotient) {
      bits.put(1U << quotient, quotient + 1);
      bits.put(miss % (1U << best.low_bits), best.low_bits);
    } else {
      bits.put(0, kLongestQuotient);
      bits.put(miss, 8);
    }
  }
}

int read_miss(BitReader& bits, int low_bits) {
  const int quotient = std::countr_zero(bits.peek());
  if (quotient >= kLongestQuotient) return bits.take(kLongestQuotient + 8) >> kLongestQuotient;
  return quotient << low_bits | bits.take(quotient + 1 + low_bits) >> (quotient + 1);
}

Column read_column(const Columns& columns, size_t column, BitReader& bits) {
  const Column& guide = guide_of(columns, column, bits.take(2));
  const bool follows_block_before = bits.take(1) == 1;
  const int centre = bits.take(8), low_bits = bits.take(3);
  Column values;
  uint8_t left = 0;
  for (size_t n = 0; n < kPageBlocks; ++n) {
    const int miss = low_bits == kAllZero ? 0 : read_miss(bits, low_bits);
    left = (follows_block_before ? left : 0) + centre + ((miss >> 1) ^ -(miss & 1));
    values[n] = guide[n] + left;
  }
  return values;
}

}  // namespace

std::string pack_summaries(std::string page) {
  if (page.size() != kPageBlocks * kColumns) return page;
  Columns columns;
  for (size_t n = 0; n < page.size(); ++n) columns[n % kColumns][n / kColumns] = page[n];
  BitWriter bits;
  bits.put(kVersion, 8);
  for (size_t column = 0; column < kColumns; ++column) write_column(columns, column, bits);
  std::string packed = std::move(bits).finish();
  return packed.size() < page.size() ? std::move(packed) : std::move(page);
}

void unpack_summaries(const std::string& page, std::span<Summary> summaries) {
  auto* const bytes = reinterpret_cast<uint8_t*>(summaries.data());
  if (page.size() == summaries.size_bytes()) return void(std::ranges::copy(page, bytes));
  BitReader bits(page);
  if (summaries.size() != kPageBlocks || bits.take(8) != kVersion) throw damaged_record("a page of summaries");
  Columns columns;
  for (size_t column = 0; column < kColumns; ++column) {
    columns[column] = read_column(columns, column, bits);
    for (size_t n = 0; n < kPageBlocks; ++n) bytes[n * kColumns + column] = columns[column][n];
  }
  if (bits.bytes_taken() != page.size()) throw damaged_record("a page of summaries");
}

}  // namespace dlvr
