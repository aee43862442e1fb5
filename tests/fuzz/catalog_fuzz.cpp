// Reads what etcd might answer, and follows records with any content.
#include "base/fault.h"
#include "catalog/keys.h"
#include "catalog/replica.h"

namespace dlvr {
namespace {

template <class Work>
void allowing_faults(Work work) {
  try {
    work();
  } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }
}

void follow_any_records(const std::string& input) {
  constexpr DatasetId kId = 1;
  const Dataset known{"known", {.shape = {32, 16, 16}, .block = 16}, 2};
  Replica replica;
  replica.reset({{keys::kDatasets + "known", DatasetEntry{known, kId, 1}.encode(), 1}}, 1);
  const size_t split = std::min(input.find('\n'), input.size());
  Revision revision = 1;
  for (const std::string& prefix : {keys::kDirectory, keys::kDatasets, keys::kHolders, keys::kTokens, keys::kRecalls,
                                    keys::of(keys::kHomes, kId)}) {
    const KeyValue change{prefix + input.substr(0, split), input.substr(std::min(split + 1, input.size())), ++revision};
    allowing_faults([&] { replica.follow({change}); });
  }
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  google::protobuf::SetLogHandler(nullptr);
  const std::string input(data, data + size);
  allowing_faults([&] { etcd_json::read_answer(input); });
  allowing_faults([&] { etcd_json::txn_answer(input); });
  allowing_faults([&] { etcd_json::watch_answer(input); });
  allowing_faults([&] { etcd_json::grant_answer(input); });
  allowing_faults([&] { etcd_json::renew_answer(input); });
  allowing_faults([&] { etcd_json::status_answer(input); });
  follow_any_records(input);
  return 0;
}
