#pragma once

#include <condition_variable>
#include <exception>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "ingest/holder_links.h"
#include "ingest/upload_queue.h"
#include "source/source.h"
#include "volume/keys.h"

namespace dlvr {

// What a writer may take of its machine.
struct WriterLimits {
  unsigned threads = 1;
  uint64_t memory_bytes = 0;  // For voxels on their way.
};

// Makes the unsaved blocks of one plan and sends them to their holders, in the background, from its construction on.
// Blocks with a holder that fails are left out, for the next plan.
class BatchSender {
 public:
  BatchSender(const VolumeSource& source, const Geometry& geometry, uint32_t timestep, const wire::IngestPlan& plan,
              const WriterLimits& limits);

  // Waits until `until`, or until all is done. Gives the blocks that have reached all three holders since the last
  // call, or nothing once there will be no more. Throws what reading the source threw.
  std::optional<std::vector<wire::StoredBlock>> collect(Time until);

  void renew_grant(std::string grant);

  // What went wrong with each holder that failed, for a person.
  std::map<HolderId, std::string> failures() const;

 private:
  void work(const std::stop_token& stop);
  void send(size_t batch);
  void note_answer(size_t batch, HolderId holder, const std::optional<Fault>& failure);

  const VolumeSource& source_;
  const Geometry geometry_;
  const TimestepKey timestep_;
  const std::vector<UploadBatch> batches_;
  std::map<HolderId, wire::IngestHolder> holders_;

  mutable std::mutex mutex_;  // Guards the members down to `error_`.
  std::condition_variable_any room_, ended_;
  UploadQueue queue_;
  std::string grant_;
  std::map<size_t, std::vector<wire::StoredBlock>> unanswered_;  // By batch.
  std::vector<wire::StoredBlock> stored_;
  std::map<HolderId, std::string> failures_;
  std::exception_ptr error_;

  // Last, so that their threads end first.
  HolderLinks links_;
  std::vector<std::jthread> workers_;
};

}  // namespace dlvr
