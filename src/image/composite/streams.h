// The three parts of a packed stripe's body.
#pragma once

#include <utility>

#include "image/composite/bit_stream.h"
#include "image/composite/code_book.h"

namespace dlvr {

// Low bits come to whole bytes. Tops have their own stream so that the reader can follow two at once.
struct Output {
  BitWriter codes, tops;
  char* lows;
};

struct Input {
  BitReader codes, tops;
  const char* lows;
};

// Whatever the input, one patch takes neither the writer nor the reader further into any part than this. Of packed
// ones, the lows of the quick code go furthest.
constexpr size_t kPatchPartBytes = kUnpackedPatchBytes + kBitStreamSlack;
static_assert(2 * (kChannels * (sizeof(uint64_t) + kGroups * (kWidths - 1))) <= kUnpackedPatchBytes);

// A number under kCounts that is mostly close to the last one.
class CountCoder {
 public:
  explicit CountCoder(unsigned usual) : last_(usual) {}

  [[gnu::always_inline]] void write(unsigned count, const CodeBook& book, BitWriter& out) {
    const uint32_t word = book.counts.words()[std::exchange(last_, count) * kCounts + count];
    out.put_short(word & 0xFFFF, word >> 16);
  }

  [[gnu::always_inline]] unsigned read(const CodeBook& book, BitReader& in) {
    const auto [count, length] = book.counts.decode(last_, in.glance());
    in.skip(length);
    return last_ = count;
  }

 private:
  unsigned last_;
};

}  // namespace dlvr
