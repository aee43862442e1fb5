// Rounded parts of blocks, as they are cut, sent and kept. parts.proto describes the calls.
#pragma once

#include "common/net/connection.h"
#include "common/protocol/parts.pb.h"
#include "holder/store/store.h"

namespace dlvr {

// These throw a Fault if the request is malformed, or if the copy is absent or damaged.
size_t bytes_to_cut(const wire::CutPart& request);
Parcel<wire::PartCopies> cut_part(Store& store, const wire::CutPart& request, const Pace& pace);
size_t bytes_to_read(const Store& store, const wire::ReadBundle& request);
Parcel<wire::PartCopies> read_bundle(Store& store, const wire::ReadBundle& request);

// Collects the parts of a bundle that all have the bits of its key.
class BundleDraft {
 public:
  BundleDraft(const Geometry& geometry, const RegionKey& bundle);

  // Throws a Fault unless the answer has just these blocks' parts, undamaged and with those bits. It may run on another
  // thread than add().
  std::vector<NewItem> check(std::span<const BlockId> blocks, const Parcel<wire::PartCopies>& answer) const;
  void add(std::span<const NewItem> checked, const Parcel<wire::PartCopies>& answer);

  uint64_t bytes() const { return bytes_; }
  uint64_t exact_bytes() const { return exact_bytes_; }

  // For Store::put. They point into this object.
  const std::vector<NewItem>& items() const { return items_; }

 private:
  Geometry geometry_;
  RegionKey bundle_;
  std::vector<NewItem> items_;
  std::vector<Attachment> attachments_;
  uint64_t bytes_ = 0, exact_bytes_ = 0;
};

// Finds the most bits with which a bundle fits its share of the disks. Most fields need only the first try.
class BitSearch {
 public:
  // 0 once the search is over.
  int next() const;
  // Takes the size of the bundle with those bits, and tells whether it fits.
  bool note(uint64_t bytes, uint64_t allowed_bytes);

 private:
  int step_ = 1, direction_ = 0;
  bool is_over_ = false;
};

}  // namespace dlvr
