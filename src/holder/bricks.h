#pragma once

#include "holder/spare_buffers.h"
#include "queue/fetcher.h"
#include "render/caster.h"
#include "store/store.h"

namespace dlvr {

// Reads bricks from the store, and takes off the shelf what the store drops. Thread-safe.
class BrickReader {
 public:
  BrickReader(Store& store, Shelf& shelf);

  // Reads the small bricks that are not on the shelf. Throws a Fault if a copy is absent or damaged.
  Scene scene_for(const Job& job);

  // Fills in the step's outcome, but not its timing.
  void read(ReadStep& step);

 private:
  Store& store_;
  Shelf& shelf_;
  const std::shared_ptr<SpareBuffers> spares_;  // Bricks may outlive the reader.
};

}  // namespace dlvr
