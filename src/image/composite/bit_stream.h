// Bits in and out of memory, the least significant first, up to 64 at a time and without branches.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace dlvr {

// Neither class checks bounds. Both touch up to this many bytes past their last bit.
constexpr size_t kBitStreamSlack = 16;

[[gnu::always_inline]] inline uint64_t load_word(const void* from) {
  uint64_t word = 0;
  std::memcpy(&word, from, sizeof word);
  return word;
}

[[gnu::always_inline]] inline void store_word(uint64_t word, void* to) { std::memcpy(to, &word, sizeof word); }

class BitWriter {
 public:
  explicit BitWriter(char* out) : out_(out) {}

  // `bits` is zero above the lowest `count`, which is at most 56.
  [[gnu::always_inline]] void put_short(uint64_t bits, unsigned count) {
    pending_ |= bits << filled_;
    store_word(pending_, out_);
    filled_ += count;
    out_ += filled_ / 8;
    pending_ >>= filled_ & 56;
    filled_ %= 8;
  }

  // The same for up to 64.
  [[gnu::always_inline]] void put(uint64_t bits, unsigned count) {
    const unsigned first = std::min(count, 32U);
    put_short(static_cast<uint32_t>(bits), first);
    put_short(bits >> 32, count - first);
  }

  // Returns the end of what was written.
  char* finish() {
    store_word(pending_, out_);
    return out_ + (filled_ > 0);
  }

 private:
  char* out_;
  uint64_t pending_ = 0;
  unsigned filled_ = 0;
};

class BitReader {
 public:
  explicit BitReader(const char* in) : in_(in) {}

  // The next 64 bits.
  [[gnu::always_inline]] uint64_t peek() const {
    return glance() | load_word(in_ + position_ / 8 + 1) << (8 - position_ % 8);
  }

  // At least the next 57 bits, and sooner.
  [[gnu::always_inline]] uint64_t glance() const { return load_word(in_ + position_ / 8) >> position_ % 8; }

  [[gnu::always_inline]] void skip(unsigned count) { position_ += count; }

  // `count` is at most 32.
  [[gnu::always_inline]] uint32_t take(unsigned count) {
    const uint64_t bits = glance() & ((uint64_t{1} << count) - 1);
    skip(count);
    return static_cast<uint32_t>(bits);
  }

  size_t bits_read() const { return position_; }

 private:
  const char* in_;
  size_t position_ = 0;
};

}  // namespace dlvr
