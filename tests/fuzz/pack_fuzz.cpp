// Starts a store on a pack with any content, reads what it lists, and drops it.
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/check.h"
#include "store/faulty_disk.h"
#include "store/store.h"

namespace dlvr {
namespace {

// The fuzzer could not guess a table's checksum.
void mend_checksum(std::span<std::byte> pack) {
  const auto size = table_size(pack);
  if (!size || *size > pack.size()) return;
  const auto table = pack.first(*size);
  const uint64_t sum = checksum(table.subspan(sizeof sum));
  std::memcpy(table.data(), &sum, sizeof sum);
  constexpr size_t kAfterVersion = 16;  // Either version is read, but the kind of item decides which is written.
  if (const auto decoded = decode_table(table)) {
    const std::vector<std::byte> again = encode(*decoded);
    DLVR_CHECK(std::ranges::equal(std::span(again).subspan(kAfterVersion), table.subspan(kAfterVersion)));
  }
}

void start_store_on(std::span<const std::byte> input) {
  const auto disk = std::make_shared<FaultyDisk>();
  std::vector<std::byte> pack(input.begin(), input.end());
  mend_checksum(pack);
  disk->open("1.blocks", OpenMode::create)->write(0, pack);
  Store store(disk, 0);
  std::vector<ItemKey> keys;
  std::ranges::copy(store.blocks(), std::back_inserter(keys));
  std::ranges::copy(store.regions(), std::back_inserter(keys));
  std::string bytes;
  if (!keys.empty()) store.append(keys.back(), kCoarsest, kCoarsest, bytes);
  store.drop(keys);
  DLVR_CHECK(store.usage().block_bytes == 0 && store.usage().region_bytes == 0 && disk->names.size() == 1);
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  dlvr::table_in_name({reinterpret_cast<const char*>(data), size});
  dlvr::start_store_on(std::as_bytes(std::span(data, size)));
  return 0;
}
