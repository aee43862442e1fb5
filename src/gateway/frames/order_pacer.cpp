#include "gateway/frames/order_pacer.h"

#include <algorithm>
#include <set>
#include <utility>

namespace dlvr {
namespace {

// So much is sent ahead, and a PNG that ends within it is not waited for.
constexpr Duration kAhead = std::chrono::milliseconds(30);
// Beside a PNG they get only the part of the link that no plan counts on.
constexpr int kSlowerBesidePng = 5;

}  // namespace

void OrderPacer::add(HolderId holder, Duration on_link, Send send) {
  held_.push_back({holder, on_link, std::move(send)});
  ++counts_[holder];
}

void OrderPacer::forget(HolderId holder) {
  std::erase_if(held_, [holder](const Held& held) { return held.holder == holder; });
  counts_.erase(holder);
}

void OrderPacer::release(Time pngs_sent_by, Time now) {
  std::set<HolderId> blocked;
  for (Held& held : std::exchange(held_, {})) {
    if (blocked.contains(held.holder) || (held.on_link >= kShortestPaced && sent_by_ > now + kAhead)) {
      blocked.insert(held.holder);
      held_.push_back(std::move(held));
      continue;
    }
    sent_by_ = std::max(sent_by_, now) + held.on_link * (pngs_sent_by > now + kAhead ? kSlowerBesidePng : 1);
    if (--counts_[held.holder] == 0) counts_.erase(held.holder);
    held.send();
  }
}

}  // namespace dlvr
