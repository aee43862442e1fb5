// Takes the input for each of the calls that a holder answers from its own disk.
#include <spdlog/spdlog.h>

#include "allowing_faults.h"
#include "common/base/check.h"
#include "flipped.h"
#include "holder/store/faulty_disk.h"
#include "holder/store/sample_blocks.h"

namespace dlvr {
namespace {

void answer_every_call(std::span<const uint8_t> input) {
  static const SampleBatch kBatch({0});
  const auto voxels = std::as_bytes(std::span(kBatch.voxels));
  const Pace pace = [] {};
  const auto disk = std::make_shared<FaultyDisk>();
  Store store(disk, 0);
  kBatch.put_in(store);
  const std::vector<uint8_t> put = flipped(kBatch.message.SerializeAsString(), input);
  with_message<wire::PutBlocks>(put, [&](const auto& request) { put_blocks(store, request, voxels, pace); });
  with_message<wire::ConfirmBlocks>(input, [&](const auto& request) { confirm_blocks(store, request); });
  with_message<wire::ReadBlocks>(input, [&](const auto& request) { read_blocks(store, request, pace); });
  with_message<wire::ReadRegion>(input, [&](const auto& request) { read_region(store, request); });
  with_message<wire::TakeInventory>(input, [&](const auto& request) { take_inventory(store, request); });
  DLVR_CHECK(store.verify(kBatch.keys[0], pace));
  with_message<wire::DropData>(input, [&](const auto& request) { drop_data(store, request); });
  DLVR_CHECK(Store(disk, 0).blocks() == store.blocks());
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  dlvr::answer_every_call({data, size});
  return 0;
}
