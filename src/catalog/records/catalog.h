#pragma once

#include <functional>
#include <optional>

#include "catalog/records/etcd.h"
#include "catalog/records/replica.h"
#include "common/base/boot_clock.h"
#include "common/net/concurrency.h"

namespace dlvr {

// Whether a replica has all that was acknowledged before the question. What one from memory lacks may well exist.
enum class [[nodiscard]] Freshness { current, from_memory };

// Keeps a Replica in step with etcd, and writes to etcd. What needs etcd throws an unavailable Fault while it is down.
// References into the replica last only until the caller next waits.
class Catalog {
 public:
  Catalog(asio::io_context& loop, Etcd& etcd);

  Etcd& etcd() { return etcd_; }
  const Replica& replica() const { return replica_; }
  const Directory& directory() const { return replica_.directory(); }

  // Whether the directory has been read.
  bool started() const { return replica_.revision() > 0; }
  // Whether the latest attempt to catch up worked.
  bool is_up() const { return up_; }
  // Whether that attempt found the catalog restored or founded again. Only a restart helps then.
  bool was_replaced() const { return trouble_ == Etcd::kRestored; }
  // The replica has everything that was acknowledged before this time.
  Time current_at() const { return current_at_; }
  BootTime current_at_boot_time() const { return current_at_boot_time_; }

  // See Replica::learn.
  void learn(const record::Revocation& revocation) { replica_.learn(revocation); }

  // Adds an observer of changes to the directory's datasets, holders, tokens and gateways.
  void on_edition(std::function<void()> observer) { observers_.push_back(std::move(observer)); }
  // Is notified of every change to the replica.
  Signal& changed() { return changed_; }

  // Returns once the replica has everything that was acknowledged before the call. Callers share the work.
  Async<> catch_up();
  // The same, but gives up if the catalog is down or slow. Throws only before started().
  Async<Freshness> try_catch_up(Duration patience = std::chrono::milliseconds(1500));
  // For a caller that would otherwise say that something does not exist. It gives up only once the catalog is down.
  Async<Freshness> catch_up_unless_down();

  // Returns once the replica has got as far as this revision of a live key.
  Async<> reach(Revision revision);

  // Each returns once that part of the replica is loaded.
  Async<> load(TimestepKey timestep);
  Async<> load(DatasetId dataset);
  Async<> load_all();
  // Reads this timestep and its dataset's later ones. They do not count as loaded for that.
  Async<> load_from(TimestepKey first);

  // Etcd::commit, which returns once the replica shows the change.
  Async<std::optional<Revision>> commit(Txn txn);

  // Changes datasets, holders, tokens or gateways, as if nobody else were. `plan` is called again after a race or a
  // lost answer, and adds nothing once the directory is as it wants it.
  Async<> edit(std::function<void(const Directory&, Txn&)> plan);

 private:
  Async<> follow();
  Async<> read_directory();
  Async<> probe();
  Async<> cross_check();
  Async<> require_same_history();
  Fault gone_back();
  Async<> load_in_background();
  Async<> load_pages(KeyRange keys);
  uint64_t request_probe();  // Gives its number.
  Async<bool> await_probe(Time deadline);
  void announce();

  Etcd& etcd_;
  Replica replica_;
  SingleFlight<TimestepKey> loading_;
  SingleFlight<DatasetId> loading_datasets_;
  std::vector<std::function<void()>> observers_;
  Signal changed_, probe_wanted_, probed_, edit_ended_;
  Revision announced_edition_ = -1;
  uint64_t resets_ = 0;
  uint64_t probes_wanted_ = 0, probes_begun_ = 0, probes_ended_ = 0;
  std::string trouble_;            // The reason why the latest probe failed.
  std::optional<Fault> bad_page_;  // What keeps the replica from loading, if waiting will not help.
  Time current_at_;
  BootTime current_at_boot_time_;
  Time pages_came_;
  Time last_progress_;  // Of the watch.
  bool up_ = true, editing_ = false, must_read_ = true;
  bool answers_ = true;  // As up_, but true again as soon as a member has answered a probe.
};

// Throws the Fault for a write that keeps losing races, past `deadline`. Otherwise pauses, longer at a later attempt.
Async<> back_off(int attempt, Time deadline);

}  // namespace dlvr
