#pragma once

#include <map>
#include <memory>
#include <vector>

#include "catalog/records/catalog.h"

namespace dlvr {

// Writes changes to blocks into the catalog. Those that arrive during one transaction share the next.
class BlockWriter {
 public:
  BlockWriter(asio::io_context& loop, Catalog& catalog) : loop_(loop), catalog_(catalog) {}

  // Gives an outcome for each change, once the replica shows it. Throws a not_found Fault if the dataset has been
  // deleted. After any Fault, each of the changes may or may not have been made.
  Async<std::vector<ChangeOutcome>> write(DatasetPtr dataset, uint32_t timestep, std::vector<BlockChange> changes);

 private:
  struct Request {
    std::vector<BlockChange> changes;
    std::vector<ChangeOutcome> outcomes;
    size_t unsettled = 0;
    std::exception_ptr failure;
    Signal settled;
  };
  struct Item {
    std::shared_ptr<Request> request;
    size_t index;
    const BlockChange& change() const { return request->changes[index]; }
  };
  using Pages = std::map<uint32_t, std::vector<Item>>;  // By page number.

  static bool saves(const std::vector<Item>& items);
  Async<> flush(DatasetPtr dataset, TimestepKey timestep);
  Async<> write_some(const DatasetEntry& dataset, TimestepKey timestep, Pages& waiting);
  Async<bool> try_write(const DatasetEntry& dataset, TimestepKey timestep, const Pages& pages);

  asio::io_context& loop_;
  Catalog& catalog_;
  std::map<TimestepKey, Pages> waiting_;  // Has an entry while that timestep's flush() runs.
};

Fault no_such_dataset(const std::string& name);

}  // namespace dlvr
