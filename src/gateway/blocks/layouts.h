#pragma once

#include <map>
#include <memory>

#include "gateway/cluster/context.h"

namespace dlvr {

// Where a timestep's new blocks should go.
struct Layout {
  // With the cube's saved blocks, if it has any, or else with the lead's.
  Replicas preferred_replicas(const BlockTable& block_table, const Cubes& cubes, CubeId cube) const;

  std::shared_ptr<const std::vector<Replicas>> triples;
  std::optional<BlockTable> lead;  // See catalog/records/families.h.
};

// The first upload to a timestep fixes its layout in the catalog, so that gateways agree on it although each has
// measured other speeds. A dataset takes the layout that another of its family has for that timestep.
class Layouts {
 public:
  explicit Layouts(Context& context) : context_(context) {}

  Async<std::shared_ptr<const Layout>> get(DatasetPtr dataset, uint32_t timestep);

 private:
  using Triples = std::vector<Replicas>;

  Async<Triples> read_or_create(DatasetPtr dataset, TimestepKey key);
  Async<Triples> create(DatasetPtr dataset, TimestepKey key, Triples previous);

  Context& context_;
  std::map<TimestepKey, std::shared_ptr<const Triples>> known_;
  SingleFlight<TimestepKey> fetching_;
};

}  // namespace dlvr
