// A new transfer function goes to each holder on a connection of its own. Together those would leave a PNG only a small
// part of a narrow link, so they leave in turn. It does no I/O and reads no clock.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace dlvr {

class OrderPacer {
 public:
  using Send = std::function<void()>;

  // Whether a message that needs so long on the link has to be added, and not sent. A holder's keep their order.
  bool holds(HolderId holder, Duration on_link) const { return on_link >= kShortestPaced || counts_.contains(holder); }
  void add(HolderId holder, Duration on_link, Send send);
  void forget(HolderId holder);

  // Sends those whose turn has come. `pngs_sent_by` is when the link will have carried the PNGs that have left.
  void release(Time pngs_sent_by, Time now);

 private:
  static constexpr Duration kShortestPaced = std::chrono::milliseconds(2);

  struct Held {
    HolderId holder = 0;
    Duration on_link{};
    Send send;
  };

  std::deque<Held> held_;
  std::map<HolderId, int> counts_;
  Time sent_by_;
};

}  // namespace dlvr
