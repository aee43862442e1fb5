#pragma once

#include <map>
#include <memory>

#include "gateway/cluster/context.h"

namespace dlvr {

// Where a timestep's new blocks should go.
struct Layout {
  // With the cube's saved blocks, if it has any.
  Replicas wished_replicas(const BlockTable& block_table, const Cubes& cubes, CubeId cube) const;

  std::vector<Replicas> triples;
};

// The first upload to a timestep fixes its layout in the catalog, so that gateways agree on it although each has
// measured other speeds.
class Layouts {
 public:
  explicit Layouts(Context& context) : context_(context) {}

  Async<std::shared_ptr<const Layout>> get(DatasetPtr dataset, uint32_t timestep);

 private:
  Async<Layout> read_or_create(DatasetPtr dataset, TimestepKey key);
  Async<Layout> create(DatasetPtr dataset, TimestepKey key, Layout previous);

  Context& context_;
  std::map<TimestepKey, std::shared_ptr<const Layout>> known_;
  SingleFlight<TimestepKey> fetching_;
};

}  // namespace dlvr
