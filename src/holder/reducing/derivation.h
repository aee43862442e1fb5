// Works out the blocks of a wire::DeriveBlocks in stages, so that only one stage's inputs are in memory.
#pragma once

#include "holder/reducing/derivation_inputs.h"
#include "image/packing/block_packer.h"

namespace dlvr {

class Derivation {
 public:
  // Throws a Fault if the order is malformed.
  static std::unique_ptr<Derivation> of(const wire::DeriveBlocks& order, DerivationInputs& inputs);
  virtual ~Derivation() = default;

  virtual size_t memory_bytes() const = 0;
  virtual std::vector<DerivationStage> stages(size_t room_bytes) const = 0;
  // Once the inputs have fetched the stage. The result is worthless if they find more of their copies unreadable.
  virtual void work_out(const DerivationStage& stage, const Pace& pace) = 0;
  // After the last stage.
  virtual void add_blocks_to(BlockBatch& batch, const Pace& pace) = 0;
};

}  // namespace dlvr
