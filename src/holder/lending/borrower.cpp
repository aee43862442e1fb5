#include "holder/lending/borrower.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "common/tiles/tile_chooser.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kStepBytes = 2 << 20;

// A lender gets half of the time that is left for each step, so that another can still be tried.
constexpr Duration kLongestPatience = 3s;

bool are_met(std::span<const Need> needs) { return std::ranges::all_of(needs, &Need::is_met); }

}  // namespace

std::vector<Need> Borrower::needs_of(const Job& job) const {
  const Geometry& geometry = job.subject->geometry;
  const Task& task = job.task;
  const auto chooser = std::make_shared<const TileChooser>(geometry, job.subject->view);
  const StripeRange stripes{task.first_stripe, task.end_stripe, task.stripes};
  std::vector<Need> needs;
  for_each_brick(*job.subject, task, [&](size_t, const BrickKey& key, bool) {
    const IndexBox block = IndexBox::of(geometry.block_at(key.corner));
    const auto choose = [=](const TileIndex& index) { return chooser->choose(index, key.level, block, stripes); };
    needs.push_back({key, choose});
    if (std::optional<CheckedTiles> held = borrowed_.find(key)) needs.back().hold(std::move(*held));
  });
  return needs;
}

Async<> Borrower::fetch(const Job& job, std::vector<Need>& needs) {
  const Time deadline = Clock::now() + job.task.time_left;
  const auto patience = [&] { return std::min((deadline - Clock::now()) / 2, kLongestPatience); };
  const auto goes_on = [&] { return !are_met(needs) && !job.cancelled && Clock::now() < deadline; };
  for (const Lender& lender : job.task.lenders) {
    if (lender.ticket.empty() || !goes_on()) continue;
    try {
      const ConnectionPtr connection =
          co_await endpoint_.dial_shared(lender.address, Role::holder, lender.name, patience());
      for (bool brought = true; brought && goes_on();) {
        wire::Borrow request = ask_for(needs, kStepBytes);
        request.set_ticket(lender.ticket);
        const Parcel<wire::Loan> loan = co_await connection->call<wire::Loan>(request, Lane::bulk, patience());
        brought = take_loan(job.subject->geometry, loan, needs);
      }
    } catch (const Fault& fault) {
      spdlog::debug("could not borrow from {}: {}", lender.name, fault.what());
    }
  }
  keep(needs);
}

void Borrower::keep(std::span<const Need> needs) {
  for (const Need& need : needs) {
    if (need.held) borrowed_.keep(need.key, *need.held, Clock::now());
  }
  lending_.tell_gateways();
}

Async<MakeBricks> Borrower::borrow(std::shared_ptr<const Job> job) {
  std::vector<Need> needs = needs_of(*job);
  const Time began = Clock::now();
  co_await fetch(*job, needs);
  spdlog::debug("loan for frame {} task {} {} after {} ms", job->frame, job->task.id,
                are_met(needs) ? "came" : "failed", (Clock::now() - began) / 1ms);
  if (!are_met(needs)) co_return nullptr;
  MakeBricks make = [this, needs = std::move(needs)](const Job& drawn) {
    std::vector<std::shared_ptr<const Brick>> bricks(drawn.task.levels->size());
    auto need = needs.begin();
    for_each_brick(*drawn.subject, drawn.task, [&](size_t offset, const BrickKey&, bool) {
      bricks[offset] = decode_(drawn.subject->geometry, need->key.level, need->held->tiles, need->wanted);
      ++need;
    });
    return bricks;
  };
  co_return make;
}

}  // namespace dlvr
