// Keeps the marks on copies whose upload has ended before any commit. See
// journal/bugs/refused-upload-saved-on-one-copy.md.
#pragma once

#include <map>
#include <set>

#include "common/net/connection.h"
#include "holder/store/set_aside.h"
#include "holder/store/workers.h"

namespace dlvr {

// A gateway marks its own uploads. A loader may not, so its new copies are marked when its connection closes.
// For the loop's thread only.
class Withdrawals {
 public:
  Withdrawals(asio::io_context& loop, StorageWorkers& workers, SetAsideMarks& marks)
      : loop_(loop), workers_(workers), marks_(marks) {}

  // Before they are stored.
  void expect(const ConnectionPtr& loader, const wire::BlockSet& blocks);

  // These may be about to go on record, so none may have the mark, or get it.
  Async<> reinstate(const wire::BlockSet& blocks);

 private:
  Async<> withdraw(ConnectionPtr loader);
  Async<> apply(wire::SetAside request);

  asio::io_context& loop_;
  StorageWorkers& workers_;
  SetAsideMarks& marks_;
  std::set<ConnectionPtr> loaders_;
  std::map<BlockKey, const Connection*> unconfirmed_;  // By whom each was put. Null while it is being marked.
};

}  // namespace dlvr
