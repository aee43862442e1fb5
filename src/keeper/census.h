// What the catalog's records add up to for each holder. No I/O.
#pragma once

#include <map>
#include <span>

#include "catalog/ledger.h"

namespace dlvr {

struct Holding {
  uint64_t copies = 0;
  uint64_t bytes = 0;  // Counting every block as large as its dataset's largest.
};

std::map<HolderId, Holding> count_holdings(std::span<const Ledger> ledgers);

// The stored size of the largest block.
uint64_t block_bytes(const Geometry& geometry);

}  // namespace dlvr
