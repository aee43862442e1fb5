#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <iosfwd>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "common/volume/region_digests.h"

namespace dlvr {

// One timestep's regions with one finest level.
struct RegionSetKey {
  static RegionSetKey around(const RegionKey& region) { return {region.of, region.finest, region.content}; }
  RegionKey region(BlockId corner) const { return {of, finest, corner, content}; }
  friend size_t hash_value(const RegionSetKey& key) {
    return key.of.dataset + key.content + scramble(uint64_t{key.of.timestep} * kLevels + key.finest);
  }

  TimestepKey of;
  Level finest = 1;
  Fingerprint content = 0;
  auto operator<=>(const RegionSetKey&) const = default;
};

// Who has which regions, as the holders have announced. It keeps one sorted list for each holder, so a holder's coming
// and going touches no other's. Only the sets that holders() has lately been asked about are indexed by
// region too. It belongs to one thread, but any may call holders().
class RegionMap {
  using SetNumber = uint32_t;
  using List = std::vector<uint64_t>;  // A set's number and a corner, in 32 bits each. Sorted.

 public:
  using Holders = boost::container::small_vector<HolderId, 128>;

  // One set's copies at one moment, absent holders' included. It may go to another thread.
  class SetSnapshot {
   public:
    // Corners and their holders, in order of holder. It searches every holder's list.
    std::vector<std::pair<BlockId, HolderId>> copies() const;

   private:
    friend class RegionMap;
    SetNumber number_ = 0;
    std::vector<std::shared_ptr<List>> lists_;
  };

  // The holder's next announcement is of all that it has, but for the buckets that it calls known. Until then holders()
  // leaves it out.
  void expect_everything(HolderId holder);
  // Quickest if each list is sorted.
  void announce(HolderId holder, std::span<const RegionKey> added, std::span<const RegionKey> removed,
                RegionBuckets known = {});
  RegionDigests digests(HolderId holder) const { return holder < digests_.size() ? digests_[holder] : RegionDigests(); }

  // For a later run on the same machine. There it only spares holders their announcements: none counts as heard.
  void save(std::ostream& to) const;
  // Into an empty map, which stays so if the bytes are damaged.
  void load(std::istream& from);

  // In the order in which they were first heard. A bundle has none if it has fewer bits than the key.
  Holders holders(const RegionKey& region);

  // For these, a holder keeps its regions until it has announced otherwise.
  bool has_heard(HolderId holder) const { return holder < is_heard_.size() && is_heard_[holder]; }
  std::vector<RegionSetKey> sets() const;
  size_t count_copies(const RegionSetKey& key) const;
  SetSnapshot snapshot(const RegionSetKey& key) const;

 private:
  struct Set {
    uint64_t digest_term_of(BlockId corner) const;

    RegionSetKey key;
    size_t copies = 0;
    uint64_t last_question = 0;
    boost::unordered_flat_map<BlockId, int8_t> bits;  // By bundle: the fewest that any copy was announced with.
    // By corner, and then by rank. Empty until it is asked for.
    boost::unordered_flat_map<BlockId, boost::container::small_vector<HolderId, 4>> index;
  };

  auto by_rank() const {
    return [this](HolderId a, HolderId b) { return ranks_[a] < ranks_[b]; };
  }
  void make_room_for(HolderId holder);
  List number_added(std::span<const RegionKey> regions);
  List number_removed(std::span<const RegionKey> regions) const;
  SetNumber number_of(const RegionSetKey& key);
  void make_room_to_index(const Set& wanted);
  void note_added(HolderId holder, uint64_t entry);
  void note_removed(HolderId holder, uint64_t entry);

  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();  // Held by all that changes it.
  std::vector<std::shared_ptr<List>> lists_;    // By holder. One that a snapshot shares is never changed.
  std::vector<uint8_t> is_heard_, is_current_;  // By holder.
  std::vector<uint32_t> ranks_;                 // By holder: how many had a list before it.
  std::vector<RegionDigests> digests_;  // By holder. Off if a bundle's copies differ in bits, which costs its bucket.
  uint32_t ranked_ = 0;
  uint64_t questions_ = 0;
  boost::unordered_flat_map<RegionSetKey, SetNumber> numbers_;  // Of the sets that have a copy.
  std::deque<Set> sets_;                                        // By number.
  std::vector<SetNumber> free_numbers_;
};

}  // namespace dlvr
