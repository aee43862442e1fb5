#include "gateway/cluster/region_memory.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "common/volume/region_map.h"

namespace dlvr {

void remember_regions(Node& node) {
  const std::filesystem::path file = node.config().data_dir / "regions-1";
  std::ifstream from(file, std::ios::binary);
  node.fleet().regions()->load(from);
  node.on_stop([file, regions = node.fleet().regions()] {
    std::ofstream to(file, std::ios::binary);
    regions->save(to);
    if (!to.flush()) spdlog::warn("could not write {}, so the next start will take longer", file.string());
  });
}

}  // namespace dlvr
