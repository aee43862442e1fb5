#include "common/protocol/tree_wire.h"

#include <list>
#include <mutex>

namespace dlvr {
namespace {

class RecentTrees {
 public:
  BlockTree get(const Geometry& geometry, const std::string& splits) {
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find_if(
        trees_, [&](const BlockTree& tree) { return tree.geometry() == geometry && tree.packed() == splits; });
    if (found != trees_.end()) {
      trees_.splice(trees_.begin(), trees_, found);
      return trees_.front();
    }
    lock.unlock();
    BlockTree tree = BlockTree::unpack(geometry, splits);
    lock.lock();
    trees_.push_front(tree);
    if (trees_.size() > kKept) trees_.pop_back();
    return tree;
  }

 private:
  static constexpr size_t kKept = 8;  // The largest has 5.4 MB.

  std::mutex mutex_;
  std::list<BlockTree> trees_;  // The latest first.
};

}  // namespace

wire::Geometry to_wire(const BlockTree& tree) {
  wire::Geometry message = to_wire(tree.geometry());
  message.set_splits(std::string(tree.packed()));
  return message;
}

BlockTree tree_from_wire(const wire::Geometry& message) {
  if (message.splits().empty()) return from_wire(message);
  static RecentTrees recent;
  wire::Geometry unsplit = message;
  unsplit.clear_splits();
  return recent.get(from_wire(unsplit), message.splits());
}

wire::TreeKey to_wire(const TreeKey& key) {
  wire::TreeKey message;
  *message.mutable_of() = to_wire(key.of);
  message.set_digest(key.digest);
  return message;
}

TreeKey from_wire(const wire::TreeKey& message) { return {from_wire(message.of()), message.digest()}; }

}  // namespace dlvr
