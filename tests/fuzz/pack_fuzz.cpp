// Starts a store on a pack, a listing and a note with any content, reads what it lists, and drops it.
#include <spdlog/spdlog.h>

#include <cstring>

#include "common/base/check.h"
#include "flipped.h"
#include "holder/store/faulty_disk.h"
#include "holder/store/listing.h"
#include "holder/store/note_file.h"
#include "holder/store/sample_blocks.h"
#include "holder/store/store.h"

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

bool flags_damage(std::span<const std::byte> pack) {
  const PackTable table = decode_table(pack.first(table_size(pack).value())).value();
  return std::ranges::any_of(pack.subspan(table.flags_offset(), table.items.size()),
                             [](std::byte flag) { return flag != std::byte{0} && flag != std::byte{255}; });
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
  DLVR_CHECK(store.usage().block_bytes == 0 && store.usage().region_bytes == 0);
  // Only damage stays on disk.
  DLVR_CHECK(disk->names.size() == 1 || store.usage().damaged_copies > 0 || flags_damage(pack));
}

// As the present release writes it, with coded tiles.
FaultyDisk::Bytes tiled_pack() {
  const auto disk = std::make_shared<FaultyDisk>();
  Store store(disk, 0);
  SampleBatch({34, 35}).put_in(store);
  return std::ranges::find_if(disk->names, [](const auto& file) { return is_pack_name(file.first); })->second->seen;
}

void read_small_files(std::span<const std::byte> input) {
  FaultyDisk disk;
  disk.open("note", OpenMode::create)->write(0, input);
  wire::BlockSet note;
  if (read_note(disk, "note", note)) return;
  // A listing of one entry, whose checksums are right.
  std::vector<std::byte> entry(input.begin(), input.end());
  mend_checksum(entry);
  const std::array<uint64_t, 2> head{checksum(entry, 0), uint64_t{entry.size()} << 32};
  const auto listing = disk.open("listing", OpenMode::create);
  listing->write(0, std::as_bytes(std::span(head)));
  listing->write(sizeof head, entry);
  read_listing(*listing);
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  dlvr::table_in_name({reinterpret_cast<const char*>(data), size});
  dlvr::start_store_on(std::as_bytes(std::span(data, size)));
  dlvr::read_small_files(std::as_bytes(std::span(data, size)));
  static const dlvr::FaultyDisk::Bytes kTiledPack = dlvr::tiled_pack();
  const std::vector<uint8_t> pack = dlvr::flipped(kTiledPack, {data, size});
  dlvr::start_store_on(std::as_bytes(std::span(pack)));
  return 0;
}
