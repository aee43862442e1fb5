// Bits in and out of memory, the least significant first, up to 64 at a time and without branches.
#pragma once

#include <cstdint>
#include <cstring>

namespace dlvr {

// Neither class checks bounds. Both touch up to this many bytes past their last bit.
constexpr size_t kBitStreamSlack = 16;

class BitWriter {
 public:
  explicit BitWriter(char* out) : out_(out) {}

  // `bits` is zero above the lowest `count`.
  [[gnu::always_inline]] void put(uint64_t bits, unsigned count) {
    const uint64_t word = pending_ | bits << filled_, overflow = bits >> 1 >> (63 - filled_);
    std::memcpy(out_, &word, sizeof word);
    const uint64_t full = (filled_ + count) / 64;
    out_ += sizeof word * full;
    pending_ = (word & (full - 1)) | overflow;
    filled_ = (filled_ + count) % 64;
  }

  // Returns the end of what was written.
  char* finish() {
    std::memcpy(out_, &pending_, sizeof pending_);
    return out_ + (filled_ + 7) / 8;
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
    uint64_t low = 0, high = 0;
    std::memcpy(&low, in_ + position_ / 8, sizeof low);
    std::memcpy(&high, in_ + position_ / 8 + 1, sizeof high);
    return low >> position_ % 8 | high << (8 - position_ % 8);
  }

  [[gnu::always_inline]] void skip(unsigned count) { position_ += count; }

  // `count` is at most 32.
  [[gnu::always_inline]] uint32_t take(unsigned count) {
    const uint64_t bits = peek() & ((uint64_t{1} << count) - 1);
    skip(count);
    return static_cast<uint32_t>(bits);
  }

  size_t bits_read() const { return position_; }

 private:
  const char* in_;
  size_t position_ = 0;
};

}  // namespace dlvr
