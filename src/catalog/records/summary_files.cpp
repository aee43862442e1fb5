#include "catalog/records/summary_files.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "common/base/hash.h"
#include "common/base/text_file.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRestAfterFailure = std::chrono::minutes(1);
constexpr uint64_t kDiskBlockBytes = 4096;

struct Header {
  uint64_t dataset = 0, timestep = 0;
  uint64_t seal = 0;
  uint64_t checksum = 0;  // Of the summaries that follow, with the seal as its seed.
};

uint64_t bytes_on_disk(uint64_t size) { return (size + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes; }
uint64_t bytes_for(const auto& tree) { return bytes_on_disk(sizeof(Header) + tree.leaf_count() * sizeof(Summary)); }

Header read_header(std::istream& file) {
  Header header;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

}  // namespace

SummaryFiles::SummaryFiles(fs::path folder, uint64_t limit_bytes, const Directory& directory)
    : folder_(std::move(folder)), limit_bytes_(limit_bytes), directory_(directory) {}

// A recovery makes summaries afresh, perhaps with another release, and all gateways must score alike.
uint64_t SummaryFiles::seal_of(const TimestepKey& key, Fingerprint content) const {
  const std::array<uint64_t, 3> blocks = {key.dataset, key.timestep, content};
  return checksum(std::as_bytes(std::span(directory_.identity)), checksum(std::as_bytes(std::span(blocks))));
}

fs::path SummaryFiles::path_of(const TimestepKey& key) const {
  return folder_ / fmt::format("{:016x}-{:06}", key.dataset, key.timestep);
}

bool SummaryFiles::has(const BlockTable& block_table) const {
  const auto file = files_.find(block_table.key());
  return file != files_.end() && file->second.seal == seal_of(block_table.key(), block_table.content());
}

bool SummaryFiles::has_room_for(const BlockTable& block_table) const {
  const auto old = files_.find(block_table.key());
  const uint64_t after =
      used_bytes_ + bytes_for(block_table.packed_tree()) - (old == files_.end() ? 0 : old->second.bytes);
  return after <= std::min(limit_bytes_, (used_bytes_ + free_bytes_) / 4) && Clock::now() >= resting_until_;
}

Async<std::vector<Summary>> SummaryFiles::read(BlockTable block_table) {
  const fs::path path = path_of(block_table.key());
  const uint64_t seal = seal_of(block_table.key(), block_table.content());
  const auto load = [&] {
    std::vector<Summary> summaries(block_table.block_count());
    std::ifstream file(path, std::ios::binary);
    const Header header = read_header(file);
    file.read(reinterpret_cast<char*>(summaries.data()), summaries.size() * sizeof(Summary));
    if (!file || header.checksum != checksum(std::as_bytes(std::span(summaries)), seal)) summaries.clear();
    return summaries;
  };
  std::vector<Summary> summaries = co_await run_on(threads_, load);
  if (!summaries.empty()) co_return summaries;
  if (const auto file = files_.find(block_table.key()); file != files_.end()) file->second.seal = 0;
  throw Fault(FaultKind::unavailable, "damaged", path.string() + " is gone or damaged");
}

Async<bool> SummaryFiles::change(std::function<void()> work) {
  const auto work_and_measure = [&] {
    fs::create_directories(folder_);
    work();
    return fs::space(folder_).available;
  };
  try {
    free_bytes_ = co_await run_on(threads_, work_and_measure);
    co_return true;
  } catch (const std::runtime_error& error) {
    spdlog::warn("keeping summaries on disk: {}", error.what());
  }
  resting_until_ = Clock::now() + kRestAfterFailure;
  co_return false;
}

Async<> SummaryFiles::open() {
  std::map<TimestepKey, File> found;
  uint64_t bytes = 0;
  const std::function list = [&] {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
      std::ifstream stream(entry.path(), std::ios::binary);
      const Header header = read_header(stream);
      const TimestepKey key{header.dataset, static_cast<uint32_t>(header.timestep)};
      const File file{header.seal, bytes_on_disk(entry.file_size())};
      if (entry.path() == path_of(key) && bytes + file.bytes <= limit_bytes_) {
        found[key] = file;
        bytes += file.bytes;
      } else {
        fs::remove(entry);
      }
    }
  };
  co_await change(list);
  files_ = std::move(found);
  used_bytes_ = bytes;
}

Async<> SummaryFiles::write(std::shared_ptr<const TimestepFacts> facts) {
  const File file{seal_of(facts->key, facts->content), bytes_for(facts->tree)};
  const std::function save = [&] {
    const std::span summaries = std::as_bytes(std::span(facts->summaries));
    const Header header{facts->key.dataset, facts->key.timestep, file.seal, checksum(summaries, file.seal)};
    std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
    bytes.append(reinterpret_cast<const char*>(summaries.data()), summaries.size());
    write_private_text(path_of(facts->key), bytes);
  };
  const bool is_saved = co_await change(save);
  if (is_saved) used_bytes_ += file.bytes - std::exchange(files_[facts->key], file).bytes;
}

Async<> SummaryFiles::remove_deleted() {
  std::vector<TimestepKey> doomed;
  std::set<DatasetId> present;
  for (const auto& [name, dataset] : directory_.datasets) present.insert(dataset->id);
  for (const auto& [key, file] : files_) {
    if (!present.contains(key.dataset)) doomed.push_back(key);
  }
  for (const TimestepKey& key : doomed) used_bytes_ -= files_.extract(key).mapped().bytes;
  const std::function remove = [&] {
    for (const TimestepKey& key : doomed) fs::remove(path_of(key));
  };
  if (!doomed.empty()) co_await change(remove);
}

}  // namespace dlvr
