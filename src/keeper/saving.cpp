#include "keeper/saving.h"

#include <fmt/format.h>

#include "keeper/recording.h"
#include "protocol/convert.h"
#include "store/copy.h"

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

struct PreparedBlock {
  wire::PutBlocks put;
  Attachment voxels;
  BlockChange change;
};

PreparedBlock prepare(const TimestepKey& timestep, const Geometry& geometry, BlockId block, const std::string& upload) {
  const std::span values(reinterpret_cast<const float*>(upload.data()), upload.size() / sizeof(float));
  const BlockLevels levels = make_levels(geometry, block, values);
  PreparedBlock prepared{.change = {.block = block, .summary = summarize(geometry, block, levels)}};
  *prepared.put.mutable_of() = to_wire(timestep);
  *prepared.put.mutable_geometry() = to_wire(geometry);
  std::string voxels;
  prepared.change.fingerprint = add_block(prepared.put, voxels, block, levels);
  prepared.voxels = Attachment::of(std::move(voxels));
  return prepared;
}

// Puts one block on holders until three in three groups have it. Puts that it no longer needs run on.
class Spreader : public std::enable_shared_from_this<Spreader> {
 public:
  Spreader(Context& context, PreparedBlock block, const Homes& wished, uint64_t seed)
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
    const PreparedBlock& block = self->block_;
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
  PreparedBlock block_;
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

}  // namespace

size_t upload_bytes(const Geometry& geometry, BlockId block) {
  require_block(geometry, block);
  return geometry.voxels_of(IndexBox::of(geometry.block_at(block)), 0, kUploadMargin).count() * sizeof(float);
}

Async<> save_block(Context& context, Layouts& layouts, DatasetPtr dataset, uint32_t timestep, BlockId block,
                   std::string upload) {
  const Geometry& geometry = dataset->description.geometry;
  if (const size_t expected = upload_bytes(geometry, block); upload.size() != expected) {
    throw Fault(FaultKind::bad_input, "bad_input",
                fmt::format("body: this block with its margin has {} bytes, not {}", expected, upload.size()));
  }
  const TimestepKey key{dataset->id, timestep};
  const auto work = [&] { return prepare(key, geometry, block, std::exchange(upload, {})); };
  PreparedBlock prepared = co_await run_on(context.workers, work);
  std::vector changes = {prepared.change};

  const Ledger ledger = co_await context.ledger(dataset, timestep);
  if (is_saved(ledger.homes()[block])) {
    if (ledger.fingerprints()[block] != changes[0].fingerprint) throw other_content(block);
    co_return;
  }
  const std::shared_ptr<const Layout> layout = co_await layouts.get(dataset, timestep);
  const Cubes cubes(geometry, dataset->cluster_edge);
  const CubeId cube = cubes.of(block);
  const auto spreader = std::make_shared<Spreader>(context, std::move(prepared),
                                                   layout->wished_homes(ledger, cubes, cube), seed_of(key, cube));
  while (true) {
    changes[0].homes = co_await spreader->spread();
    const std::vector<Recorded> results = co_await confirm_and_record(context, dataset, timestep, changes);
    if (results[0].conflict) throw other_content(block);
    if (results[0].done()) co_return;
    for (const HolderId holder : results[0].unconfirmed) spreader->reject(holder);
  }
}

}  // namespace dlvr
