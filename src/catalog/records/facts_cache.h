#pragma once

#include <deque>
#include <map>
#include <memory>

#include "catalog/records/catalog.h"
#include "catalog/records/summary_files.h"

namespace dlvr {

// The summaries of ready timesteps. It reads them ahead of need, into memory and onto the gateway's disk while they
// fit, so that frames do not wait for the catalog. It goes on from the timestep that was asked for last. Past the limit
// of memory, a timestep that is asked for pushes out the one that was used longest ago.
class FactsCache {
 public:
  using Facts = std::shared_ptr<const TimestepFacts>;

  struct Room {
    size_t memory_bytes = 0;
    std::filesystem::path folder;
    uint64_t disk_bytes = 0;
  };

  FactsCache(asio::io_context& loop, asio::thread_pool& workers, Catalog& catalog, const Room& room);

  // The block table must be complete. Does not wait if the timestep is in memory.
  Async<Facts> get(BlockTable block_table);

  // The same, for later. A failure is only logged.
  Async<> prefetch(BlockTable block_table);
  // Whether it would be read ahead, since it pushes out no other for good.
  bool has_room_for(const BlockTable& block_table) const;
  bool is_in_memory(const BlockTable& block_table) const { return entries_.contains(block_table.key()); }
  // The bytes that `get` would have to read from the catalog.
  size_t missing_bytes(const BlockTable& block_table) const;
  // How long that should take, by the quickest of the latest reads of about as many bytes or more. Zero without one.
  Duration time_to_read(size_t bytes) const;

  size_t count_in_memory() const { return entries_.size(); }
  size_t count_on_disk() const { return files_.size(); }

 private:
  struct Entry {
    size_t bytes() const;

    Facts facts;
    Time used;  // Zero if it was only read ahead.
  };

  struct Timing {
    size_t bytes = 0;
    Duration took;
  };

  // Where a search of the timesteps goes on. It begins anew at each one that is asked for.
  struct Search {
    TimestepKey asked, at;
    Time rested;  // A search that finds nothing has walked them all, and is not repeated before this.
  };

  Async<Facts> load(BlockTable block_table);
  Async<std::vector<Summary>> read(BlockTable block_table);
  Async<std::vector<Summary>> read_catalog(BlockTable block_table);
  Async<> read_ahead();
  Async<> keep_files();
  const BlockTable* next_where(Search& search, const std::function<bool(const BlockTable&)>& is_due) const;
  bool is_coming(const TimestepKey& key) const;
  size_t free_bytes() const;
  void make_room(size_t bytes);

  asio::thread_pool& workers_;
  Catalog& catalog_;
  size_t limit_bytes_;
  SummaryFiles files_;
  std::map<TimestepKey, Entry> entries_;
  SingleFlight<TimestepKey> reading_;
  std::deque<Timing> timings_;
  TimestepKey asked_last_;
  Time trimmed_;
  Signal chores_changed_;  // Those of keep_files().
};

}  // namespace dlvr
