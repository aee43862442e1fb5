#include "gateway/reduce/reducing.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cfloat>

#include "common/net/time_slice.h"
#include "common/protocol/combining.h"
#include "common/protocol/dataset_json.h"
#include "common/reduction/float_range.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/upload_target.h"
#include "gateway/reduce/fan_out.h"
#include "gateway/reduce/projection.h"
#include "gateway/reduce/result.h"

namespace dlvr {
namespace {

// Of bins or blocks. Up to this, a trip to another thread would cost the loop as much as the work.
constexpr size_t kMostOnLoop = 256, kPackedBytesPerBin = 40;

template <class Work>
Async<std::invoke_result_t<Work>> off_loop_if_large(size_t size, Work work) {
  if (size <= kMostOnLoop) co_return work();
  co_return co_await run_on(bulk_threads(), work);
}

Fault holders_busy(uint32_t timestep, size_t blocks) {
  return {FaultKind::unavailable, "holder_busy",
          fmt::format("timestep {} has {} blocks that their holders did not reduce, though they are up and have them",
                      timestep, blocks)};
}

Fault no_live_copies(uint32_t timestep, std::span<const BlockId> blocks) {
  constexpr size_t kMostNamed = 8;
  return {FaultKind::unavailable, "no_live_copy",
          fmt::format("timestep {} has {} blocks with no live copy ({}{}): allow_missing gives a result without them",
                      timestep, blocks.size(), fmt::join(blocks.first(std::min(blocks.size(), kMostNamed)), ", "),
                      blocks.size() > kMostNamed ? ", ..." : "")};
}

bool needs_extremes(const ReductionRequest::Bins& bins) {
  return bins.axis.by() == wire::BinAxis::VALUE && bins.axis.edges().empty() && !bins.range;
}

// Later batches can then skip more.
void note_extremes(const Totals& totals, wire::Reduction& reduction) {
  if (!reduction.has_found()) return;
  reduction.mutable_found()->set_low(std::min(reduction.found().low(), static_cast<float>(totals.lowest.value)));
  reduction.mutable_found()->set_high(std::max(reduction.found().high(), 0 - static_cast<float>(totals.highest.value)));
}
void note_extremes(const ColumnTotals&, wire::Reduction&) {}

class Reducer {
 public:
  Reducer(Context& context, ReductionRequest request, const ReductionHooks& hooks)
      : context_(context), request_(std::move(request)), hooks_(hooks) {}

  Async<std::string> run() {
    co_await find_data();
    co_await require_combinable_data();
    require_unmistakable_words();
    require_tier(datasets_[0]->description, request_.tier.value_or(0));
    const int finest = co_await compare_trees();
    if (request_.skipped >= timesteps_.size())
      throw Fault(FaultKind::bad_input, "bad_request", "skip: it leaves no timestep");
    wire::Reduction selection = boxed(request_, geometry(), finest, periodic());
    const int coarsest = co_await coarsest_tier_in(selection);
    place_picture(request_, coarsest, selection);
    passes_ = timesteps_.size() * (1 + std::ranges::count_if(request_.bins, needs_extremes)) - request_.skipped;
    if (selection.has_columns()) passes_ *= part_count(selection);
    wire::Reduction reduction = selection;
    for (const ReductionRequest::Bins& bins : request_.bins) {
      std::optional<std::array<double, 2>> values;
      if (needs_extremes(bins)) values = co_await extremes_of(bins, selection);
      *reduction.add_axes() = resolved(bins, selection, periodic(), values);
    }
    std::string line;
    for (const uint32_t timestep : std::span(timesteps_).subspan(request_.skipped)) {
      const bool is_first = line.empty();
      if (!is_first) co_await hooks_.send(std::move(line));
      std::vector<BlockId> missing;
      Totals totals;
      if (reduction.has_columns()) {
        co_await send_parts(reduction, timestep, missing);
      } else {
        totals = co_await pass<Totals>(reduction, request_.fields, timestep, missing);
      }
      const auto write = [&] {
        require_sound_rounding(reduction, totals);
        const bool is_refined = datasets_[0]->description.refined || finest > 0;
        Json json =
            reduction.has_columns() ? projection_json(reduction) : to_json(request_, reduction, totals, is_refined);
        std::ranges::sort(missing);
        missing.erase(std::ranges::unique(missing).begin(), missing.end());
        json["missing_blocks"] = missing;
        if (request_.is_series && is_first) json["timesteps"] = timesteps_;
        if (request_.is_series && is_first && !request_.left_out.empty()) json["left_out"] = request_.left_out;
        if (reduction.has_columns() && is_first) json["description"] = to_json(datasets_[0]->description);
        totals = {};
        return line_for(std::move(json), timestep);
      };
      const size_t most_left_out = request_.left_out.size() * most_leaves_;
      const size_t lists = is_first ? timesteps_.size() + datasets_[0]->description.times.size() + most_left_out : 0;
      line = co_await off_loop_if_large(totals.size() + missing.size() + lists, write);
    }
    co_return line;
  }

 private:
  // A series fails before it begins, if it would fail later.
  Async<> find_data() {
    timesteps_ = request_.timesteps;
    const uint32_t last = timesteps_.empty() ? 0 : std::ranges::max(timesteps_);
    if (timesteps_.empty() && request_.is_series) co_await context_.require_current();
    for (const std::string& name : request_.inputs.hyphenated) {
      if (!context_.catalog.directory().datasets.contains(name)) continue;
      throw Fault(FaultKind::bad_input, "bad_request",
                  fmt::format("write `{}` for that dataset, or put spaces around a minus", name));
    }
    co_await settle_lone_words();
    for (const std::string& name : request_.inputs.names) {
      std::optional<DatasetId> id;
      if (request_.input_ids.contains(name)) id = request_.input_ids.at(name);
      datasets_.push_back(co_await find_same_dataset(context_, name, id, last));
    }
    if (timesteps_.empty()) {
      co_await find_ready_timesteps();
      // Memory can vouch only for timestep 0 being the first.
      if (!request_.is_series && (timesteps_.empty() || timesteps_[0] > 0)) {
        co_await context_.require_current();
        co_await find_ready_timesteps();
      }
      if (timesteps_.empty() || !request_.is_series) timesteps_.resize(1);
      // Some may have been appended meanwhile, and their times are needed.
      for (DatasetPtr& dataset : datasets_)
        dataset = co_await find_same_dataset(context_, dataset->description.name, dataset->id, timesteps_.back());
      co_return;
    }
    TimeSlice slice;
    for (const uint32_t timestep : timesteps_) {
      for (const DatasetPtr& dataset : datasets_) co_await saved_timestep(context_, dataset, timestep);
      co_await hooks_.tick(0);
      co_await slice.yield_if_spent();
    }
  }

  Async<> find_ready_timesteps() {
    for (const DatasetPtr& dataset : datasets_) {
      co_await context_.catalog.load(dataset->id);
      context_.require_ready_known(*dataset, request_.is_series);
      const std::vector<uint32_t> ready = context_.catalog.replica().ready_timesteps(dataset->id);
      if (dataset == datasets_[0]) timesteps_ = ready;
      std::erase_if(timesteps_, [&](uint32_t timestep) { return !std::ranges::binary_search(ready, timestep); });
    }
  }

  Async<> require_combinable_data() {
    std::vector<DatasetPtr> all = datasets_;
    for (const auto& [name, id] : request_.input_ids) {
      if (std::ranges::count(request_.inputs.names, name) == 0)
        all.push_back(co_await find_same_dataset(context_, name, id, std::ranges::max(timesteps_)));
    }
    std::vector<const Dataset*> descriptions;
    descriptions.reserve(all.size());
    for (const DatasetPtr& dataset : all) descriptions.push_back(&dataset->description);
    require_combinable(descriptions, timesteps_);
  }

  // Gives the finest tier of any timestep.
  Async<int> compare_trees() {
    int finest = 0;
    most_leaves_ = geometry().block_count();
    if (std::ranges::none_of(datasets_, [](const DatasetPtr& each) { return each->description.refined; })) co_return 0;
    TimeSlice slice;
    for (const uint32_t timestep : timesteps_) {
      const BlockTable first = co_await saved_timestep(context_, datasets_[0], timestep);
      for (const DatasetPtr& dataset : datasets_) {
        const BlockTable table = co_await saved_timestep(context_, dataset, timestep);
        require_same_leaves(datasets_[0]->description, first.tree(), dataset->description, table.tree(), timestep);
      }
      finest = std::max(finest, first.tree().finest_tier());
      most_leaves_ = std::max<size_t>(most_leaves_, first.block_count());
      co_await hooks_.tick(0);
      co_await slice.yield_if_spent();
    }
    co_return finest;
  }

  // A field such as "x" is a coordinate, if there is no such dataset and another gives the grid.
  Async<> settle_lone_words() {
    const std::vector<std::string> names = request_.inputs.names;
    if (std::ranges::all_of(names, is_built_in)) co_return;
    for (const std::string& name : names) {
      if (!is_built_in(name) || request_.input_ids.contains(name)) continue;
      try {
        co_await context_.find_dataset(name);
      } catch (const Fault& fault) {
        if (fault.kind != FaultKind::not_found) throw;
        request_.read_as_built_in(name);
      }
    }
  }

  // A dataset on another grid cannot have been meant.
  void require_unmistakable_words() const {
    const auto& known = context_.catalog.directory().datasets;
    for (const std::string& word : request_.inputs.built_in) {
      const auto found = known.find(word);
      if (found == known.end() || found->second->description.geometry.shape != geometry().shape) continue;
      throw Fault(FaultKind::bad_input, "bad_request",
                  fmt::format("write `{0}` for that dataset, or {0}() for the {1}", word,
                              word == "pi" ? "number" : "coordinate"));
    }
  }

  // Of the passes since the last call.
  void require_sound_rounding(const wire::Reduction& reduction, const Totals& totals) {
    const auto magnitudes = std::exchange(magnitudes_, {});
    for (int field = 0; field < std::ssize(request_.fields); ++field)
      require_sound_thresholds(request_.fields[field], magnitudes[field], reduction, field);
    if (request_.is_to_be_saved) require_kept_by_floats(request_.fields[0], magnitudes[0], totals.at(0));
  }

  // Of the leaves that may have a voxel in the box, if a plane's width depends on that.
  Async<int> coarsest_tier_in(const wire::Reduction& box) {
    int coarsest = finest_tier(box);
    for (const uint32_t timestep : timesteps_) {
      if (!request_.plane || coarsest == 0) break;
      const BlockTree tree = co_await context_.tree(datasets_[0], timestep, FaultKind::conflict);
      const auto look = [&] {
        for (const BlockId leaf : blocks_to_reduce(box, tree)) coarsest = std::min<int>(coarsest, tree.leaf(leaf).tier);
        return coarsest;
      };
      co_await off_loop_if_large(tree.leaf_count(), look);
    }
    co_return coarsest;
  }

  // Over all the timesteps, so that they share their edges. A block that is missing now stays left out, since its
  // voxels may lie beyond them.
  Async<std::array<double, 2>> extremes_of(const ReductionRequest::Bins& bins, wire::Reduction reduction) {
    std::vector<std::string> fields = request_.fields;
    std::swap(fields[0], fields[bins.axis.field()]);
    reduction.mutable_formulas()->SwapElements(0, static_cast<int>(bins.axis.field()));
    reduction.mutable_ranges()->SwapElements(0, static_cast<int>(bins.axis.field()));
    if (bins.is_log) reduction.mutable_ranges(0)->set_low(std::max(reduction.ranges(0).low(), FLT_TRUE_MIN));
    reduction.set_kind(wire::Reduction::EXTREMES);
    reduction.clear_weight();
    reduction.mutable_found()->set_low(HUGE_VALF);
    reduction.mutable_found()->set_high(-HUGE_VALF);
    for (const uint32_t timestep : timesteps_) {
      std::vector<BlockId> missing;
      co_await pass<Totals>(reduction, fields, timestep, missing);
      // Tiles that hold no new extreme are skipped, so the other fields' magnitudes are not whole.
      require_sound_thresholds(fields[0], std::exchange(magnitudes_, {})[0], reduction, 0);
      std::ranges::sort(missing);
      if (!missing.empty()) request_.left_out[timestep] = std::move(missing);
    }
    co_return std::array<double, 2>{reduction.found().low(), reduction.found().high()};
  }

  Async<> send_parts(const wire::Reduction& whole, uint32_t timestep, std::vector<BlockId>& missing) {
    for (size_t number = 0; number < part_count(whole); ++number) {
      wire::Reduction part = part_of(whole, number);
      ColumnTotals totals = co_await pass<ColumnTotals>(part, request_.fields, timestep, missing);
      const auto write = [&] {
        return part_line(whole, part, std::exchange(totals, {}), timestep, request_.wants_binary);
      };
      std::string line = co_await off_loop_if_large(totals.size(), write);
      co_await hooks_.send(std::move(line));
    }
  }

  // Reads each block once, unless it is `missing` already. Adds to those the ones that it may go without.
  template <class Sums>
  Async<Sums> pass(wire::Reduction& reduction, const std::vector<std::string>& fields, uint32_t timestep,
                   std::vector<BlockId>& missing) {
    FanOut job{datasets_, timestep, reduction, {}, request_.allows_missing};
    const BlockTree tree = co_await context_.tree(datasets_[0], timestep, FaultKind::conflict);
    const auto begin = [&] {
      job.blocks = blocks_to_reduce(reduction, tree);
      if (const auto found = request_.left_out.find(timestep); found != request_.left_out.end()) {
        std::ranges::set_intersection(job.blocks, found->second, std::back_inserter(missing));
      }
      std::ranges::sort(missing);
      std::erase_if(job.blocks, [&](BlockId block) { return std::ranges::binary_search(missing, block); });
      return Sums(reduction);
    };
    const size_t size = reduction.has_columns() ? SIZE_MAX : bin_count(reduction) + tree.leaf_count();
    Sums totals = co_await off_loop_if_large(size, begin);
    job.room = hooks_.room;
    job.take = [&](Parcel<wire::Reduced> answer) -> Async<> {
      const wire::Reduced& reply = answer.message;
      for (int n = 0; n < std::min<int>(reply.largest_size(), fields.size()); ++n) {
        require_no_overflow(fields[n], reply.largest(n));
        if (reply.largest(n) > 0)
          magnitudes_[n].include({n < reply.smallest_size() ? reply.smallest(n) : reply.largest(n), reply.largest(n)});
      }
      const Attachment& packed = answer.attachment;
      const auto add = [&] { totals.add_packed(packed.bytes()); };
      co_await off_loop_if_large(packed.size() / kPackedBytesPerBin, add);
      note_extremes(totals, reduction);
    };
    job.tick = [&](size_t done) {
      const double share = static_cast<double>(done) / std::max(static_cast<double>(job.blocks.size()), 1.0);
      share_done_ = std::max(share_done_, (passes_done_ + share) / static_cast<double>(passes_));
      return hooks_.tick(share_done_);
    };
    co_await job.tick(0);
    const LeftBlocks left = co_await fan_out(context_, job);
    if (!left.missing.empty() && !request_.allows_missing) throw no_live_copies(timestep, left.missing);
    if (!left.live.empty()) throw holders_busy(timestep, left.live.size());
    missing.insert(missing.end(), left.missing.begin(), left.missing.end());
    // What has been deleted meanwhile is not shown.
    for (const DatasetPtr& dataset : datasets_)
      co_await find_same_dataset(context_, dataset->description.name, dataset->id, timestep);
    ++passes_done_;
    co_return totals;
  }

  const Geometry& geometry() const { return datasets_[0]->description.geometry; }

  // Of the first dataset that has any. The others have the same, or none.
  std::string_view periodic() const {
    for (const DatasetPtr& dataset : datasets_) {
      if (!dataset->description.periodic.empty()) return dataset->description.periodic;
    }
    return {};
  }

  std::string line_for(Json json, uint32_t timestep) const {
    const Dataset& dataset = datasets_[0]->description;
    json.update({{"status", "ok"},
                 {"dataset", request_.fields[0]},
                 {"inputs", request_.inputs.names},
                 {"dataset_id", id_text(datasets_[0]->id)},
                 {"timestep", timestep},
                 {"time", timestep < dataset.times.size() ? Json(dataset.times[timestep]) : Json()},
                 {"length_units", dataset.length_units},
                 {"time_units", dataset.time_units}});
    for (const std::string& field : request_.fields) json["units"][field] = "";
    for (const DatasetPtr& input : datasets_) {
      json["units"][input->description.name] = input->description.units;
      json["input_ids"][input->description.name] = id_text(input->id);
    }
    if (json.contains("integral"))
      json["integral_units"] = integral_units(request_, json["units"], dataset.length_units);
    return dump(json) + '\n';
  }

  Context& context_;
  ReductionRequest request_;
  const ReductionHooks& hooks_;
  std::vector<DatasetPtr> datasets_;
  std::vector<uint32_t> timesteps_;
  std::array<Magnitudes, kMaxReducedFields> magnitudes_;  // By field, in this timestep.
  double share_done_ = 0;
  size_t passes_ = 1, most_leaves_ = 0;
  double passes_done_ = 0;
};

}  // namespace

Async<std::string> reduce(Context& context, const ReductionRequest& request, const ReductionHooks& hooks) {
  Reducer reducer(context, request, hooks);
  co_return co_await reducer.run();
}

}  // namespace dlvr
