#pragma once

#include <functional>
#include <set>
#include <string>

#include "ingest/gateway_calls.h"
#include "ingest/sender.h"

namespace dlvr {

// Of one writer's share of one timestep, in blocks.
struct UploadProgress {
  uint32_t timestep = 0;
  size_t total = 0;
  size_t found = 0;  // Saved before, and the same as in the source.
  size_t saved = 0;  // Now.
};

struct UploadObserver {
  std::function<void(const UploadProgress&)> on_progress;  // From any thread, but one at a time.
  std::function<void(const std::string&)> on_warning;
};

// Loads timesteps straight onto the holders. A gateway only says where blocks go, and records them afterwards.
class Uploader {
 public:
  Uploader(GatewayCalls& gateway, JobShare share, WriterLimits limits, UploadObserver observer)
      : gateway_(gateway), share_(share), limits_(limits), observer_(std::move(observer)) {}

  // Returns only when every block of the share is saved, and otherwise throws a Fault. Blocks that are saved already
  // are compared with the source before anything is sent, so that two files never mix in one timestep.
  UploadProgress upload(uint32_t timestep, const VolumeSource& source);

 private:
  const Geometry& geometry() const { return gateway_.dataset().geometry; }
  void compare_saved(const wire::IngestPlan& plan, const VolumeSource& source);
  void send_unsaved(const wire::IngestPlan& plan, const VolumeSource& source);
  void commit(DatasetId dataset, std::span<const wire::StoredBlock> blocks);
  Fault differs(BlockId block) const;

  GatewayCalls& gateway_;
  JobShare share_;
  WriterLimits limits_;
  UploadObserver observer_;

  // Of the timestep in hand.
  UploadProgress progress_;
  std::set<BlockId> unsaved_;
  std::set<HolderId> avoid_;
};

}  // namespace dlvr
