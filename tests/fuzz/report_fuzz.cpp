// Takes the input for each message in which a holder tells a gateway of its work.
#include "allowing_faults.h"
#include "common/base/check.h"
#include "common/protocol/report_wire.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  google::protobuf::SetLogHandler(nullptr);
  const std::span input(data, size);
  with_message<wire::Report>(input, [](const wire::Report& report) { from_wire(report); });
  with_message<wire::Bricks>(input, [](const wire::Bricks& change) {
    BrickLists lists;
    for (int n = 0; n < 2; ++n) lists.apply(change);
    DLVR_CHECK(std::ranges::is_sorted(lists.bricks()->warm) && std::ranges::is_sorted(lists.bricks()->coming));
  });
  return 0;
}
