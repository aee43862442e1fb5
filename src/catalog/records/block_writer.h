#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "catalog/records/catalog.h"

namespace dlvr {

// The most that joint changes may span. Every member keeps the last 7,000 transactions in memory.
constexpr size_t kPagesOfSummariesPerTxn = 16;

// How the owner of changes keeps up with what happens while they wait. Each may be empty, and must own what it
// captures.
struct WriteHooks {
  // A fence has overtaken them. Gives the round in which all their new replicas have confirmed them again, or 0.
  std::function<Async<uint64_t>()> confirm_again;
  // Throws a Fault if they must no longer be made.
  std::function<void()> require_wanted;
  // Follows that at once, if some go into the next transaction.
  std::function<void()> on_commit;
};

// Writes changes to blocks into the catalog. Those that arrive during one transaction share the next.
class BlockWriter {
 public:
  BlockWriter(asio::io_context& loop, Catalog& catalog) : loop_(loop), catalog_(catalog) {}

  // Gives an outcome for each change, once the replica shows it. Throws a not_found Fault if the dataset has been
  // deleted. After any Fault, each of the changes may or may not have been made. Either all are joint, or none.
  Async<std::vector<ChangeOutcome>> write(DatasetPtr dataset, uint32_t timestep, std::vector<BlockChange> changes,
                                          WriteHooks hooks);
  Async<std::vector<ChangeOutcome>> write(DatasetPtr dataset, uint32_t timestep, std::vector<BlockChange> changes) {
    return write(std::move(dataset), timestep, std::move(changes), {});
  }

 private:
  struct Request {
    std::vector<BlockChange> changes;
    std::vector<ChangeOutcome> outcomes;
    WriteHooks hooks;
    size_t unsettled = 0;
    std::exception_ptr failure;
    Signal settled;
  };
  struct Item {
    std::shared_ptr<Request> request;
    size_t index;
    const BlockChange& change() const { return request->changes[index]; }
  };
  // By the numbers of the pages that must be written together. Each request's items lie side by side.
  using Pages = std::map<std::set<uint32_t>, std::vector<Item>>;
  struct Draft;
  using Records = std::map<std::string, KeyValue>;
  using Drafts = std::map<uint32_t, Draft>;

  static bool saves(const std::vector<Item>& items);
  static std::map<uint32_t, bool> needs_summaries(const Pages& pages);
  static void apply_request(std::span<const Item> items, const record::Fence& fence, bool is_closed, Drafts& drafts);
  Async<> confirm_fenced(const Pages& pages, const record::Fence& fence, Revision raised_at, Duration patience);
  Async<> flush(DatasetPtr dataset, TimestepKey timestep);
  Async<> write_some(const DatasetEntry& dataset, TimestepKey timestep, Pages& waiting);
  Async<bool> try_write(const DatasetEntry& dataset, TimestepKey timestep, const Pages& pages);
  Async<bool> try_commit(const DatasetEntry& dataset, TimestepKey timestep, const Pages& pages, Records found,
                         Duration patience);

  asio::io_context& loop_;
  Catalog& catalog_;
  std::map<TimestepKey, Pages> waiting_;  // Has an entry while that timestep's flush() runs.
};

Fault no_such_dataset(const std::string& name);

}  // namespace dlvr
