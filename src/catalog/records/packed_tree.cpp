#include "catalog/records/packed_tree.h"

#include <list>
#include <map>
#include <mutex>

namespace dlvr {
namespace {

class UnpackedTrees {
 public:
  using Bits = std::shared_ptr<const std::string>;

  BlockTree get(const PackedTree& packed, const Bits& bits) {
    std::unique_lock lock(mutex_);
    if (const BlockTree* known = find(packed, bits)) return *known;
    lock.unlock();
    BlockTree tree = BlockTree::unpack(packed.geometry(), *bits);
    lock.lock();
    if (const BlockTree* known = find(packed, bits)) return *known;
    latest_.push_front({tree, bits, by_digest_.emplace(packed.digest(), latest_.end())});
    latest_.front().place->second = latest_.begin();
    for (leaves_ += weight_of(tree); leaves_ > PackedTree::kMostUnpackedLeaves; latest_.pop_back()) {
      leaves_ -= weight_of(latest_.back().tree);
      by_digest_.erase(latest_.back().place);
    }
    return tree;
  }

 private:
  struct Entry;
  using ByDigest = std::multimap<uint64_t, std::list<Entry>::iterator>;
  struct Entry {
    BlockTree tree;
    Bits bits;  // That it was last asked for by, which need not be compared again.
    ByDigest::iterator place;
  };

  // In leaves. A thin mesh has a branch, of 32 bytes, for each leaf or more.
  static size_t weight_of(const BlockTree& tree) {
    constexpr size_t kAroundATree = 32;
    const size_t branches = 8 * tree.packed().size() - tree.leaf_count();
    return kAroundATree + std::max<size_t>(tree.leaf_count(), tree.leaf_count() / 2 + 2 * branches);
  }

  const BlockTree* find(const PackedTree& packed, const Bits& bits) {
    for (auto [at, end] = by_digest_.equal_range(packed.digest()); at != end; ++at) {
      Entry& entry = *at->second;
      if (entry.bits != bits && !packed.is(entry.tree)) continue;
      entry.bits = bits;
      latest_.splice(latest_.begin(), latest_, at->second);
      return &entry.tree;
    }
    return nullptr;
  }

  std::mutex mutex_;
  std::list<Entry> latest_;  // The latest first.
  ByDigest by_digest_;
  size_t leaves_ = 0;
};

}  // namespace

PackedTree::PackedTree(const BlockTree& tree)
    : geometry_(tree.geometry()),
      bits_(tree.is_uniform() ? nullptr : std::make_shared<const std::string>(tree.packed())),
      digest_(tree.digest()),
      leaf_count_(tree.leaf_count()),
      finest_tier_(tree.finest_tier()) {}

BlockTree PackedTree::unpacked() const {
  static UnpackedTrees trees;
  return bits_ ? trees.get(*this, bits_) : BlockTree(geometry_);
}

}  // namespace dlvr
