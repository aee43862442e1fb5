// Reads what etcd might answer or log, and follows records with any content.
#include <sstream>

#include "allowing_faults.h"
#include "catalog/member/wal.h"
#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"
#include "catalog/records/replica.h"
#include "common/base/check.h"
#include "flipped.h"

namespace dlvr {
namespace {

// Only the very key and value that were written pass as intact.
void check_checksums(const std::string& input) {
  std::string value = input;
  remove_checksum(value);
  DLVR_CHECK((value == input) == (integrity_of("key", input) == Integrity::unchecked));
  value = input;
  append_checksum("key", value);
  DLVR_CHECK(integrity_of("key", value) == Integrity::intact && integrity_of("kez", value) == Integrity::damaged);
  const std::vector<uint8_t> bytes = flipped(value, {reinterpret_cast<const uint8_t*>(input.data()), input.size()});
  const std::string damaged(bytes.begin(), bytes.end());
  DLVR_CHECK(damaged == value || integrity_of("key", damaged) != Integrity::intact);
  remove_checksum(value);
  DLVR_CHECK(value == input);
}

void follow_any_records(const std::string& input) {
  constexpr DatasetId kId = 1;
  const Dataset known{"known", {.shape = {32, 16, 16}, .block = 16}, 2};
  Replica replica;
  replica.reset({{keys::kDatasets + "known", DatasetEntry{known, kId, 1}.encode(), 1}}, 1);
  const size_t split = std::min(input.find('\n'), input.size());
  Revision revision = 1;
  for (const std::string& prefix : {keys::kDirectory, keys::kDatasets, keys::kHolders, keys::kTokens,
                                    keys::kRevocations, keys::of(keys::kReplicas, kId)}) {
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
  check_checksums(input);
  std::istringstream log(input);
  log_end_after({}, log);
  return 0;
}
