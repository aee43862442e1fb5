#pragma once

#include <condition_variable>
#include <exception>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "common/base/time.h"
#include "common/volume/keys.h"
#include "tools/ingest/batch_routes.h"
#include "tools/ingest/batches.h"
#include "tools/ingest/holder_links.h"
#include "tools/ingest/upload_queue.h"
#include "tools/source/source.h"

namespace dlvr {

// What a writer may take of its machine.
struct WriterLimits {
  unsigned threads = 1;
  uint64_t memory_bytes = 0;  // For voxels on their way.
  double link_mbit_s = 0;     // 0 is no cap.
};

// Makes blocks in the background, sends each to one of its holders, and has the others take it from there. What is not
// passed on is made again, and sent straight. Work comes in rounds, each one plan's blocks of one timestep. Blocks with
// a holder that fails are left out, for the timestep's next round.
class BatchSender {
 public:
  static constexpr Duration kTermsLifetime = std::chrono::seconds(4);

  struct News {
    std::map<uint32_t, std::vector<wire::StoredBlock>> stored;  // By timestep: now on all three holders.
    std::set<uint32_t> ended;                                   // The timesteps whose round is over.
    std::map<HolderId, std::string> failures;                   // For a person.
  };

  explicit BatchSender(const WriterLimits& limits);

  // Sends those of the plan's blocks that lack copies. The timestep has no other round under way.
  void begin_round(uint32_t timestep, const BlockTree& tree, std::shared_ptr<const VolumeSource> source,
                   const wire::IngestPlan& plan);
  // Sending pauses once the last plan or terms are kTermsLifetime old, since a holder may have been revoked.
  void renew(uint32_t timestep, const wire::IngestPlan& terms);
  // The holder has this block, though it could not be recorded.
  void note_early_copy(uint32_t timestep, BlockId block, HolderId holder);

  // Waits until `until`, or until a round ends. Gives what has happened since the last call. Throws what reading a
  // source threw.
  News collect(Time until);

  // Whether a further round could fill holders that would otherwise idle.
  bool is_short_of_work() const;

  struct Traffic {
    uint64_t sent_bytes = 0;    // By this writer.
    uint64_t passed_bytes = 0;  // From holder to holder.
  };
  Traffic traffic() const;

 private:
  struct Round {
    TimestepKey timestep;
    BlockTree tree;
    std::shared_ptr<const VolumeSource> source;
    std::string grant;
    size_t open_batches = 0;
  };
  struct Job {
    uint32_t timestep = 0;
    UploadBatch batch;
    std::vector<HolderId> targets;  // Those of its replicas that lack it.
    std::vector<HolderId> stored_on;
    bool may_be_passed = true;
    std::vector<HolderId> missed;  // Takers that did not get it.

    // The rest is set when it is made.
    std::vector<wire::StoredBlock> records;
    size_t bytes = 0;
    BatchRoute route;
    size_t open_puts = 0;
    wire::TakeBlocks order;
  };
  using BatchId = UploadQueue::BatchId;

  void recall_early_copies(uint32_t timestep, std::span<Destination> destinations);
  void work(const std::stop_token& stop);
  void send(BatchId id, std::unique_lock<std::mutex>& lock, const std::stop_token& stop);
  void note_put(BatchId id, HolderId holder, const HolderLinks::Answer& answer);
  void note_take(BatchId id, HolderId taker, const HolderLinks::Answer& answer);
  // These need the lock.
  void pass_on(BatchId id, const wire::Stored* stored);
  void note_answer(BatchId id, HolderId holder, const HolderLinks::Answer& answer);
  void note_failure(HolderId holder, std::string_view reason);
  void end_call(BatchId id, HolderId holder);
  void end_job(BatchId id);

  const WriterLimits limits_;

  mutable std::mutex mutex_;  // Guards the members down to `error_`.
  std::condition_variable_any room_, ended_, renewed_;
  Time may_send_until_;
  std::set<HolderId> revoked_;
  UploadQueue queue_;
  BatchRoutes routes_;
  std::map<HolderId, wire::IngestHolder> holders_;
  std::map<uint32_t, Round> rounds_;
  std::map<BatchId, Job> jobs_;
  // The copies that blocks got in a round that failed them, by timestep and block. They are not sent again.
  std::map<std::pair<uint32_t, BlockId>, std::set<HolderId>> early_copies_;
  News news_;
  Traffic traffic_;
  std::exception_ptr error_;

  // Last, so that their threads end first. Both start with the first round.
  std::optional<HolderLinks> links_;
  std::vector<std::jthread> workers_;
};

}  // namespace dlvr
