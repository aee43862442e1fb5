#include "gateway/api/resolver.h"

#include <fmt/format.h>

#include "catalog/records/catalog.h"
#include "common/base/fault.h"
#include "common/protocol/dataset_json.h"
#include "common/protocol/frame_json.h"
#include "common/volume/far_places.h"

namespace dlvr {

constexpr size_t kMaxKeptHistograms = 512;
// Summaries travel as text and share the link, and half of the limit should be left for drawing.
constexpr double kLimitPerTransfer = 6, kLimitPerTimedRead = 2;
// A histogram of noise, which is the costliest, takes a third of this.
constexpr double kLimitMsPerCountedBlock = 0.035;
// It leaves time to rank the view, and then to refuse it.
constexpr Duration kCountingPatience = std::chrono::milliseconds(80);

namespace {

// The way to the catalog may be narrower than the link that the holders show.
void require_time_for(AwaitedSummaries summaries, double link_bytes_per_s, const ParsedRequest& request) {
  if (summaries.bytes == 0) return;
  const double needed_ms = 1000 * std::max(kLimitPerTransfer * summaries.bytes / link_bytes_per_s,
                                           kLimitPerTimedRead * to_seconds(summaries.time));
  if (needed_ms > request.limit_ms) throw NoTime(std::min<double>(needed_ms + 1, kMaxLimitMs));
}

// Saved frames are compared by this, so it can only grow at its end. A copy of the data under another name has the
// same.
std::string identity_of(const ReadyTimestep& timestep) {
  const TimestepFacts& facts = *timestep.facts;
  const Geometry& geometry = facts.geometry;
  std::vector<double> place;
  for (int axis = 0; axis < 3; ++axis) {
    place.insert(place.end(), {1.0 * geometry.shape[axis], geometry.origin[axis], geometry.spacing[axis]});
  }
  const Fingerprint content =
      timestep.colours ? content_of(std::array{facts.content, timestep.colours->facts->content}) : facts.content;
  const std::string voxels = fmt::format("{:016x}", checksum(std::as_bytes(std::span(place)), content));
  return facts.tree.is_uniform() ? voxels : fmt::format("{}{:016x}", voxels, facts.tree.digest());
}

}  // namespace

ParsedRequest::ParsedRequest(Json request)
    : dataset(JsonField(request)["dataset"].text()), colours(colour_dataset(request)) {
  if (const auto stated = JsonField(request).find("timestep")) timestep = stated->integer(0, UINT32_MAX);
  if (const auto stated = JsonField(request).find("limit_ms")) {
    limit_ms = static_cast<int>(stated->integer(kMinLimitMs, kMaxLimitMs));
  }
  if (timestep && !needs_geometry(request)) {
    expansion = expand(std::move(request), {}, {});
  } else {
    unexpanded = std::move(request);
  }
}

Async<ResolvedRequest> Resolver::resolve(std::string sharer, ParsedRequest request,
                                         std::optional<FrameArrival> arrival) {
  std::optional<FrameLimit> frame;
  if (arrival) {
    AwaitedSummaries awaited = data_.fetch_summaries(request.dataset, request.timestep);
    if (request.colours) {
      const AwaitedSummaries more = data_.fetch_summaries(*request.colours, request.timestep);
      awaited = {awaited.bytes + more.bytes, awaited.time + more.time};
    }
    require_time_for(awaited, arrival->link_bytes_per_s, request);
    frame = {Clock::now(), request.limit_ms, last_wait(arrival->at, request.limit_ms)};
  }
  ReadyTimestep ready = co_await data_.ready_timestep(request.dataset, request.timestep, frame);
  // Another gateway may just have completed an earlier one.
  Freshness first_ready = Freshness::current;
  if (!request.timestep && ready.facts->key.timestep > 0) {
    first_ready = co_await data_.try_catch_up(frame);
    if (first_ready == Freshness::current) ready = co_await data_.ready_timestep(request.dataset, std::nullopt, frame);
  }
  if (request.colours) {
    ReadyTimestep colours = co_await colours_for(ready.facts, *request.colours, frame);
    ready.colours = std::make_shared<const ReadyTimestep>(std::move(colours));
  }
  if (!request.expansion) {
    request.unexpanded["timestep"] = ready.facts->key.timestep;
    std::shared_ptr<const ValueHistogram> values, colour_values;
    if (needs_values(request.unexpanded)) values = co_await values_for(ready.facts, frame);
    if (needs_colour_values(request.unexpanded)) colour_values = co_await values_for(ready.colours->facts, frame);
    const auto work = [&] {
      return expand(std::move(request.unexpanded), ready.facts->geometry, values ? quantile_of(*values) : Quantile(),
                    colour_values ? quantile_of(*colour_values) : Quantile());
    };
    request.expansion = co_await threads_.run(std::move(sharer), work);
  }
  const BlockTree& tree = ready.facts->tree;
  if (!can_aim(tree.geometry(tree.finest_tier()), request.expansion->request.view)) {
    throw Fault(FaultKind::bad_input, "bad_request",
                "camera.position is too far from the volume to aim rays at it: move it nearer, and give ortho_height "
                "for parallel rays");
  }
  if (frame && !request.expansion->request.unchecked_margins) {
    co_await data_.require_compared_margins(ready.facts->key, *frame);
    if (ready.colours) co_await data_.require_compared_margins(ready.colours->facts->key, *frame);
  }
  request.expansion->request.timestep_from_memory = first_ready == Freshness::from_memory;
  request.expansion->request.data = identity_of(ready);
  request.expansion->request.dataset_id = id_text(ready.facts->key.dataset);
  if (ready.colours) request.expansion->request.colour_dataset_id = id_text(ready.colours->facts->key.dataset);
  co_return ResolvedRequest{std::move(*request.expansion), std::move(ready)};
}

Async<ReadyTimestep> Resolver::colours_for(std::shared_ptr<const TimestepFacts> first, std::string colours,
                                           std::optional<FrameLimit> frame) {
  try {
    ReadyTimestep ready = co_await data_.ready_timestep(colours, first->key.timestep, frame);
    data_.require_combinable(*first, *ready.facts);
    co_return ready;
  } catch (const Fault& fault) {
    if (fault.kind == FaultKind::unavailable) throw;
    throw Fault(fault.kind, fault.reason, fmt::format("colour_by: {}", fault.what()));
  }
}

Async<> Resolver::count(std::shared_ptr<const TimestepFacts> facts, std::shared_ptr<Count> into) {
  const auto work = [facts] { return std::make_shared<const ValueHistogram>(facts->tree, facts->summaries); };
  into->values = co_await run_on(workers_, work);
  into->ended.notify_all();
}

Async<std::shared_ptr<const ValueHistogram>> Resolver::values_of(std::shared_ptr<const TimestepFacts> facts,
                                                                 Time deadline) {
  const auto loop = co_await asio::this_coro::executor;
  const std::tuple key(facts->key, facts->content, facts->tree.digest());
  if (!counts_.contains(key)) {
    if (counts_.size() == kMaxKeptHistograms) counts_.clear();
    spawn(loop, count(facts, counts_[key] = std::make_shared<Count>()));
  }
  const std::shared_ptr<Count> counted = counts_.at(key);
  if (!counted->values) co_await counted->ended.wait(deadline);
  co_return counted->values;
}

// A frame that waits past its verdict can no longer be refused, so it does only if most of its limit will be left,
// or if it has already waited that long for the catalog.
Async<std::shared_ptr<const ValueHistogram>> Resolver::values_for(std::shared_ptr<const TimestepFacts> facts,
                                                                  std::optional<FrameLimit> frame) {
  if (!frame) co_return co_await values_of(facts);
  const int needed_ms = static_cast<int>(kLimitMsPerCountedBlock * facts->tree.leaf_count());
  const bool can_wait =
      needed_ms <= frame->limit_ms || Clock::now() > frame->arrived + kGraceMs * std::chrono::milliseconds(1);
  auto values = co_await values_of(facts, can_wait ? frame->due : frame->after(kCountingPatience));
  if (!values) throw NoTime(std::min((can_wait ? 2 : 1) * frame->limit_ms + needed_ms, kMaxLimitMs));
  co_return values;
}

Quantile quantile_of(const ValueHistogram& values) {
  Quantile quantile = [&values](double share) {
    return share == 0 ? values.min() : share == 1 ? values.max() : values.quantile(share);
  };
  if (values.is_refined()) quantile.by_volume = [&values](double share) { return values.quantile_by_volume(share); };
  return quantile;
}

}  // namespace dlvr
