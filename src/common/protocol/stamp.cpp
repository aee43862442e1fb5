#include "common/protocol/stamp.h"

#include <algorithm>

#include "common/protocol/stamp.pb.h"

namespace dlvr {
namespace {

uint32_t edits_in(const DatasetStamp& stamp, uint64_t generation) {
  const auto found = stamp.edits.find(generation);
  return found == stamp.edits.end() ? 0 : found->second;
}

}  // namespace

bool DatasetStamp::covers(const DatasetStamp& other) const {
  return std::ranges::all_of(other.edits, [this](const auto& in) { return edits_in(*this, in.first) >= in.second; });
}

void DatasetStamp::merge(const DatasetStamp& other) {
  for (const auto& [generation, count] : other.edits) edits[generation] = std::max(edits_in(*this, generation), count);
}

void DatasetStamp::intersect(const DatasetStamp& other) {
  for (auto& [generation, count] : edits) count = std::min(count, edits_in(other, generation));
  std::erase_if(edits, [](const auto& in) { return in.second == 0; });
}

DatasetStamp DatasetStamp::for_deletion_in(uint64_t generation) const {
  DatasetStamp deletion = *this;
  for (auto& [other, count] : deletion.edits) {
    if (other != generation) count = UINT32_MAX;
  }
  return deletion;
}

wire::DatasetStamp to_wire(const DatasetStamp& stamp) {
  wire::DatasetStamp message;
  for (const auto& [generation, count] : stamp.edits) {
    message.add_generations(generation);
    message.add_edits(count);
  }
  return message;
}

DatasetStamp from_wire(const wire::DatasetStamp& message) {
  DatasetStamp stamp;
  for (int i = 0; i < std::min(message.generations_size(), message.edits_size()); ++i)
    stamp.edits[message.generations(i)] = message.edits(i);
  return stamp;
}

}  // namespace dlvr
