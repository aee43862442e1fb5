#include "api/resolver.h"

#include "base/fault.h"
#include "protocol/frame_json.h"

namespace dlvr {

constexpr size_t kMaxKeptHistograms = 512;
// Summaries travel as text and share the link, and half of the limit should be left for drawing.
constexpr double kLimitPerTransfer = 6;

namespace {

void require_time_for(size_t summary_bytes, double link_bytes_per_s, const JsonField& request) {
  if (summary_bytes == 0) return;
  const auto limit = request.find("limit_ms");
  const double needed_ms = 1000 * kLimitPerTransfer * summary_bytes / link_bytes_per_s;
  if (needed_ms > (limit ? limit->integer(kMinLimitMs, kMaxLimitMs) : kDefaultLimitMs)) {
    throw NoTime(std::min<double>(needed_ms + 1, kMaxLimitMs));
  }
}

}  // namespace

Async<ResolvedRequest> Resolver::resolve(Json request, double link_bytes_per_s) {
  const std::string dataset = JsonField(request)["dataset"].text();
  std::optional<uint32_t> timestep;
  if (const auto stated = JsonField(request).find("timestep")) timestep = stated->integer(0, UINT32_MAX);

  // A request in full is checked first, so that its mistakes are named even while its dataset is absent.
  std::optional<Expansion> expansion;
  if (timestep && !needs_geometry(request)) expansion = expand(request, {}, {});
  require_time_for(keeper_.fetch_summaries(dataset, timestep), link_bytes_per_s, JsonField(request));
  ReadyTimestep ready = co_await keeper_.ready_timestep(dataset, timestep);
  if (!expansion) {
    request["timestep"] = ready.facts->key.timestep;
    std::shared_ptr<const ValueHistogram> values;
    if (needs_values(request)) values = co_await values_of(ready.facts);
    expansion = expand(std::move(request), ready.facts->geometry, values ? quantile_of(*values) : Quantile());
  }
  co_return ResolvedRequest{std::move(*expansion), std::move(ready)};
}

Async<std::shared_ptr<const ValueHistogram>> Resolver::values_of(std::shared_ptr<const TimestepFacts> facts) {
  if (const auto kept = values_.find(facts->key); kept != values_.end()) co_return kept->second;
  const auto count = [facts] { return std::make_shared<const ValueHistogram>(facts->geometry, facts->summaries); };
  auto values = co_await run_on(workers_, count);
  if (values_.size() == kMaxKeptHistograms) values_.clear();
  co_return values_[facts->key] = std::move(values);
}

Quantile quantile_of(const ValueHistogram& values) {
  return [&values](double share) {
    return share == 0 ? values.min() : share == 1 ? values.max() : values.quantile(share);
  };
}

}  // namespace dlvr
