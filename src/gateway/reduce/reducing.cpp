#include "gateway/reduce/reducing.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cfloat>

#include "common/net/time_slice.h"
#include "common/protocol/dataset_json.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/upload_target.h"
#include "gateway/reduce/fan_out.h"
#include "gateway/reduce/result.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// For holders that are restarted or paused, if some block has no other.
constexpr Duration kPatience = 10s, kPatienceIfAllowed = 1s;

// Of bins or blocks. Up to this, a trip to another thread would cost the loop as much as the work.
constexpr size_t kMostOnLoop = 256;

template <class Work>
Async<std::invoke_result_t<Work>> off_loop_if_large(size_t size, Work work) {
  if (size <= kMostOnLoop) co_return work();
  co_return co_await run_on(bulk_threads(), work);
}

Fault no_live_copy(uint32_t timestep, std::span<const BlockId> blocks) {
  constexpr size_t kMostNamed = 8;
  return {FaultKind::unavailable, "no_live_copy",
          fmt::format("timestep {} has {} blocks with no live copy ({}{}): allow_missing gives a result without them",
                      timestep, blocks.size(), fmt::join(blocks.first(std::min(blocks.size(), kMostNamed)), ", "),
                      blocks.size() > kMostNamed ? ", ..." : "")};
}

bool needs_extremes(const ReductionRequest::Bins& bins) {
  return bins.axis.by() == wire::BinAxis::VALUE && bins.axis.edges().empty() && !bins.range;
}

class Reducer {
 public:
  Reducer(Context& context, const ReductionRequest& request, const ReductionHooks& hooks)
      : context_(context), request_(request), hooks_(hooks) {}

  Async<std::string> run() {
    co_await find_data();
    std::vector<const Dataset*> descriptions;
    descriptions.reserve(datasets_.size());
    for (const DatasetPtr& dataset : datasets_) descriptions.push_back(&dataset->description);
    const wire::Reduction selection = placed(request_, descriptions);
    passes_ = timesteps_.size() * (1 + std::ranges::count_if(request_.bins, needs_extremes));
    wire::Reduction reduction = selection;
    for (const ReductionRequest::Bins& bins : request_.bins) {
      std::optional<std::array<double, 2>> values;
      if (needs_extremes(bins)) values = co_await extremes_of(bins, selection);
      *reduction.add_axes() = resolved(bins, selection, values);
    }
    std::string line;
    for (const uint32_t timestep : timesteps_) {
      const bool is_first = line.empty();
      if (!is_first) co_await hooks_.send(std::move(line));
      const Pass found = co_await pass(reduction, datasets_, timestep);
      const auto write = [&] { return line_for(reduction, found, timestep, is_first); };
      line = co_await off_loop_if_large(found.totals.size() + found.missing.size() + (is_first ? timesteps_.size() : 0),
                                        write);
    }
    co_return line;
  }

 private:
  struct Pass {
    Totals totals;
    std::vector<BlockId> missing;
  };

  // A series fails before it begins, if it would fail later.
  Async<> find_data() {
    timesteps_ = request_.timesteps;
    const uint32_t last = timesteps_.empty() ? 0 : std::ranges::max(timesteps_);
    if (request_.dataset_id || (timesteps_.empty() && request_.is_series)) co_await context_.catalog.try_catch_up();
    for (const std::string& name : request_.datasets) {
      const std::optional<DatasetId> id = datasets_.empty() ? request_.dataset_id : std::nullopt;
      datasets_.push_back(co_await find_same_dataset(context_, name, id, last));
    }
    if (timesteps_.empty()) {
      for (const DatasetPtr& dataset : datasets_) {
        co_await context_.catalog.load(dataset->id);
        const std::vector<uint32_t> ready = context_.catalog.replica().ready_timesteps(dataset->id);
        if (dataset == datasets_[0]) timesteps_ = ready;
        std::erase_if(timesteps_, [&](uint32_t timestep) { return !std::ranges::binary_search(ready, timestep); });
      }
      if (timesteps_.empty() || !request_.is_series) timesteps_.resize(1);
      co_return;
    }
    TimeSlice slice;
    for (const uint32_t timestep : timesteps_) {
      for (const DatasetPtr& dataset : datasets_) co_await saved_timestep(context_, dataset, timestep);
      co_await hooks_.tick(0);
      co_await slice.yield_if_spent();
    }
  }

  // Over all the timesteps, so that they share their edges.
  Async<std::array<double, 2>> extremes_of(const ReductionRequest::Bins& bins, wire::Reduction reduction) {
    std::vector<DatasetPtr> datasets = datasets_;
    std::swap(datasets[0], datasets[bins.axis.field()]);
    reduction.mutable_ranges()->SwapElements(0, static_cast<int>(bins.axis.field()));
    if (bins.is_log) reduction.mutable_ranges(0)->set_low(std::max(reduction.ranges(0).low(), FLT_TRUE_MIN));
    reduction.set_kind(wire::Reduction::EXTREMES);
    reduction.clear_weight();
    reduction.mutable_found()->set_low(HUGE_VALF);
    reduction.mutable_found()->set_high(-HUGE_VALF);
    for (const uint32_t timestep : timesteps_) co_await pass(reduction, datasets, timestep);
    co_return std::array<double, 2>{reduction.found().low(), reduction.found().high()};
  }

  Async<Pass> pass(wire::Reduction& reduction, const std::vector<DatasetPtr>& datasets, uint32_t timestep) {
    const auto begin = [&] { return Pass{Totals(reduction), blocks_to_reduce(reduction)}; };
    Pass pass = co_await off_loop_if_large(bin_count(reduction) + geometry().block_count(), begin);
    Totals& totals = pass.totals;
    FanOut job{datasets, timestep, reduction, std::move(pass.missing),
               request_.allows_missing ? kPatienceIfAllowed : kPatience};
    job.room = hooks_.room;
    job.take = [&](Attachment packed) -> Async<> {
      const auto add = [&] { totals.add_packed(packed.bytes()); };
      co_await off_loop_if_large(totals.size(), add);
      if (!reduction.has_found()) co_return;
      reduction.mutable_found()->set_low(std::min(reduction.found().low(), totals.lowest.value));
      reduction.mutable_found()->set_high(std::max(reduction.found().high(), 0 - totals.highest.value));
    };
    job.tick = [&](size_t done) {
      const double share = static_cast<double>(done) / std::max(static_cast<double>(job.blocks.size()), 1.0);
      return hooks_.tick((passes_done_ + share) / static_cast<double>(passes_));
    };
    co_await job.tick(0);
    pass.missing = co_await fan_out(context_, job);
    if (!pass.missing.empty() && !request_.allows_missing) throw no_live_copy(timestep, pass.missing);
    // What has been deleted meanwhile is not shown.
    for (const DatasetPtr& dataset : datasets)
      co_await find_same_dataset(context_, dataset->description.name, dataset->id, timestep);
    ++passes_done_;
    co_return pass;
  }

  const Geometry& geometry() const { return datasets_[0]->description.geometry; }

  std::string line_for(const wire::Reduction& reduction, const Pass& pass, uint32_t timestep, bool is_first) const {
    const Dataset& dataset = datasets_[0]->description;
    Json json = to_json(request_, reduction, pass.totals);
    json.update({{"status", "ok"},
                 {"dataset", dataset.name},
                 {"dataset_id", id_text(datasets_[0]->id)},
                 {"timestep", timestep},
                 {"time", timestep < dataset.times.size() ? Json(dataset.times[timestep]) : Json()},
                 {"missing_blocks", pass.missing},
                 {"length_units", dataset.length_units},
                 {"time_units", dataset.time_units}});
    for (const DatasetPtr& field : datasets_) json["units"][field->description.name] = field->description.units;
    if (request_.is_series && is_first) json["timesteps"] = timesteps_;
    return dump(json) + '\n';
  }

  Context& context_;
  const ReductionRequest& request_;
  const ReductionHooks& hooks_;
  std::vector<DatasetPtr> datasets_;
  std::vector<uint32_t> timesteps_;
  size_t passes_ = 1;
  double passes_done_ = 0;
};

}  // namespace

Async<std::string> reduce(Context& context, const ReductionRequest& request, const ReductionHooks& hooks) {
  Reducer reducer(context, request, hooks);
  co_return co_await reducer.run();
}

}  // namespace dlvr
