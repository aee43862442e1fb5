#pragma once

#include <functional>
#include <list>
#include <set>
#include <string>

#include "tools/ingest/comparer.h"
#include "tools/ingest/gateway_calls.h"
#include "tools/ingest/sender.h"

namespace dlvr {

// Of one writer's share of one timestep, in blocks.
struct UploadProgress {
  uint32_t timestep = 0;
  size_t total = 0;
  size_t found = 0;  // Saved before, and the same as in the source.
  size_t saved = 0;  // Now.
};

struct UploadObserver {
  // Of the first timestep that is not finished. From any thread, but one at a time.
  std::function<void(const UploadProgress&)> on_progress;
  std::function<void(const UploadProgress&)> on_finished;  // For each timestep, in order.
  std::function<void(const std::string&)> on_warning;
};

// Loads timesteps straight onto the holders. A gateway only says where blocks go, and records them afterwards.
class Uploader {
 public:
  using Open = std::function<std::unique_ptr<VolumeSource>(uint32_t timestep)>;

  Uploader(GatewayCalls& gateway, JobShare share, WriterLimits limits, UploadObserver observer)
      : gateway_(gateway), share_(share), limits_(limits), observer_(std::move(observer)), sender_(limits) {}

  // Throws a conflict if a saved block of timesteps `first` up to `end` differs from its source.
  void compare(uint32_t first, uint32_t end, const Open& open);

  // Loads timesteps `first` up to `end`. Returns only when every block of the share is saved, and otherwise throws a
  // Fault. The saved blocks of all these timesteps are compared with their sources before anything is sent. Those of
  // them that have lost a copy are sent again.
  void upload(uint32_t first, uint32_t end, const Open& open);

  BatchSender::Traffic traffic() const { return sender_.traffic(); }

 private:
  struct Timestep {
    std::shared_ptr<Comparer> comparer;
    std::shared_ptr<const VolumeSource> source;
    UploadProgress progress;
    std::set<BlockId> unsaved;   // Or short of copies.
    std::set<BlockId> compared;  // With the source.
    std::map<BlockId, Fingerprint> as_read;
    std::set<HolderId> avoid;
    std::shared_ptr<const VolumeSource> last_voxels;  // Those of its last unsaved block, once that may be sent.
    size_t unsaved_at_last_round = SIZE_MAX, avoided_at_last_round = 0;
    int fruitless_rounds = 0;
    bool is_sending = false;
    bool awaits_comparing = false;
    Time renew_at;
  };

  // It also knows the tree and the share. A refined timestep's tree is saved first.
  std::shared_ptr<Comparer> comparer_of(uint32_t timestep, const Open& open);
  void open_timestep(uint32_t number, const Open& open);
  void begin_round(Timestep& timestep);
  void compare_saved(Timestep& timestep, const wire::IngestPlan& plan);
  void take_news();
  void renew_grants();
  void clear_last_block(Timestep& timestep);
  static void note_as_read(Timestep& timestep, BlockId block, Fingerprint fingerprint);
  void commit(Timestep& timestep, std::span<const wire::StoredBlock> blocks);

  GatewayCalls& gateway_;
  JobShare share_;
  WriterLimits limits_;
  UploadObserver observer_;
  std::list<Timestep> open_;  // In order.
  // By timestep, until it is opened. Those of a uniform dataset share one, under the number 0.
  std::map<uint32_t, std::shared_ptr<Comparer>> comparers_;
  BatchSender sender_;
};

}  // namespace dlvr
