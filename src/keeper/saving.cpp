#include "keeper/saving.h"

#include <fmt/format.h>

#include "keeper/recording.h"
#include "net/parallel.h"
#include "protocol/convert.h"
#include "store/copy.h"
#include "volume/cut_levels.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A substitute is started beside a put that takes longer than these.
constexpr Duration kQuietPatience = 300ms;
constexpr Duration kLivePatience = 3s;
constexpr double kPatientBytesPerSecond = 2e6;

constexpr Duration kReturnPatience = 2s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kLookAgain = 100ms;

// As much as the largest single block with its margin.
constexpr int64_t kMaxUploadVoxels = int64_t{272} * 272 * 272;
constexpr int64_t kMaxUploadBlocks = 512;

// The blocks of an upload that lie in one placement cube, and so share their homes.
struct PreparedBlocks {
  CubeId cube = 0;
  wire::PutBlocks put;
  Attachment voxels;
  std::vector<BlockChange> changes;
};

IndexBox blocks_between(const Geometry& geometry, BlockId first, BlockId last) {
  require_block(geometry, first);
  require_block(geometry, last);
  const IndexBox blocks{geometry.block_at(first), IndexBox::of(geometry.block_at(last)).high};
  if (std::min({blocks.size(0), blocks.size(1), blocks.size(2)}) < 1) {
    throw Fault(FaultKind::bad_input, "bad_block", "a box runs from its lowest block to its highest, along each axis");
  }
  if (blocks.count() > kMaxUploadBlocks || geometry.voxels_of(blocks, 0, kUploadMargin).count() > kMaxUploadVoxels) {
    throw Fault(
        FaultKind::too_large, "too_large",
        fmt::format("a box may have {} blocks, and {} voxels with its margin", kMaxUploadBlocks, kMaxUploadVoxels));
  }
  return blocks;
}

std::vector<PreparedBlocks> prepare(const TimestepKey& timestep, const Geometry& geometry, const Cubes& cubes,
                                    const IndexBox& blocks, const std::string& upload) {
  std::map<CubeId, std::vector<BlockId>> by_cube;
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const BlockId block = geometry.block_id(blocks.at(n));
    by_cube[cubes.of(block)].push_back(block);
  }
  const std::span values(reinterpret_cast<const float*>(upload.data()), upload.size() / sizeof(float));
  std::vector<PreparedBlocks> all;
  for (const auto& [cube, members] : by_cube) {
    PreparedBlocks& prepared = all.emplace_back(PreparedBlocks{.cube = cube});
    *prepared.put.mutable_of() = to_wire(timestep);
    *prepared.put.mutable_geometry() = to_wire(geometry);
    std::string voxels;
    for (const BlockId block : members) {
      const BlockLevels levels = cut_levels(geometry, block, geometry.voxels_of(blocks, 0, kUploadMargin), values);
      prepared.changes.push_back({.block = block,
                                  .fingerprint = add_block(prepared.put, voxels, block, levels),
                                  .summary = summarize(geometry, block, levels)});
    }
    prepared.voxels = Attachment::of(std::move(voxels));
  }
  return all;
}

// Puts one cube's blocks on holders until three in three groups have them. Puts that it no longer needs run on.
class Spreader : public std::enable_shared_from_this<Spreader> {
 public:
  Spreader(Context& context, PreparedBlocks block, const Homes& wished, uint64_t seed)
      : context_(context),
        block_(std::move(block)),
        wished_(wished),
        seed_(seed),
        deadline_(Clock::now() + transfer_time(block_.voxels.size())) {}

  Async<Homes> spread() {
    for (Time hope_ends = Clock::now() + kReturnPatience;;) {
      const Time now = Clock::now();
      if (now >= deadline_) throw too_few_holders();
      if (const std::optional<Homes> homes = usable_homes(wished_, stored_, seed_)) co_return *homes;
      if (const std::optional<Homes> homes = usable_homes(wished_, promising(now), seed_)) {
        for (const HolderId holder : *homes) start(holder, now);
      } else if (now >= hope_ends && std::ranges::none_of(puts_, [](auto& put) { return put.second.is_under_way(); })) {
        throw too_few_holders();
      }
      co_await changed_.wait(now + kLookAgain);
    }
  }

  // The holder has lost its copy since.
  void reject(HolderId holder) {
    std::erase_if(stored_, [&](const Candidate& candidate) { return candidate.id == holder; });
    puts_[holder] = {Put::failed, Clock::now()};
  }

 private:
  struct Put {
    enum State { under_way, stored, failed } state = under_way;
    Time since;
    bool is_under_way() const { return state == under_way; }
  };

  std::vector<Candidate> promising(Time now) const {
    const Duration patience = kLivePatience + from_seconds(block_.voxels.size() / kPatientBytesPerSecond);
    std::vector<Candidate> holders = context_.roster.candidates(block_.voxels.size());
    std::erase_if(holders, [&](const Candidate& holder) {
      const auto put = puts_.find(holder.id);
      if (put == puts_.end()) return false;
      if (!put->second.is_under_way()) return true;
      return now - put->second.since > (context_.roster.find(holder.id)->is_live() ? patience : kQuietPatience);
    });
    holders.insert(holders.end(), stored_.begin(), stored_.end());
    // Only when there is nobody else does a holder that failed get another try.
    if (spans_three_groups(holders)) return holders;
    for (const Candidate& holder : context_.roster.candidates(block_.voxels.size())) {
      const auto put = puts_.find(holder.id);
      if (put == puts_.end() || put->second.state != Put::failed) continue;
      if (now - put->second.since > kRetryPause && retries_left_ > 0) holders.push_back(holder);
    }
    return holders;
  }

  void start(HolderId holder, Time now) {
    const auto [put, first] = puts_.try_emplace(holder);
    if (!first && put->second.state != Put::failed) return;
    if (!first) --retries_left_;
    put->second = {Put::under_way, now};
    spawn(context_.node.loop(), send(shared_from_this(), holder));
  }

  static Async<> send(std::shared_ptr<Spreader> self, HolderId holder) {
    Roster& roster = self->context_.roster;
    const PreparedBlocks& block = self->block_;
    try {
      const Duration timeout = transfer_time(block.voxels.size());
      const auto reply = co_await roster.call<wire::Stored>(holder, block.put, Lane::bulk, timeout, block.voxels);
      roster.note_room(holder, reply.message.room_bytes());
      self->stored_.push_back({holder, roster.find(holder)->group, roster.find(holder)->speed()});
      self->puts_[holder].state = Put::stored;
    } catch (const Fault& fault) {
      if (fault.reason == "disk_full") roster.note_room(holder, 0);
      self->reject(holder);
    }
    self->changed_.notify_all();
  }

  Context& context_;
  PreparedBlocks block_;
  Homes wished_;
  uint64_t seed_;
  Time deadline_;
  std::map<HolderId, Put> puts_;
  std::vector<Candidate> stored_;
  int retries_left_ = kCopies;
  Signal changed_;
};

Fault other_content(BlockId block) {
  return {FaultKind::conflict, "other_content", fmt::format("block {} is already saved with other content", block)};
}

// Throws if a block is saved with other content.
void leave_out_saved(const Ledger& ledger, std::vector<BlockChange>& changes) {
  std::erase_if(changes, [&](const BlockChange& change) {
    if (!is_saved(ledger.homes()[change.block])) return false;
    if (ledger.fingerprints()[change.block] != change.fingerprint) throw other_content(change.block);
    return true;
  });
}

Async<> save_cube(Context& context, DatasetPtr dataset, uint32_t timestep, PreparedBlocks prepared, Homes wished) {
  std::vector<BlockChange> changes = std::move(prepared.changes);
  const uint64_t seed = seed_of({dataset->id, timestep}, prepared.cube);
  const auto spreader = std::make_shared<Spreader>(context, std::move(prepared), wished, seed);
  while (!changes.empty()) {
    const Homes homes = co_await spreader->spread();
    for (BlockChange& change : changes) change.homes = homes;
    const std::vector<Recorded> results = co_await confirm_and_record(context, dataset, timestep, changes);
    std::vector<BlockChange> unrecorded;
    for (size_t n = 0; n < changes.size(); ++n) {
      if (results[n].conflict) throw other_content(changes[n].block);
      if (!results[n].done()) unrecorded.push_back(changes[n]);
      for (const HolderId holder : results[n].unconfirmed) spreader->reject(holder);
    }
    changes = std::move(unrecorded);
  }
}

}  // namespace

size_t upload_bytes(const Geometry& geometry, BlockId first, BlockId last) {
  return geometry.voxels_of(blocks_between(geometry, first, last), 0, kUploadMargin).count() * sizeof(float);
}

Async<> save_blocks(Context& context, Layouts& layouts, DatasetPtr dataset, uint32_t timestep, BlockId first,
                    BlockId last, std::string upload) {
  const Geometry& geometry = dataset->description.geometry;
  if (const size_t expected = upload_bytes(geometry, first, last); upload.size() != expected) {
    throw Fault(FaultKind::bad_input, "bad_input",
                fmt::format("body: this block with its margin has {} bytes, not {}", expected, upload.size()));
  }
  const Cubes cubes(geometry, dataset->cluster_edge);
  const IndexBox blocks = blocks_between(geometry, first, last);
  const auto work = [&] {
    return prepare({dataset->id, timestep}, geometry, cubes, blocks, std::exchange(upload, {}));
  };
  std::vector<PreparedBlocks> prepared = co_await run_on(context.workers, work);

  const Ledger ledger = co_await context.ledger(dataset, timestep);
  for (PreparedBlocks& cube : prepared) leave_out_saved(ledger, cube.changes);
  std::erase_if(prepared, [](const PreparedBlocks& cube) { return cube.changes.empty(); });
  if (prepared.empty()) co_return;
  const std::shared_ptr<const Layout> layout = co_await layouts.get(dataset, timestep);
  const std::function save = [&](size_t n) -> Async<> {
    const Homes wished = layout->wished_homes(ledger, cubes, prepared[n].cube);
    co_await save_cube(context, dataset, timestep, std::move(prepared[n]), wished);
  };
  co_await for_each_index(prepared.size(), prepared.size(), save);
}

}  // namespace dlvr
