// Takes the input for each of the calls that a holder answers from its own disk.
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/fault.h"
#include "store/faulty_disk.h"
#include "store/sample_blocks.h"

namespace dlvr {
namespace {

template <class Request, class Answer>
void call(std::span<const uint8_t> input, Answer answer) {
  Request request;
  try {
    if (request.ParseFromArray(input.data(), static_cast<int>(input.size()))) answer(request);
  } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }
}

void answer_every_call(std::span<const uint8_t> input) {
  static const SampleBatch kBatch({0});
  const auto voxels = std::as_bytes(std::span(kBatch.voxels));
  const Pace pace = [] {};
  const auto disk = std::make_shared<FaultyDisk>();
  Store store(disk, 0);
  kBatch.put_in(store);
  // The fuzzer could not guess a put's checksums, so there the input says which bits of a good one to flip.
  const std::string good = kBatch.message.SerializeAsString();
  std::vector<uint8_t> put(good.begin(), good.end());
  for (size_t n = 0; n < std::min(put.size(), input.size()); ++n) put[n] ^= input[n];
  call<wire::PutBlocks>(put, [&](const auto& request) { put_blocks(store, request, voxels, pace); });
  call<wire::ConfirmBlocks>(input, [&](const auto& request) { confirm_blocks(store, request); });
  call<wire::ReadBlocks>(input, [&](const auto& request) { read_blocks(store, request, pace); });
  call<wire::ReadRegion>(input, [&](const auto& request) { read_region(store, request); });
  call<wire::TakeInventory>(input, [&](const auto& request) { take_inventory(store, request); });
  DLVR_CHECK(store.verify(kBatch.keys[0], pace));
  call<wire::DropData>(input, [&](const auto& request) { drop_data(store, request); });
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
