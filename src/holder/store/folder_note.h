#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "holder/store/dataset_notes.h"
#include "holder/store/disk.h"

namespace dlvr {

// What a folder's notes and receipts are worth to a recovery: whose they are, and whether some may be missing.
// Thread-safe, and its questions never wait for the disk.
class FolderNote {
 public:
  static constexpr const char* kFileName = "cluster";

  // `authority` is the checksum of the certificate authority of this holder's keys.
  FolderNote(Disk& disk, uint64_t authority);

  // The authority under which the folder was filled, if that was another. It may be an earlier one of this cluster.
  uint64_t other_authority() const { return other_authority_; }
  // The datasets that it has notes of, if it names no authority at all, as up to 0.4.0.
  std::vector<DatasetId> unvouched_datasets() const { return is_admitted_ ? std::vector<DatasetId>() : unvouched_; }
  // A folder with either tells nothing until a gateway has let it in.
  bool is_admitted() const { return is_admitted_; }
  void note_joined();

  // While it has gaps, what it lacks proves nothing.
  bool has_gaps() const { return has_gaps_; }
  void set_gaps(bool has_gaps);
  // Its notes come back in a moment, but its copies only by repair.
  bool is_refilling() const { return is_refilling_; }
  void note_refilled();

 private:
  void save();

  Disk& disk_;
  const uint64_t authority_;
  std::mutex mutex_;
  uint64_t joined_under_ = 0;
  std::atomic<uint64_t> other_authority_ = 0;
  std::vector<DatasetId> unvouched_;
  std::atomic<bool> is_admitted_ = false, has_gaps_ = false, is_refilling_ = false;
};

}  // namespace dlvr
