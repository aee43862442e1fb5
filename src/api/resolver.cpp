#include "api/resolver.h"

#include "base/fault.h"
#include "protocol/frame_json.h"

namespace dlvr {

constexpr size_t kMaxKeptHistograms = 512;
// Summaries travel as text and share the link, and half of the limit should be left for drawing.
constexpr double kLimitPerTransfer = 6;

Async<ResolvedRequest> Resolver::resolve(Json request) {
  const std::string dataset = JsonField(request)["dataset"].text();
  std::optional<uint32_t> timestep;
  if (const auto stated = JsonField(request).find("timestep")) timestep = stated->integer(0, UINT32_MAX);

  // A request in full is checked first, so that its mistakes are named even while its dataset is absent.
  std::optional<Expansion> expansion;
  if (timestep && !needs_geometry(request)) expansion = expand(request, {}, {});
  ReadyTimestep ready = co_await keeper_.ready_timestep(dataset, timestep);
  if (!expansion) {
    request["timestep"] = ready.facts->key.timestep;
    std::shared_ptr<const ValueHistogram> values;
    if (needs_values(request)) values = co_await values_of(ready.facts);
    expansion = expand(std::move(request), ready.facts->geometry, values ? quantile_of(*values) : Quantile());
  }
  co_return ResolvedRequest{std::move(*expansion), std::move(ready)};
}

Async<ResolvedRequest> Resolver::resolve_frame(Json request, double link_bytes_per_s) {
  const JsonField fields(request);
  const auto timestep = fields.find("timestep"), limit = fields.find("limit_ms");
  const size_t bytes =
      keeper_.fetch_summaries(fields["dataset"].text(), timestep ? timestep->integer(0, UINT32_MAX) : 0);
  const double needed_ms = 1000 * kLimitPerTransfer * bytes / link_bytes_per_s;
  if (bytes > 0 && needed_ms > (limit ? limit->integer(kMinLimitMs, kMaxLimitMs) : kDefaultLimitMs)) {
    throw NoTime(std::min<double>(needed_ms + 1, kMaxLimitMs));
  }
  co_return co_await resolve(std::move(request));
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
