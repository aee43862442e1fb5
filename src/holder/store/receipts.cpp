#include "holder/store/receipts.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <vector>

#include "common/base/fault.h"
#include "common/protocol/copy.h"

namespace dlvr {
namespace {

struct Receipt {
  uint32_t timestep = 0;
  BlockId block = 0;
  Fingerprint fingerprint = 0;
  uint64_t is_repeat = 0;
  uint64_t sum = 0;

  uint64_t right_sum() const { return checksum(std::as_bytes(std::span(this, 1)).first(offsetof(Receipt, sum))); }
  BlockKey key(DatasetId dataset) const { return {{dataset, timestep}, block, fingerprint}; }
};
static_assert(sizeof(Receipt) == 32);

constexpr uint64_t kReceiptsForEachRead = 32 << 10;

std::string name_of(DatasetId dataset) { return fmt::format("{:016x}{}", dataset, Receipts::kSuffix); }

std::vector<Receipt> receipts_in(Disk& disk, DatasetId dataset) {
  try {
    const auto file = disk.open(name_of(dataset), OpenMode::read);
    std::vector<Receipt> receipts;
    for (uint64_t at = 0, count = file->size() / sizeof(Receipt); at < count; at += kReceiptsForEachRead) {
      std::vector<Receipt> piece(std::min(kReceiptsForEachRead, count - at));
      if (!file->read(at * sizeof(Receipt), std::as_writable_bytes(std::span(piece)))) break;
      std::erase_if(piece, [](const Receipt& receipt) { return receipt.sum != receipt.right_sum(); });
      if (piece.empty()) break;  // The file's size may be damaged.
      receipts.insert(receipts.end(), piece.begin(), piece.end());
    }
    return receipts;
  } catch (const std::system_error&) {
    return {};
  }
}

// It overwrites the part of a receipt that a crash has left at the end.
void append(Disk& disk, DatasetId dataset, std::span<const Receipt> receipts) {
  std::unique_ptr<File> file;
  try {
    file = disk.open(name_of(dataset), OpenMode::update);
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) throw;
    file = disk.open(name_of(dataset), OpenMode::create);
  }
  const uint64_t count = file->size() / sizeof(Receipt);
  if (count == 0) disk.sync_names();
  file->write(count * sizeof(Receipt), std::as_bytes(receipts));
  file->sync();
}

}  // namespace

Receipts::Receipts(Disk& disk) : disk_(disk) {
  for (const std::string& name : disk.list()) {
    if (!name.ends_with(kSuffix)) continue;
    DatasetId dataset = 0;
    std::from_chars(name.data(), name.data() + name.size(), dataset, 16);
    datasets_.insert(dataset);
  }
}

void Receipts::keep(const wire::KeepReceipts& request) {
  const std::lock_guard lock(mutex_);
  std::map<DatasetId, std::vector<Receipt>> by_dataset;
  for (const bool is_repeat : {false, true}) {
    for (const BlockKey& key : from_wire(is_repeat ? request.again() : request.first())) {
      Receipt receipt{key.of.timestep, key.block, key.fingerprint, is_repeat};
      receipt.sum = receipt.right_sum();
      by_dataset[key.of.dataset].push_back(receipt);
      datasets_.insert(key.of.dataset);
    }
  }
  try {
    for (const auto& [dataset, receipts] : by_dataset) append(disk_, dataset, receipts);
  } catch (const std::system_error& error) {
    throw Fault(FaultKind::unavailable, "disk_failed", std::string("the holder's disk failed: ") + error.what());
  }
}

wire::ReceiptsKept Receipts::read(const TimestepKey& timestep) const {
  wire::ReceiptsKept kept;
  for (const Receipt& receipt : receipts_in(disk_, timestep.dataset)) {
    if (receipt.timestep == timestep.timestep) add_key(*kept.mutable_blocks(), receipt.key(timestep.dataset));
  }
  return kept;
}

wire::ReceiptsKept Receipts::read_if(const std::function<bool(const BlockKey&)>& is_wanted) const {
  std::unique_lock lock(mutex_);
  const std::set<DatasetId> datasets = datasets_;
  lock.unlock();
  wire::ReceiptsKept kept;
  for (const DatasetId dataset : datasets) {
    for (const Receipt& receipt : receipts_in(disk_, dataset)) {
      if (is_wanted(receipt.key(dataset))) add_key(*kept.mutable_blocks(), receipt.key(dataset));
    }
  }
  return kept;
}

void Receipts::complete(const wire::NotedDatasets& noted) {
  const std::lock_guard lock(mutex_);
  for (const DatasetId dataset : noted.deleted()) {
    try {
      if (datasets_.erase(dataset) > 0) disk_.remove(name_of(dataset));
    } catch (const std::system_error& error) {
      spdlog::warn("could not clear away {}", error.what());
    }
  }
}

}  // namespace dlvr
