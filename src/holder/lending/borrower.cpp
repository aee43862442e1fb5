#include "holder/lending/borrower.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "common/protocol/receipts.h"
#include "image/render/tile_source.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kStepBytes = 2 << 20;

// A lender gets half of the time that is left for each step, so that another can still be tried.
constexpr Duration kLongestPatience = 3s;
constexpr Duration kLookForRoom = 10ms;
// Before busy lenders are asked again. It doubles each time, since to turn a borrower away takes their time too.
constexpr Duration kFirstPause = 50ms, kLongestPause = 1s;

bool are_met(std::span<const Need> needs) { return std::ranges::all_of(needs, &Need::is_met); }

std::vector<BlockId> unmet_blocks(std::span<const Need> needs) {
  std::vector<BlockId> blocks;
  for (const Need& need : needs) {
    if (!need.is_met()) blocks.push_back(need.key.corner);
  }
  return blocks;
}

}  // namespace

std::vector<Need> Borrower::needs_of(const Job& job) const {
  const Task& task = job.task;
  const StripeRange stripes{task.first_stripe, task.end_stripe, task.stripes};
  std::map<std::tuple<bool, int, int>, std::shared_ptr<const TileChooser>> choosers;
  std::vector<Need> needs;
  for (const BrickUse& use : bricks_of(*job.subject, task).uses) {
    auto& chooser = choosers[{use.is_of_colours, use.drawn.depth, use.drawn.tier}];
    if (!chooser) chooser = make_chooser(*job.subject, use);
    const auto choose = [=](const TileIndex& index) {
      return chooser->choose(index, use.key.level, use.drawn.places, stripes, use.key.bits);
    };
    needs.push_back({use.key, use.stored, choose});
    if (std::optional<CheckedTiles> held = borrowed_.find(as_stored(use.key))) needs.back().hold(std::move(*held));
  }
  return needs;
}

Async<Borrower::Asking> Borrower::fetch(const Job& job, std::span<Need> needs, bool of_colours, Time deadline) {
  const auto patience = [&] { return std::min((deadline - Clock::now()) / 2, kLongestPatience); };
  const auto goes_on = [&] { return !are_met(needs) && !job.cancelled && Clock::now() < deadline; };
  Asking ending = Asking::answered;
  for (const Lender& lender : job.task.lenders) {
    if (lender.of_colours != of_colours || !goes_on()) continue;
    if (lender.ticket.empty()) {
      ending = std::max(ending, Asking::cut_short);
      continue;
    }
    int& calls = calls_[lender.name];
    if (calls >= kMostCallsOfOneBorrower) {
      ending = std::max(ending, Asking::no_turn);
      continue;
    }
    ++calls;
    const std::shared_ptr<void> turn(nullptr, [&calls](void*) { --calls; });
    const Time dialled = Clock::now();
    const Duration for_dial = patience();
    try {
      const ConnectionPtr connection =
          co_await endpoint_.dial_shared(lender.address, Role::holder, lender.name, for_dial, lender.detour.get());
      for (bool brought = true; brought && goes_on();) {
        wire::Borrow request = ask_for(needs, kStepBytes);
        request.set_ticket(lender.ticket);
        // With time to spare, a lender is given up only when its bytes stop coming.
        const Duration wait = patience();
        Async<Parcel<wire::Loan>> asking = wait < kLongestPatience
                                               ? connection->call<wire::Loan>(request, Lane::bulk, wait)
                                               : connection->transfer<wire::Loan>(request, wait);
        const Parcel<wire::Loan> loan = co_await std::move(asking);
        brought = take_loan(job.subject->geometry, loan, needs);
      }
    } catch (const Fault& fault) {
      spdlog::debug("could not borrow from {}: {}", lender.name, fault.what());
      // A dial that has used up a short time says nothing about the lender.
      const bool was_rushed = for_dial < kTellingSilence && Clock::now() >= dialled + for_dial;
      const bool is_unreachable = fault.reason == "connection_lost" || (fault.reason == "unreachable" && !was_rushed);
      ending = std::max(ending, fault.reason == "busy" ? Asking::busy
                                : is_unreachable       ? Asking::unreachable
                                                       : Asking::cut_short);
    }
  }
  if (!goes_on()) ending = Asking::cut_short;
  if (ending != Asking::no_turn) keep(needs);
  co_return ending;
}

void Borrower::keep(std::span<const Need> needs) {
  for (const Need& need : needs) {
    if (need.held && !need.is_own) borrowed_.keep(as_stored(need.key), *need.held, Clock::now());
  }
  lending_.tell_gateways();
}

Async<> Borrower::gather(const Job& job, std::span<Need> needs, Time deadline, LoanResult& result) {
  const bool has_colours = job.subject->colours.has_value();
  if (has_colours) co_await lending_.take_own(job.subject->geometry, needs);
  const std::span<Need> first = needs.first(needs.size() / (has_colours ? 2 : 1)),
                        colours = needs.subspan(first.size());
  if (!are_met(first) && std::ranges::all_of(job.task.lenders, &Lender::of_colours)) {
    result = {.kind = ResultKind::absent, .lacking = unmet_blocks(first)};
    co_return;
  }
  co_await fetch(job, first, false, deadline);
  if (!has_colours || !are_met(first)) co_return;
  // The voxels' own holders can draw in a borrower's place, but nobody can do without the colours.
  Duration pause = kFirstPause;
  while (true) {
    const Asking ending = co_await fetch(job, colours, true, deadline);
    if (ending == Asking::answered) result.lacking = unmet_blocks(colours);
    if (ending == Asking::unreachable) result.kind = ResultKind::unreadable;
    if (ending < Asking::no_turn) break;
    co_await sleep_for(ending == Asking::busy ? std::exchange(pause, std::min(2 * pause, kLongestPause))
                                              : kLookForRoom);
  }
}

Async<std::shared_ptr<void>> Borrower::make_room(const Job& job, std::span<Need> needs, Time deadline,
                                                 LoanResult& result) {
  std::vector<Need> indices;
  for (const Need& need : needs) {
    indices.push_back({need.key, need.block, &TileIndex::nothing});
    if (need.held) indices.back().hold(*need.held);
  }
  co_await gather(job, indices, deadline, result);
  if (!are_met(indices)) co_return nullptr;
  size_t bytes = 0;
  for (size_t n = 0; n < needs.size(); ++n) {
    needs[n].hold(std::move(*indices[n].held));
    bytes += sizeof(float) * needs[n].held->tiles.index().crop_to(needs[n].wanted).count();
  }
  while (*held_bytes_ + bytes > drawing_bytes_) {
    if (bytes > drawing_bytes_ || job.cancelled || Clock::now() >= deadline) co_return nullptr;
    co_await sleep_for(kLookForRoom);
  }
  *held_bytes_ += bytes;
  co_return std::shared_ptr<void>(held_bytes_.get(), [held = held_bytes_, bytes](void*) { *held -= bytes; });
}

Async<LoanResult> Borrower::borrow(std::shared_ptr<const Job> job) {
  std::vector<Need> needs = needs_of(*job);
  const Time began = Clock::now();
  LoanResult result;
  std::shared_ptr<void> room;
  if (drawing_bytes_ > 0) {
    room = co_await make_room(*job, needs, began + job->task.time_left, result);
    if (!room) co_return result;
  }
  co_await gather(*job, needs, began + job->task.time_left, result);
  spdlog::debug("loan for frame {} task {} {} after {} ms", job->frame, job->task.id,
                are_met(needs) ? "came" : "failed", (Clock::now() - began) / 1ms);
  if (!are_met(needs)) co_return result;
  result.bricks = [this, room, needs = std::move(needs)](const Job& drawn) {
    const BlockTree tree(drawn.subject->geometry);
    std::vector<std::shared_ptr<const Brick>> bricks;
    for (const Need& need : needs)
      bricks.push_back(
          decode_brick(tree.geometry(need.block.tier), need.key.level, need.held->tiles, need.wanted, need.key.bits));
    return bricks;
  };
  co_return result;
}

}  // namespace dlvr
