// RegionMap::save() and load(). The bytes are arrays of 64-bit words in this machine's order, each after its length,
// and then a checksum of them all.
#include <istream>
#include <ostream>

#include "common/base/hash.h"
#include "common/volume/region_map.h"

namespace dlvr {
namespace {

using Words = std::vector<uint64_t>;

constexpr uint64_t kMostWords = 1 << 24;  // So that a damaged length takes no more than 128 MB.
constexpr size_t kWordsOfKey = 4;

void write(const Words& words, std::ostream& to, RunningChecksum& sum) {
  const uint64_t size = words.size();
  for (const auto bytes : {std::as_bytes(std::span(&size, 1)), std::as_bytes(std::span(words))}) {
    to.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
    sum.add(bytes);
  }
}

// Leaves the stream failed if it ends too soon, or has fewer than `least`.
Words read(std::istream& from, RunningChecksum& sum, size_t least = 0) {
  const auto fill = [&](std::span<uint64_t> words) {
    from.read(reinterpret_cast<char*>(words.data()), static_cast<std::streamsize>(words.size_bytes()));
    sum.add(std::as_bytes(words));
  };
  uint64_t size = 0;
  fill({&size, 1});
  if (size < least || size > kMostWords) from.setstate(std::ios::failbit);
  Words words(from ? size : least);
  fill(words);
  return words;
}

}  // namespace

void RegionMap::save(std::ostream& to) const {
  RunningChecksum sum;
  write({sets_.size(), lists_.size()}, to, sum);
  for (const Set& set : sets_) {
    Words words{set.key.of.dataset, set.key.of.timestep, static_cast<uint64_t>(set.key.finest), set.key.content};
    for (const auto& [corner, bits] : set.bits) words.push_back(uint64_t{corner} << 8 | static_cast<uint8_t>(bits));
    write(words, to, sum);
  }
  // Or the list of a holder that has gone for good would be kept for ever.
  const Words none;
  for (size_t holder = 0; holder < lists_.size(); ++holder) {
    const RegionDigests digests = is_current_[holder] ? digests_[holder] : RegionDigests();
    write({digests.begin(), digests.end()}, to, sum);
    write(is_current_[holder] ? *lists_[holder] : none, to, sum);
  }
  write({sum.value()}, to, sum);
}

void RegionMap::load(std::istream& from) {
  RunningChecksum sum;
  const Words counts = read(from, sum, 2);
  std::vector<Words> sets, digests, lists;
  while (from && sets.size() < counts[0]) sets.push_back(read(from, sum, kWordsOfKey));
  while (from && lists.size() < counts[1]) {
    digests.push_back(read(from, sum, kRegionBuckets));
    lists.push_back(read(from, sum));
  }
  const uint64_t expected = sum.value();
  if (read(from, sum, 1).front() != expected || !from) return;

  const std::scoped_lock lock(*mutex_);
  sets_.resize(sets.size());
  for (size_t holder = 0; holder < lists.size(); ++holder) {
    make_room_for(holder);
    std::copy_n(digests[holder].begin(), kRegionBuckets, digests_[holder].begin());
    for (const uint64_t entry : lists[holder]) ++sets_.at(entry >> 32).copies;
    *lists_[holder] = std::move(lists[holder]);
  }
  for (SetNumber number = 0; number < sets.size(); ++number) {
    const Words& words = sets[number];
    Set& set = sets_[number];
    if (set.copies == 0) {
      free_numbers_.push_back(number);
      continue;
    }
    set.key = {{words[0], static_cast<uint32_t>(words[1])}, static_cast<Level>(words[2]), words[3]};
    numbers_[set.key] = number;
    set.bits.reserve(words.size() - kWordsOfKey);
    for (const uint64_t word : std::span(words).subspan(kWordsOfKey))
      set.bits.emplace(word >> 8, static_cast<int8_t>(word));
  }
}

}  // namespace dlvr
