#pragma once

#include <cstdint>
#include <map>

namespace dlvr {
namespace wire {
class DatasetStamp;
}

// The ancestry of a dataset's record: a version vector that counts its edits in each generation of the catalog. After a
// restore, two stamps can each have what the other lacks. See journal/generations.md.
struct DatasetStamp {
  // Whether it has every edit that the other has.
  bool covers(const DatasetStamp& other) const;
  // Adds the other's edits.
  void merge(const DatasetStamp& other);
  // Keeps only the edits that the other has too.
  void intersect(const DatasetStamp& other);
  // For a deletion in this generation. Its other generations had ended by then, so it covers them whole.
  DatasetStamp for_deletion_in(uint64_t generation) const;

  bool operator==(const DatasetStamp&) const = default;

  std::map<uint64_t, uint32_t> edits;  // Empty up to release 0.4.0.
};

wire::DatasetStamp to_wire(const DatasetStamp& stamp);
DatasetStamp from_wire(const wire::DatasetStamp& message);

}  // namespace dlvr
