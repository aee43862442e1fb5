#pragma once

#include "common/net/concurrency.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// Gives what `read` gets from the first of these holders that answers. The next one is asked once the last has failed,
// or has sent nothing of its answer for `patience`: on a narrow link a second copy would only slow the first. That
// holds only for as long as the gateway's own link explains the wait for so many `bytes`.
template <class Result>
Async<Result> hedged_read(Context& context, Replicas holders, size_t bytes, Duration patience,
                          std::function<Async<Result>(HolderId)> read) {
  struct Watch {
    ConnectionPtr connection;
    uint32_t last_call = 0;
    Time moved, overdue;
  };
  // Its answer may wait behind those to earlier calls, and a few later ones. If more pass it, it is stuck.
  static constexpr uint32_t kMostOvertakers = 16;
  const auto watches = std::make_shared<std::array<Watch, kCopies>>();
  const auto moved = [watches](size_t attempt) {
    Watch& watch = (*watches)[attempt];
    if (watch.connection) watch.moved = std::max(watch.moved, watch.connection->bulk_reply_heard(watch.last_call));
    return std::min(watch.moved, watch.overdue);
  };
  const Duration explained = from_seconds(2.0 * bytes / context.link_bytes_per_s());
  return first_success<Result>({kCopies, patience, Time::max(), moved}, [=, &context](size_t n) {
    if (const FleetMember* member = context.node.fleet().find(holders[n]); member && member->connection)
      (*watches)[n] = {
          member->connection, member->connection->calls_made() + kMostOvertakers, {}, Clock::now() + explained};
    return read(holders[n]);
  });
}

}  // namespace dlvr
